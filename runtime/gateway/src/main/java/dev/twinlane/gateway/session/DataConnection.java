package dev.twinlane.gateway.session;

import dev.twinlane.api.TickKind;
import dev.twinlane.gateway.data.MarketData;
import dev.twinlane.gateway.fix.Fields;
import dev.twinlane.gateway.fix.FixReader;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.gateway.fix.FixWriter;
import dev.twinlane.gateway.fix.MsgTypes;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.wire.SymbolTable;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.regex.Pattern;
import org.agrona.ExpandableArrayBuffer;

/**
 * One connection of a data login. It starts its numbers at 1 and takes a fresh snapshot, so it
 * needs no replay, and the log holds only its ticks.
 *
 * <p>Orders on late ticks would only expire. So while it is behind, it logs a gap and keeps its
 * books. If it soon catches up it tells every quote anew, and if not it gives way to another.
 */
final class DataConnection extends Connection implements MarketData.TickSink {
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

  /** Orders share the thread, so thousands of symbols are asked for in many rounds. */
  private static final int REQUESTS_A_ROUND = 64;

  /** How long ticks wait for a snapshot, beyond the Logon's time. */
  private static final long SNAPSHOT_WAIT_NS = 100_000_000L;

  private final MarketData mapping;
  private final ExpandableArrayBuffer run = new ExpandableArrayBuffer();
  private final Lateness lateness;
  private Iterator<FixWriter> requests = Collections.emptyIterator();
  private long listedRevision;
  private long claimedNs;
  private long roundTripNs;
  private boolean behind;
  private long giveUpAtNs = Long.MAX_VALUE;
  private long nextOutgoing = 1;
  private long nextIncoming = 1;
  private long runNs;
  private int ticks;
  private long tellAtNs;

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

  DataConnection(SiteContext context, Route route, MarketData mapping, Lateness lateness) {
    super(context, route);
    this.lateness = lateness;
    this.mapping = mapping;
    if (context.venue().session().fullBook()) {
      mapping.askForFullBooks();
    }
  }

  @Override
  Input claim() {
    return new Input.ConnectData(context.venue().number(), login, id);
  }

  @Override
  FixReader newReader() {
    return new FixReader(context.venue().session().version(), MAX_FIELDS, MAX_VALUE_BYTES);
  }

  @Override
  void onClaimed() {
    claimedNs = context.environment().nowNs();
    writeLogon(true, nextOutgoing++);
  }

  @Override
  void say(Outgoing.Word word, String argument) {
    write(encode(word, argument), nextOutgoing++);
  }

  @Override
  void work(long nowNs) {
    mapping.onTime(nowNs, SNAPSHOT_WAIT_NS + roundTripNs, hearer());
    proposeRun();
    if (context.tickers().revision() > listedRevision) {
      takeUpListings();
    }
    for (int i = 0; i < REQUESTS_A_ROUND && requests.hasNext(); i++) {
      write(requests.next(), nextOutgoing);
      mapping.onRequestSent(nextOutgoing++);
    }
    if (sentSecondNs >= 0 && loggedOn() && nowNs >= stampAtNs) {
      stampAtNs = nowNs + STAMP_GAP_NS;
      say(Outgoing.Word.TEST_REQUEST, Long.toString(context.clock().timeNs() / MILLISECOND_NS));
    }
    if (nowNs >= testAtNs) {
      giveUpAtNs = Math.min(giveUpAtNs, nowNs + PATIENCE_NS + roundTripNs);
      testAtNs = Long.MAX_VALUE;
      say(Outgoing.Word.TEST_REQUEST, "quiet");
    }
    if (nowNs >= giveUpAtNs) {
      end(Cause.BROKEN, behind ? "its market data has fallen behind" : "the venue does not answer");
    } else if (context.proposer().busy()) {
      end(Cause.BROKEN, "market data comes faster than the gateway's log commits it");
    }
  }

  private void takeUpListings() {
    SymbolTable changes = context.tickers().changes().after(listedRevision);
    changes
        .instruments()
        .forEach((symbol, one) -> mapping.list(symbol - context.venue().firstSymbol(), one));
    listedRevision = changes.revision();
  }

  @Override
  void onMessage(Fields message) {
    long number = message.count(Tags.MSG_SEQ_NUM);
    if (number != nextIncoming++) {
      end(Cause.BROKEN, "the venue sent " + number + " where " + (nextIncoming - 1) + " was next");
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
    long nowNs = context.environment().nowNs();
    testAtNs = nowNs + QUIET_NS;
    keepPace(sentNs, nowNs);
    act(message, nowNs);
    if (nowNs >= tellAtNs && !ended() && !behind && !mapping.holdsTicks()) {
      tellAtNs = nowNs + TELLING_GAP_NS;
      proposeRun();
      context.proposer().propose(new Input.Heard(id, sentNs));
    }
  }

  private void onEcho(String stamp) {
    if (stampAtNs != Long.MAX_VALUE && STAMP.matcher(stamp).matches()) {
      long stampNs = Long.parseLong(stamp) * MILLISECOND_NS;
      quickestEchoNs = Math.min(quickestEchoNs, context.clock().timeNs() - stampNs);
      sentByNs = stampNs + STAMP_GAP_NS + quickestEchoNs;
    }
  }

  /** Echoes date nothing at a venue that refuses them. */
  private void stopStamping() {
    stampAtNs = Long.MAX_VALUE;
    sentByNs = Long.MAX_VALUE;
  }

  private void keepPace(long sentNs, long nowNs) {
    boolean late = lateness.isLate(context.clock().timeNs() - sentNs, nowNs);
    if (late && !behind) {
      giveUpAtNs = nowNs + PATIENCE_NS;
      proposeRun();
      context.proposer().propose(new Input.TicksMissed(id));
      // In a quiet market, only the echo can show that it has caught up.
      say(Outgoing.Word.TEST_REQUEST, "behind");
    } else if (!late) {
      giveUpAtNs = Long.MAX_VALUE;
      if (behind) {
        context.environment().note("the login " + login + " was behind, and has left out ticks");
        mapping.retell(sentNs, this);
      }
    }
    behind = late;
  }

  private void act(Fields message, long nowNs) {
    switch (message.type()) {
      case MsgTypes.LOGON -> {
        roundTripNs = nowNs - claimedNs;
        requests = mapping.requests();
        context.proposer().propose(new Input.Opened(id));
      }
      case MsgTypes.HEARTBEAT -> {}
      case MsgTypes.TEST_REQUEST -> say(Outgoing.Word.HEARTBEAT, message.text(Tags.TEST_REQ_ID));
      case MsgTypes.LOGOUT -> {
        say(Outgoing.Word.LOGOUT, "");
        end(Cause.BROKEN, "the venue logged out: " + message.remark());
      }
      case MsgTypes.RESEND_REQUEST, MsgTypes.SEQUENCE_RESET ->
          end(Cause.BROKEN, "the venue has lost track of the numbers");
      case MsgTypes.REJECT, MsgTypes.BUSINESS_REJECT -> {
        if (sentSecondNs >= 0 && message.text(Tags.REF_MSG_TYPE).equals(MsgTypes.TEST_REQUEST)) {
          stopStamping();
        } else if (!mapping.survives(message.message(), hearer())) {
          end(Cause.REFUSED, "the venue refused a request for data: " + message.remark());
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
    int own = context.venue().firstSymbol() + symbol;
    addTick(timeNs, kind, own, price, size);
    for (int i = 0; i < context.borrowers().venues().size(); i++) {
      int twin = context.borrowers().twinAt(i, own);
      if (twin >= 0) {
        addTick(timeNs, kind, twin, price, size);
      }
    }
  }

  private void addTick(long timeNs, TickKind kind, int symbol, long price, long size) {
    if (ticks == Ticks.MAX_COUNT || timeNs < runNs || timeNs - runNs > Ticks.MAX_SPAN_NS) {
      proposeRun();
    }
    runNs = ticks == 0 ? timeNs : runNs;
    int at = Ticks.at(0, ticks);
    run.putLong(at, Ticks.firstWord(kind, symbol, price));
    run.putLong(at + Long.BYTES, Ticks.secondWord(size, (int) (timeNs - runNs), ticks++));
  }

  /** Taken at their word, whole seconds would make half of all orders too old to send. */
  private long believe(long venueNs) {
    return context
        .clock()
        .believe(
            venueNs == sentSecondNs
                ? FixValues.withinSecondNs(venueNs, Math.min(sentByNs, context.clock().timeNs()))
                : venueNs);
  }

  private void proposeRun() {
    if (ticks > 0) {
      Ticks.putHeader(run, 0, runNs, 0, ticks);
      context
          .proposer()
          .propose(new Input.Ticked(id, Arrays.copyOf(run.byteArray(), Ticks.at(0, ticks))));
      ticks = 0;
    }
  }
}
