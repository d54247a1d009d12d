package dev.twinlane.wire;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Since;
import dev.twinlane.io.Tag;
import java.util.Arrays;

/** An emitter's connection to the exchange. It also carries {@link Submission}s. */
public sealed interface VenueMessage {
  String SERVICE = "orders";

  Codec<VenueMessage> CODEC = Codec.of(VenueMessage.class);

  /** The cluster version that brought dates for {@link CancelAll}. */
  int DATES_SINCE = 4;

  /** The first message. Client order IDs are made of it, the last fence, and the order's ID. */
  @Tag(16)
  record Login(int clusterId, int lane) implements VenueMessage {}

  /** What the venue tells one emitter directly. */
  sealed interface Answer {
    int strategy();

    long epoch();
  }

  /**
   * Raises a strategy's epoch. The answer is a {@code FENCED} report.
   *
   * @param series the {@link Deployment#series} of the orders that follow
   */
  @Tag(17)
  record Fence(int strategy, long epoch, int series, String name) implements VenueMessage {}

  /**
   * Tells a gateway, before the fence, of an intent in the outbox. An earlier emitter may have had
   * it written.
   */
  @Tag(29)
  @SuppressWarnings("ArrayRecordComponent")
  record Declare(long epoch, byte[] order) implements VenueMessage {}

  /**
   * Tells the sender of a fence that has taken effect the highest order ID taken before it, or 0.
   * It only saves the wait for {@code FENCED}, so a venue may leave it out.
   */
  @Tag(21)
  record LastTaken(int strategy, long epoch, long id) implements VenueMessage, Answer {}

  /**
   * What earlier epochs had handed to a gateway when it reported this one's {@code FENCED}, which
   * waits for no venue.
   *
   * @param lastTaken by {@linkplain VenueSymbols venue}, the highest ID
   * @param unanswered the IDs whose outcomes are still to come, in order. If one of them turns out
   *     not to be taken, this epoch is {@link Revoked}
   */
  @Tag(25)
  @SuppressWarnings("ArrayRecordComponent")
  record Inherited(int strategy, long epoch, long[] lastTaken, long[] unanswered)
      implements VenueMessage, Answer {
    public boolean awaits(Order order) {
      return Arrays.binarySearch(unanswered, order.id) >= 0;
    }

    /** Returns whether an order would reach its venue behind a later one. */
    public boolean overtakes(Order order) {
      int venue = VenueSymbols.venueOf(order.symbol);
      return venue < lastTaken.length && order.id < lastTaken[venue];
    }
  }

  /**
   * Tells the sender of an order that it came past its age limit. Neither it nor its later legs
   * were taken. If this is lost, so is the connection, and the next grant settles them.
   */
  @Tag(22)
  record TooLate(int strategy, long epoch, long id) implements VenueMessage, Answer {}

  /**
   * Tells the holder of an epoch that a gateway takes nothing more under it. What is unanswered
   * once the next grant's {@code FENCED} is read was never taken, unless it is {@link Inherited}.
   */
  @Tag(23)
  record Revoked(int strategy, long epoch) implements VenueMessage, Answer {}

  /** Asks a gateway to give back what it has queued of a strategy. It needs no epoch. */
  @Tag(24)
  record Halted(int strategy) implements VenueMessage {}

  /**
   * Cancels all of a strategy's resting orders within a scope. It needs no epoch.
   *
   * @param asOfNs when, on the venue's clock, its reason was last known to stand, or 0 if undated
   */
  @Tag(20)
  record CancelAll(int strategy, CancelScope scope, @Since(6) long asOfNs) implements VenueMessage {
    private static final long PROMPT_NS = 20_000_000;

    public CancelAll(int strategy, CancelScope scope) {
      this(strategy, scope, 0);
    }

    /**
     * Returns the latest cause of an order that it cancels at a time, or 0 for any. If it is old,
     * its reason may have ended, and later orders are not its concern. A prompt one takes all,
     * since a tick's time may be a little ahead of the venue's clock.
     */
    public long untilNs(long nowNs) {
      return nowNs - asOfNs <= PROMPT_NS ? 0 : asOfNs;
    }
  }

  /** Asks for an {@link Echo}. {@code sentNs} is on the sender's clock. */
  @Tag(18)
  record Ping(long sentNs) implements VenueMessage {}

  /**
   * Answers a {@link Ping} at once, with the exchange's time.
   *
   * @param dayEndedNs when the last trading day gave way to the present one, or 0 on the first
   * @param takesDates whether it can read {@link CancelAll#asOfNs}
   * @param mayOpenNs the earliest time that an open which is still on its way could bear, or 0
   */
  @Tag(19)
  record Echo(
      long sentNs,
      long timeNs,
      long dayEndedNs,
      @Since(6) boolean takesDates,
      @Since(7) long mayOpenNs)
      implements VenueMessage {
    public Echo(long sentNs, long timeNs, long dayEndedNs) {
      this(sentNs, timeNs, dayEndedNs, false, 0);
    }
  }
}
