/** The lab's part of the {@code twinlane} command. */
package dev.twinlane.lab.command;
