package dev.twinlane.host;

/** Waiting for threads. */
final class Threads {
  private Threads() {}

  /** Waits for a thread to end. An interrupt cuts the wait short and stays set. */
  static void join(Thread thread, long timeoutMs) {
    try {
      thread.join(timeoutMs);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
