package dev.twinlane.log.store;

/** The positions of the log from {@code first} to {@code last}, with none missing. */
public record Span(long first, long last) {
  public boolean holds(long position) {
    return first <= position && position <= last;
  }
}
