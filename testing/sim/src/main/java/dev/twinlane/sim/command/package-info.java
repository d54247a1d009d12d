/** The simulator's part of the {@code twinlane} command. */
package dev.twinlane.sim.command;
