package dev.twinlane.node.venue;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Site;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Symbols;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A resumable input: the feed or the report stream. See {@link dev.twinlane.wire.Sequences}. */
public interface Source extends Agent {
  /** Returns which numbering it uses, or null while it is not being heard. */
  StreamMessage.@Nullable Source identity(long nowNs);

  /**
   * Returns how long it takes to answer now, which grows for as long as it is silent. One that is
   * heard may still deliver late, or be deaf to {@link #start} and {@link #allow}.
   */
  long delayNs(long nowNs);

  /** Returns how long ago it was last heard, or 0 if it never was. */
  default long unheardNs(long nowNs) {
    return 0;
  }

  /** Returns the life of the venue that it last heard, from which its next item comes. */
  StreamMessage.Life life();

  /**
   * Returns the venue's first life after the one given: {@link #life}, or one that went unheard.
   */
  default StreamMessage.Life successorOf(StreamMessage.Life earlier) {
    return life();
  }

  /** Returns the trading day that it was in when it was last heard. */
  int day();

  /** Returns whether it last said that the loss of one disk would cost it items. */
  default boolean hasOneCopy() {
    return false;
  }

  /** Returns the last heartbeat that it heard, or null. No later item is older than its time. */
  default StreamMessage.@Nullable Heartbeat heartbeat() {
    return null;
  }

  /** Lets it leave out the items of all other symbols, or of all other strategies. */
  default void select(Symbols numbers) {}

  /** Starts to deliver items from {@code from} to the end of its day. Others may come too. */
  void start(long from, Consumer consumer);

  /** Lets items below {@code until} be delivered. */
  void allow(long until);

  void stop();

  /** Asks a named feed for its present quotes. The answer may never come. */
  default void askQuotes(long afterNs, QuoteTaker taker) {}

  /** Receives the answer to {@link #askQuotes}. */
  interface QuoteTaker {
    void onQuotes(StreamMessage.Quotes quotes);
  }

  /** Hears at every poll how far its lane has committed the items, and which log node is away. */
  default void onLogged(
      int lane, long next, boolean otherSiteGone, Predicate<Site> inMaintenance) {}

  /** Receives items, encoded as {@link StreamMessage} describes. */
  interface Consumer {
    void onItem(DirectBuffer buffer, int offset, int length);

    /** No item from {@code next} on is older than {@code timeNs}. */
    void onHeartbeat(StreamMessage.Source identity, long timeNs, long next);

    /** Returns false if a run of ticks from this time is to wait, and to be offered again. */
    default boolean isReadyFor(long runNs) {
      return true;
    }

    /** Returns the first item that it still lacks. */
    long next();
  }
}
