package dev.twinlane.lab.feed;

import dev.twinlane.api.TickKind;
import dev.twinlane.feed.book.ItchDecoder;
import dev.twinlane.feed.book.ItchWriter;
import dev.twinlane.io.BadInputException;
import dev.twinlane.lab.faults.Timeline;
import dev.twinlane.market.Market;
import dev.twinlane.wire.Ticks;
import java.util.BitSet;

/**
 * Tells one feed's share of a market as ITCH messages: first the orders that rest at the open, and
 * then each tick, followed by its share of messages that change no best price.
 */
final class ItchMarket {
  /** A packet leaves when it is full or its turn ends, which is as long as an exchange's batch. */
  static final long TURN_NS = 100_000;

  /** Half a million a second. */
  private static final int RESTING_ORDERS_A_TURN = 50;

  /** One call writes about so many messages at most. */
  private static final int SLICE_MESSAGES = 2000;

  private final Market market;
  private final BookPlan plan;
  private final BitSet own;
  private final double deepPerTick;
  private final PacketRing ring;
  private final ItchWriter writer = new ItchWriter();
  private final ItchWriter.Store store;
  private final ItchBooks books;
  private int filledSides;
  private int filledOfSide;
  private long tick;
  private double deepOwed;

  /** {@code own} has the symbols that this feed carries. */
  ItchMarket(
      Market market, BookPlan plan, BitSet own, double deepRatio, long seed, PacketRing ring) {
    this.market = market;
    this.plan = plan;
    this.own = own;
    this.ring = ring;
    store = ring::add;
    deepPerTick = deepRatio / (1 - deepRatio);
    int[] orders = new int[plan.orders.length];
    own.stream()
        .forEach(symbol -> System.arraycopy(plan.orders, 2 * symbol, orders, 2 * symbol, 2));
    books = new ItchBooks(writer, market.symbols(), orders, seed);
  }

  /**
   * Writes one turn's resting orders, and returns whether more are to come.
   *
   * @param timeNs the exchange's time at the {@link System#nanoTime} {@code dueNs}
   */
  boolean fillBooks(long timeNs, long dueNs) {
    ring.dueAt(dueNs, dueNs);
    writer.timeNs = timeNs % ItchDecoder.DAY_NS;
    for (int left = RESTING_ORDERS_A_TURN; left > 0 && filledSides < plan.orders.length; left--) {
      if (!own.get(filledSides / 2) || filledOfSide == plan.orders[filledSides]) {
        filledSides++;
        filledOfSide = 0;
      } else if (filledOfSide++ == 0) {
        // Its size differs from the first quote's, so that strategies hear that one.
        long first = plan.firstTicks[filledSides];
        long word = market.firstWord(first, market.timeNs(first));
        books.quote(filledSides, priceOf(word), market.size(first) == 1 ? 2 : 1);
      } else {
        books.changeDeep(filledSides);
      }
    }
    writer.drainTo(store);
    ring.flush();
    return filledSides < plan.orders.length;
  }

  /**
   * Writes some of the ticks that are scheduled before a time since the open, and returns whether
   * any are left.
   *
   * @param openNs the exchange's time of the open
   */
  boolean tell(long beforeNs, long openNs, Timeline timeline) {
    long end = market.ticksBefore(beforeNs);
    for (long full = ring.nextMessage() + SLICE_MESSAGES; tick < end; tick++) {
      if (ring.nextMessage() >= full) {
        return true;
      }
      long timeNs = market.timeNs(tick);
      long word = market.firstWord(tick, timeNs);
      if (own.get(Ticks.symbol(word))) {
        long turnEndNs = (timeNs / TURN_NS + 1) * TURN_NS;
        ring.dueAt(timeline.openNanoTime() + timeNs, timeline.openNanoTime() + turnEndNs);
        writer.timeNs = (openNs + timeNs) % ItchDecoder.DAY_NS;
        write(word, (int) market.size(tick));
        writer.drainTo(store);
      }
    }
    ring.flush();
    return false;
  }

  /** Returns the books after the last message written, which may not have left yet. */
  GlimpseServer.Snapshot snapshot() {
    return new GlimpseServer.Snapshot(books.new Resting(), ring.nextMessage());
  }

  private void write(long word, int size) {
    int side = BookPlan.sideOf(word);
    if (Ticks.kind(word) == TickKind.TRADE) {
      books.trade(Ticks.symbol(word), priceOf(word), size);
      side ^= (int) tick & 1;
    } else {
      deepOwed -= books.quote(side, priceOf(word), size);
    }
    // What a side without room cannot take is left to the next ticks, up to a slice of it.
    deepOwed = Math.min(deepOwed + deepPerTick, SLICE_MESSAGES);
    for (int written = 1; deepOwed >= 1 && written > 0; deepOwed -= written) {
      written = books.changeDeep(side);
    }
  }

  private long priceOf(long word) {
    if (!ItchBooks.canHold(Ticks.price(word))) {
      throw new BadInputException(
          market.symbols().get(Ticks.symbol(word))
              + " has a price above 429,496, which ITCH cannot hold");
    }
    return Ticks.price(word);
  }
}
