package dev.twinlane.api;

/**
 * A number that operators can watch. It is no part of the strategy's state: the strategy cannot
 * read it back, and after a restart it has no value until it is set again.
 */
public interface Gauge {
  /** The most gauges that a strategy may declare. */
  int MOST = 256;

  void set(double value);
}
