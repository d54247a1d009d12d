package dev.twinlane.node.lane.limits;

import dev.twinlane.log.Batch;
import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Values a lane's strategies at a log node, from the committed log: each one's last usage, the
 * fills since, and the latest ticks. So the figures are current although a replica is slow, is down
 * or gets no ticks. It stores nothing, and knows only what was logged since it was made.
 */
final class LiveProfits {
  /** All lanes have one feed, so at each multiple of this in its time they have the same prices. */
  static final long CUT_EVERY_NS = 200_000_000;

  private static final int CLOCK_TAG = Entry.CODEC.tagOf(Entry.Clock.class);
  private static final int SESSION_TAG = Entry.CODEC.tagOf(Entry.Session.class);
  private static final int USAGE_TAG = Entry.CODEC.tagOf(LimitEntry.Usage.class);

  final LaneState state;

  private final LongConsumer onCut;
  private final long knownAfter;
  private final Int2ObjectHashMap<LiveBook> books = new Int2ObjectHashMap<>();
  private final Report report = new Report();
  private final LivePrices prices = new LivePrices();

  private int day;
  private long closedAt = Long.MAX_VALUE;
  private long nextCutNs;

  /** {@code onCut} gets each cut's time, while the prices are as they were just before that. */
  LiveProfits(LaneState state, LongConsumer onCut) {
    this.state = state;
    this.onCut = onCut;
    knownAfter = state.position;
    if (state.session != null) {
      day = Sequences.day(state.session.feedSequence());
      onSession(state.session, knownAfter);
    }
  }

  /** Reads a batch that the state has yet to apply. */
  void read(Batch batch) {
    DirectBuffer buffer = batch.buffer();
    int end = batch.offset() + batch.length();
    for (int record = batch.offset(); record < end; record += Records.length(buffer, record)) {
      int tag = Records.tag(buffer, record);
      if (tag == Ticks.TAG) {
        readTicks(buffer, Records.body(record), Ticks.count(Records.bodyLength(buffer, record)));
      } else if (tag == Report.TAG) {
        report.read(buffer, Records.body(record), Records.bodyLength(buffer, record));
        if (report.type.isTrade()
            && closedAt != Long.MAX_VALUE
            && report.order.auction == Order.Auction.OPEN) {
          book(report.order.strategy).onEarlyFill(Records.position(buffer, record), report);
        } else if (report.type.isTrade()) {
          book(report.order.strategy).onTrade(Records.position(buffer, record), report);
        }
      } else if (tag == CLOCK_TAG) {
        onTime(((Entry.Clock) Records.entry(buffer, record)).timeNs());
      } else if (tag == SESSION_TAG) {
        onSession((Entry.Session) Records.entry(buffer, record), Records.position(buffer, record));
      } else if (tag == USAGE_TAG
          && Records.entry(buffer, record) instanceof LimitEntry.Usage usage
          && usage.position() >= knownAfter) {
        book(usage.strategy()).onUsage(usage);
      }
    }
  }

  int day() {
    return day;
  }

  /** Returns whether a usage should be logged although the lane's state has its figures. */
  boolean lacks(LimitEntry.Usage usage) {
    return usage.position() >= knownAfter && book(usage.strategy()).lacks(usage);
  }

  /** Returns a strategy's entry in {@link LimitMessage.Tally#profits}. */
  long dayPnl(StrategyRecord strategy) {
    GroupStake stake = state.stakes.of(strategy);
    LiveBook book = book(strategy.number());
    if (!LimitAppender.hasBooks(strategy)) {
      return LimitMessage.Tally.NO_BOOKS;
    } else if (stake.limited() && book.isOf(day, closedAt)) {
      return Math.max(
          LimitMessage.Tally.LEAST, book.dayPnl(strategy.current(), pricesFor(strategy)));
    }
    LimitEntry.Usage usage = stake.usage();
    if (book.hasFills() || !usage.used().isEmpty()) {
      return LimitMessage.Tally.UNKNOWN;
    } else if (usage.position() == 0) {
      return strategy.fills == 0 ? LimitMessage.Tally.NO_BOOKS : LimitMessage.Tally.UNKNOWN;
    }
    return usage.day() == day ? usage.dayPnl() : 0;
  }

  /**
   * Returns the prices that have moved in the symbols that a strategy holds and gets no ticks of.
   */
  Map<Integer, Long> missedPrices(StrategyRecord strategy) {
    Deployment deployment = strategy.current();
    if (!deployment.retired() && deployment.dropped().length == 0) {
      return Map.of();
    }
    BitSet dropped = new BitSet();
    Arrays.stream(deployment.dropped()).forEach(dropped::set);
    Map<Integer, Long> missed = new TreeMap<>();
    for (LimitEntry.Position held : book(strategy.number()).positions()) {
      long price = pricesFor(strategy).price(held.symbolId(), held.mark());
      if ((deployment.retired() || dropped.get(held.symbolId()))
          && price != 0
          && price != held.mark()) {
        missed.put(held.symbolId(), price);
      }
    }
    return missed;
  }

  /** Returns by measure how much prices have added to a strategy's values since its usage. */
  Map<Integer, Long> rise(StrategyRecord strategy) {
    LiveBook book = book(strategy.number());
    return book.isOf(day, closedAt) ? book.rise(strategy.current(), pricesFor(strategy)) : Map.of();
  }

  /** Forgets the strategies that no group limits, and returns the symbols that the others hold. */
  BitSet heldSymbols() {
    BitSet symbols = new BitSet();
    for (StrategyRecord strategy : state.strategies()) {
      if (state.stakes.of(strategy).limited()) {
        book(strategy.number()).positions().forEach(held -> symbols.set(held.symbolId()));
      } else {
        books.remove(strategy.number());
      }
    }
    return symbols;
  }

  private LiveBook book(int strategy) {
    return books.computeIfAbsent(strategy, any -> new LiveBook());
  }

  /** A change after the close may have split its shares, which the day's prices then do not fit. */
  private LiveBook.Pricer pricesFor(StrategyRecord strategy) {
    long changedAt = Math.max(strategy.changes.position(), strategy.changes.pendingAt());
    return Math.max(strategy.deployedAt, changedAt) < closedAt ? prices : (symbol, earlier) -> 0;
  }

  private void readTicks(DirectBuffer buffer, int run, int count) {
    long baseNs = Ticks.baseTimeNs(buffer, run);
    for (int i = 0; i < count; i++) {
      long first = buffer.getLong(Ticks.at(run, i));
      long second = buffer.getLong(Ticks.at(run, i) + Long.BYTES);
      onTime(baseNs + Ticks.timeOffsetNs(second));
      if (!BookNews.is(first)) {
        prices.note(
            Ticks.symbol(first),
            Ticks.kind(first),
            Ticks.size(second) == 0 ? 0 : Ticks.price(first));
      }
    }
  }

  private void onTime(long timeNs) {
    if (timeNs >= nextCutNs) {
      long cutNs = timeNs - timeNs % CUT_EVERY_NS;
      nextCutNs = cutNs + CUT_EVERY_NS;
      onCut.accept(cutNs);
    }
  }

  private void onSession(Entry.Session session, long position) {
    closedAt = session.open() ? Long.MAX_VALUE : Math.min(closedAt, position);
    if (Sequences.day(session.feedSequence()) > day) {
      day = Sequences.day(session.feedSequence());
      prices.beginDay();
    }
  }
}
