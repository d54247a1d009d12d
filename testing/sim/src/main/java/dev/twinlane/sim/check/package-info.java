/** The checks that hold at every step of a simulated cluster. */
package dev.twinlane.sim.check;
