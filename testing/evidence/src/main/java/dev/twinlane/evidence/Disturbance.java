package dev.twinlane.evidence;

/** What can delay an order. One that met several is blamed on the first. */
public enum Disturbance {
  /** The feed's rate was multiplied. */
  BURST,

  /** A JVM stood still for its collector. */
  COLLECTION,

  /** A JVM stood still for another reason. */
  SAFEPOINT,

  /** A log node's write and sync were slow. */
  SYNC,

  /** The lab's own exchange or shaper was late, or stood still. */
  LAB
}
