/** What a slow part costs: the ailments of the sweep that judges P9. */
package dev.twinlane.sim.slow;
