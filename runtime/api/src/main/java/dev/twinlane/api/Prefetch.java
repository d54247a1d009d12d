package dev.twinlane.api;

/** Takes a strategy's hints of which state a coming tick will use. */
public interface Prefetch {
  /** Asks for one word to be brought into the processor's cache. A wrong hint only costs time. */
  void word(LongArray array, long index);
}
