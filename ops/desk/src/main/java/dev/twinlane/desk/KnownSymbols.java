package dev.twinlane.desk;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.server.Venue;
import dev.twinlane.wire.SymbolTable;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A desk's copy of the symbols. It follows the venue's table, which the other desk can change. */
final class KnownSymbols {
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(5);

  private final Operator operator;
  private final AtomicBoolean following = new AtomicBoolean();
  private @Nullable SymbolNames known;
  private volatile boolean asked;
  private volatile boolean heard;

  KnownSymbols(Operator operator) {
    this.operator = operator;
  }

  /** Waits for the venue only if it has never been asked. */
  SymbolNames last() {
    return asked ? known() : fresh();
  }

  /** Asks the venue. If that is silent, no change can be made there either, so the copy will do. */
  SymbolNames fresh() {
    return fresh(PATIENCE);
  }

  /** Likewise, with more patience while the copy has only the configured names. */
  SymbolNames fresh(Duration timeout) {
    try {
      ask(heard ? PATIENCE : Collections.min(List.of(timeout, FIRST_PATIENCE)));
    } catch (IOException silent) {
      // The status says so.
    }
    asked = true;
    return known();
  }

  /** Throws unless the venue has ever answered, since a configured name may be another's by now. */
  void requireHeard(Duration timeout) throws IOException {
    if (!heard) {
      ask(timeout);
    }
  }

  /** Brings the copy up to date, and returns {@link SymbolTable.News#closedDay}. */
  int ask(Duration timeout) throws IOException {
    Venue venue = known().market().orElse(null);
    if (venue == null) {
      return SymbolTable.MARKET_OPEN;
    }
    SymbolTable.News news = venue.symbolsAfter(known().table().revision(), operator::ask, timeout);
    synchronized (this) {
      known = known().with(news.changes());
    }
    asked = true;
    heard = true;
    return news.closedDay();
  }

  /** Has the copy brought up to date in the background, once anybody has needed it. */
  void follow() {
    if (asked && following.compareAndSet(false, true)) {
      ForkJoinPool.commonPool()
          .execute(
              () -> {
                try {
                  fresh();
                } finally {
                  following.set(false);
                }
              });
    }
  }

  private synchronized SymbolNames known() {
    if (known == null) {
      known = SymbolNames.orNumbers(operator.config());
    }
    return known;
  }
}
