package dev.twinlane.lab.faults;

import java.util.concurrent.TimeUnit;

/** The exchange's clock as this process sees it, counted from the open. */
public record Timeline(long openNanoTime) {
  public long nowNs() {
    return System.nanoTime() - openNanoTime;
  }

  /** Returns no earlier than {@code timeNs}. */
  public void sleepUntil(long timeNs) throws InterruptedException {
    for (long leftNs = timeNs - nowNs(); leftNs > 0; leftNs = timeNs - nowNs()) {
      TimeUnit.NANOSECONDS.sleep(leftNs);
    }
  }
}
