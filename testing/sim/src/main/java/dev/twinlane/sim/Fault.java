package dev.twinlane.sim;

import dev.twinlane.fakes.FakeNode;

/** One kind of fault. */
record Fault(String name, Blow blow) {
  /** Strikes at or near a node, and mends it after a time. Returns false if it does not apply. */
  interface Blow {
    boolean strike(FakeNode target, long durationNs);
  }
}
