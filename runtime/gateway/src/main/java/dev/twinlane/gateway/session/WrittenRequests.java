package dev.twinlane.gateway.session;

import dev.twinlane.gateway.fix.FixWriter;
import dev.twinlane.wire.Order;
import org.jspecify.annotations.Nullable;

/** The requests among a connection's latest messages, in case the venue has missed one. */
final class WrittenRequests {
  private static final int KEPT = 4096;

  private final @Nullable Written[] byNumber = new Written[KEPT];

  record Written(long number, FixWriter message, Order intent, long sentNs) {}

  void add(Written written) {
    byNumber[(int) (written.number % KEPT)] = written;
  }

  @Nullable Written get(long number) {
    Written written = byNumber[(int) (number % KEPT)];
    return written != null && written.number == number ? written : null;
  }
}
