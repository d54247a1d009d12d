package dev.twinlane.io;

/** One of the two data centers. */
public enum Site {
  NORTH,
  SOUTH;

  public Site other() {
    return this == NORTH ? SOUTH : NORTH;
  }

  /** Returns the name that users write: {@code north} or {@code south}. */
  public String label() {
    return this == NORTH ? "north" : "south";
  }
}
