package dev.twinlane.gateway.session;

import dev.twinlane.api.TickKind;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.data.FixMarketData;
import dev.twinlane.gateway.data.MarketData;
import dev.twinlane.gateway.fix.Fields;
import dev.twinlane.gateway.fix.FixReader;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.gateway.fix.FixWriter;
import dev.twinlane.gateway.fix.MsgTypes;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.wire.SymbolTable;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * A data login's session, from the venue's Logon on. It starts its numbers at 1 and takes a fresh
 * snapshot, so it needs no replay.
 *
 * <p>Orders on late ticks would only expire. So while it is behind, it tells of a gap and keeps its
 * books. If it soon catches up it tells every quote anew, and if not it gives way to another.
 */
final class DataSession implements MarketData.TickSink {
  static final long LOGON_NUMBER = 1;

  private static final int MAX_FIELDS = 8192;
  private static final int MAX_VALUE_BYTES = 512;

  /** Together these stay well within the time for which the feed goes on without the venue. */
  private static final long QUIET_NS = 400_000_000L;

  private static final long TELLING_GAP_NS = 100_000_000L;
  private static final long STAMP_GAP_NS = 100_000_000L;
  private static final long MILLISECOND_NS = 1_000_000L;
  private static final Pattern STAMP = Pattern.compile("\\d{13}");

  /** How long it may stay behind, or leave a TestRequest unanswered beyond the Logon's time. */
  private static final long PATIENCE_NS = 400_000_000L;

  /** Thousands of symbols are asked for in many rounds, so that the first answers are read. */
  private static final int REQUESTS_A_ROUND = 64;

  /** How long ticks wait for a snapshot, beyond the Logon's time. */
  private static final long SNAPSHOT_WAIT_NS = 100_000_000L;

  /** What has the socket. Its ticks bear the cluster's numbers for their symbols. */
  interface Owner extends MarketData.TickSink {
    /** Returns the venue's present time. */
    long timeNs();

    /** Returns a timestamp of the venue, or the latest time that it can plausibly stand for. */
    long believe(long venueNs);

    void send(FixWriter message, long number);

    void onLoggedOn();

    /** Hears, ten times a second at most, that every tick up to a time has been given. */
    void onHeard(long sentNs);

    void onTicksMissed();

    void onCaughtUp();

    /** {@code refused} says whether the venue has refused a request. */
    void onEnded(boolean refused, String problem);
  }

  private final Owner owner;
  private final FixSettings venue;
  private final Borrowers borrowers;
  private final MarketData mapping;
  private final Lateness lateness;
  private Iterator<FixWriter> requests = Collections.emptyIterator();
  private long listedRevision;
  private long pairedRevision;
  private Map<Integer, Integer> pairs;
  private long loggingOnNs;
  private long roundTripNs;
  private boolean behind;
  private long giveUpAtNs = Long.MAX_VALUE;
  private long nextOutgoing = LOGON_NUMBER + 1;
  private long nextIncoming = 1;
  private boolean ended;
  private long tellAtNs;
  private long lastSentNs;

  /** The present message's SendingTime if that is in whole seconds, and else -1. */
  private long sentSecondNs = -1;

  /**
   * Whole seconds would hide a delay, so such a venue gets TestRequests that bear the time. What it
   * sends before it echoes the next was sent by about this time.
   */
  private long sentByNs = Long.MAX_VALUE;

  private long quickestEchoNs = Long.MAX_VALUE;
  private long stampAtNs = Long.MIN_VALUE;
  private long testAtNs = Long.MAX_VALUE;

  /** {@code lateness} outlives the session. */
  DataSession(
      Owner owner,
      FixSettings venue,
      Borrowers borrowers,
      Lateness lateness,
      Consumer<String> alarms) {
    this.owner = owner;
    this.venue = venue;
    this.borrowers = borrowers;
    this.lateness = lateness;
    pairedRevision = borrowers.revision();
    pairs = borrowers.pairs(venue.firstSymbol());
    mapping = new FixMarketData(venue.tickers(), alarms);
    if (venue.session().fullBook()) {
      mapping.askForFullBooks();
    }
  }

  static FixReader newReader(FixSettings venue) {
    return new FixReader(venue.session().version(), MAX_FIELDS, MAX_VALUE_BYTES);
  }

  /** Notes that the Logon has been written. */
  void onLoggingOn(long nowNs) {
    loggingOnNs = nowNs;
  }

  void say(Outgoing.Word word, String argument) {
    owner.send(Connection.encode(word, argument), nextOutgoing++);
  }

  /** Gives the ticks that have waited too long for a snapshot. */
  void releaseTicks(long nowNs) {
    mapping.onTime(nowNs, SNAPSHOT_WAIT_NS + roundTripNs, hearer());
    if (mapping.takeMissedTicks()) {
      tellGapAndQuotes();
    }
  }

  /** Sends the requests that are due, and gives up a venue that does not answer. */
  void work(long nowNs) {
    if (borrowers.lender().revision() > listedRevision) {
      takeUpListings();
    }
    if (borrowers.revision() > pairedRevision) {
      pairAnew();
    }
    for (int i = 0; i < REQUESTS_A_ROUND && requests.hasNext(); i++) {
      owner.send(requests.next(), nextOutgoing);
      mapping.onRequestSent(nextOutgoing++);
    }
    if (sentSecondNs >= 0 && nowNs >= stampAtNs) {
      stampAtNs = nowNs + STAMP_GAP_NS;
      say(Outgoing.Word.TEST_REQUEST, Long.toString(owner.timeNs() / MILLISECOND_NS));
    }
    if (nowNs >= testAtNs) {
      giveUpAtNs = Math.min(giveUpAtNs, nowNs + PATIENCE_NS + roundTripNs);
      testAtNs = Long.MAX_VALUE;
      say(Outgoing.Word.TEST_REQUEST, "quiet");
    }
    if (nowNs >= giveUpAtNs) {
      end(false, behind ? "its market data has fallen behind" : "the venue does not answer");
    }
  }

  private void end(boolean refused, String problem) {
    ended = true;
    owner.onEnded(refused, problem);
  }

  private void takeUpListings() {
    SymbolTable changes = borrowers.lender().changes().after(listedRevision);
    changes.instruments().forEach((symbol, one) -> mapping.list(symbol - venue.firstSymbol(), one));
    listedRevision = changes.revision();
  }

  /** A symbol that has lost or gained its lender's ticks has no true quotes. */
  private void pairAnew() {
    Map<Integer, Integer> before = pairs;
    pairedRevision = borrowers.revision();
    pairs = borrowers.pairs(venue.firstSymbol());
    if (!pairs.equals(before)) {
      tellGapAndQuotes();
    }
  }

  /** A session that is behind has told its gap, and tells the quotes once it has caught up. */
  private void tellGapAndQuotes() {
    if (!behind && nextIncoming > LOGON_NUMBER) {
      owner.onTicksMissed();
      mapping.retell(lastSentNs, this);
    }
  }

  /** Takes each message, of which the first is the venue's Logon. */
  void onMessage(Fields message, long nowNs) {
    long number = message.count(Tags.MSG_SEQ_NUM);
    if (number != nextIncoming++) {
      end(false, "the venue sent " + number + " where " + (nextIncoming - 1) + " was next");
      return;
    }
    CharSequence sent = message.value(Tags.SENDING_TIME);
    long statedNs = FixValues.timestampNs(sent);
    sentSecondNs = FixValues.isInWholeSeconds(sent) ? statedNs : -1;
    if (sentSecondNs >= 0 && message.type().equals(MsgTypes.HEARTBEAT)) {
      onEcho(message.text(Tags.TEST_REQ_ID));
    }
    // Data that overtakes the echoes shows that they have become slower.
    if (statedNs - STAMP_GAP_NS > sentByNs) {
      sentByNs = Long.MAX_VALUE;
      quickestEchoNs = Long.MAX_VALUE;
    }
    long sentNs = believe(statedNs);
    lastSentNs = sentNs;
    testAtNs = nowNs + QUIET_NS;
    keepPace(sentNs, nowNs);
    act(message, nowNs);
    if (nowNs >= tellAtNs && !ended && !behind && !mapping.holdsTicks()) {
      tellAtNs = nowNs + TELLING_GAP_NS;
      owner.onHeard(sentNs);
    }
  }

  private void onEcho(String stamp) {
    if (stampAtNs != Long.MAX_VALUE && STAMP.matcher(stamp).matches()) {
      long stampNs = Long.parseLong(stamp) * MILLISECOND_NS;
      quickestEchoNs = Math.min(quickestEchoNs, owner.timeNs() - stampNs);
      sentByNs = stampNs + STAMP_GAP_NS + quickestEchoNs;
    }
  }

  /** Echoes date nothing at a venue that refuses them. */
  private void stopStamping() {
    stampAtNs = Long.MAX_VALUE;
    sentByNs = Long.MAX_VALUE;
  }

  private void keepPace(long sentNs, long nowNs) {
    boolean late = lateness.isLate(sentNs, owner.timeNs(), nowNs);
    if (late && !behind) {
      giveUpAtNs = nowNs + PATIENCE_NS;
      owner.onTicksMissed();
      // In a quiet market, only the echo can show that it has caught up.
      say(Outgoing.Word.TEST_REQUEST, "behind");
    } else if (!late) {
      giveUpAtNs = Long.MAX_VALUE;
      if (behind) {
        owner.onCaughtUp();
        mapping.retell(sentNs, this);
      }
    }
    behind = late;
  }

  private void act(Fields message, long nowNs) {
    switch (message.type()) {
      case MsgTypes.LOGON -> {
        roundTripNs = nowNs - loggingOnNs;
        requests = mapping.requests();
        owner.onLoggedOn();
      }
      case MsgTypes.HEARTBEAT -> {}
      case MsgTypes.TEST_REQUEST -> say(Outgoing.Word.HEARTBEAT, message.text(Tags.TEST_REQ_ID));
      case MsgTypes.LOGOUT -> {
        say(Outgoing.Word.LOGOUT, "");
        end(false, "the venue logged out: " + message.remark());
      }
      case MsgTypes.RESEND_REQUEST, MsgTypes.SEQUENCE_RESET ->
          end(false, "the venue has lost track of the numbers");
      case MsgTypes.REJECT, MsgTypes.BUSINESS_REJECT -> {
        if (sentSecondNs >= 0 && message.text(Tags.REF_MSG_TYPE).equals(MsgTypes.TEST_REQUEST)) {
          stopStamping();
        } else if (!mapping.survives(message.message(), hearer())) {
          end(true, "the venue refused a request for data: " + message.remark());
        }
      }
      default -> mapping.decode(message.message(), hearer());
    }
  }

  private MarketData.TickSink hearer() {
    return behind ? NOBODY : this;
  }

  @Override
  public void onTick(long venueNs, TickKind kind, int symbol, long price, long size) {
    long timeNs = believe(venueNs);
    int own = venue.firstSymbol() + symbol;
    owner.onTick(timeNs, kind, own, price, size);
    for (int i = 0; i < borrowers.venues().size(); i++) {
      int twin = borrowers.twinAt(i, own);
      if (twin >= 0) {
        owner.onTick(timeNs, kind, twin, price, size);
      }
    }
  }

  /** Taken at their word, whole seconds would make half of all orders too old to send. */
  private long believe(long venueNs) {
    return owner.believe(
        venueNs == sentSecondNs
            ? FixValues.withinSecondNs(venueNs, Math.min(sentByNs, owner.timeNs()))
            : venueNs);
  }
}
