package dev.twinlane.state.snapshot;

/** How well a snapshot has been confirmed, weakest first. */
public enum Proof {
  /** Its replica has not been compared since. */
  NONE(0),
  /** Its replica's hashes counted with no twin's to compare. It gives way to better evidence. */
  ALONE(2),
  /** This very state led to a hash that both replicas had. */
  TWINS(1);

  /** Its mark in a header. */
  final int code;

  Proof(int code) {
    this.code = code;
  }

  static Proof ofCode(int code) {
    return code == TWINS.code ? TWINS : code == ALONE.code ? ALONE : NONE;
  }

  boolean reaches(Proof least) {
    return compareTo(least) >= 0;
  }
}
