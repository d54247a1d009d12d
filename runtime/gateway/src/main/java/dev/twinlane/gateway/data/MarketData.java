package dev.twinlane.gateway.data;

import com.paritytrading.philadelphia.FIXMessage;
import dev.twinlane.api.TickKind;
import dev.twinlane.gateway.fix.FixWriter;
import dev.twinlane.wire.Instrument;
import java.util.Iterator;

/** Asks for market data on one connection, and turns it into ticks. The next gets a new one. */
public interface MarketData {
  /** Returns the requests to send once the venue has answered the Logon. It may have more later. */
  Iterator<FixWriter> requests();

  /** Notes the sequence number of the request that it gave last. */
  void onRequestSent(long number);

  /** Takes a Reject or a BusinessMessageReject, and returns whether the connection can go on. */
  boolean survives(FIXMessage reject, TickSink ticks);

  /** Takes up a symbol that an operator has listed or changed, by its number at its venue. */
  void list(int symbol, Instrument instrument);

  /** Asks for whole books in place of their tops. Call it before any other method. */
  void askForFullBooks();

  /** Returns whether ticks of messages that it has read still wait for a snapshot. */
  boolean holdsTicks();

  /** Lets ticks go that have waited for longer than {@code patienceNs}, and notes what is due. */
  void onTime(long nowNs, long patienceNs, TickSink ticks);

  /**
   * Returns whether a refusal has cost a symbol ticks since the last call, so that a gap is due.
   */
  boolean takeMissedTicks();

  /** Tells every quote as it stands, for those who have missed ticks. */
  void retell(long timeNs, TickSink ticks);

  /**
   * Reads one application message. Throws {@link dev.twinlane.io.MalformedException} with the cause
   * if it is unsound or refuses the last symbol that was left, which ends the connection.
   */
  void decode(FIXMessage message, TickSink ticks);

  /** Takes ticks that are within the limits of {@link dev.twinlane.wire.Ticks}. */
  interface TickSink {
    TickSink NOBODY = (timeNs, kind, symbol, price, size) -> {};

    /** {@code timeNs} is the venue's time of the event, since 1970. An empty quote has size 0. */
    void onTick(long timeNs, TickKind kind, int symbol, long price, long size);
  }
}
