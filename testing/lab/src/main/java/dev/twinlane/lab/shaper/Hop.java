package dev.twinlane.lab.shaper;

/** One direction between two nodes. */
public record Hop(String from, String to) {
  public Hop reversed() {
    return new Hop(to, from);
  }
}
