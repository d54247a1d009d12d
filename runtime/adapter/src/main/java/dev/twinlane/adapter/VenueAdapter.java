package dev.twinlane.adapter;

import java.util.Map;

/**
 * Makes the dialect that {@code cluster.toml} names. It is found by {@link
 * java.util.ServiceLoader}, so its jar lists it in {@code
 * META-INF/services/dev.twinlane.adapter.VenueAdapter}.
 */
public interface VenueAdapter {
  String name();

  /**
   * Returns the dialect for some {@code dialect_options}.
   *
   * @throws IllegalArgumentException if they are wrong, with a message for the operator
   */
  FixDialect dialect(Map<String, String> options);
}
