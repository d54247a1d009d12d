package dev.twinlane.gateway.data;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The books whose subscriptions the venue has refused, and has not served since. A refusal may
 * pass, as one for the rate does, so each is asked for again, ever more slowly.
 */
final class Refusals {
  private static final long FIRST_RETRY_NS = 5_000_000_000L;
  private static final long LONGEST_RETRY_NS = 300_000_000_000L;
  private static final long LOOK_GAP_NS = 20_000_000;
  private static final long ASKED = Long.MAX_VALUE;

  private static final class Retry {
    long waitNs;
    long dueNs;
  }

  private final Map<Book, Retry> byBook = new LinkedHashMap<>();
  private long nowNs;
  private long lookAtNs;
  private boolean ticksMissed;

  /** Call it before the book is emptied. */
  void add(Book book) {
    ticksMissed |= book.isServed();
    Retry retry = byBook.computeIfAbsent(book, any -> new Retry());
    retry.waitNs = Math.min(LONGEST_RETRY_NS, Math.max(FIRST_RETRY_NS, 2 * retry.waitNs));
    retry.dueNs = nowNs + retry.waitNs;
  }

  /** Returns whether a book still waits to be asked for again, and ends that wait. */
  boolean endWait(Book book) {
    Retry retry = byBook.get(book);
    boolean waits = retry != null && retry.dueNs != ASKED;
    if (retry != null) {
      retry.dueNs = ASKED;
    }
    return waits;
  }

  void onTime(long presentNs, Consumer<Book> ask) {
    nowNs = presentNs;
    if (byBook.isEmpty() || nowNs < lookAtNs) {
      return;
    }
    lookAtNs = nowNs + LOOK_GAP_NS;
    ticksMissed |=
        byBook.entrySet().removeIf(one -> one.getValue().dueNs == ASKED && one.getKey().isServed());
    byBook.forEach(
        (book, retry) -> {
          if (nowNs >= retry.dueNs) {
            retry.dueNs = ASKED;
            ask.accept(book);
          }
        });
  }

  /** Returns whether a book has lost or regained its data since the last call. */
  boolean takeMissedTicks() {
    boolean missed = ticksMissed;
    ticksMissed = false;
    return missed;
  }
}
