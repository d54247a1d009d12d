package dev.twinlane.sim.check;

/** Where a replica of a strategy runs. */
record Copy(String endpoint, int strategy) {}
