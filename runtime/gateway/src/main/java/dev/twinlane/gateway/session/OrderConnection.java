package dev.twinlane.gateway.session;

import dev.twinlane.adapter.FixFields;
import dev.twinlane.gateway.SessionRules;
import dev.twinlane.gateway.fix.Fields;
import dev.twinlane.gateway.fix.FixReader;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.gateway.fix.FixWriter;
import dev.twinlane.gateway.fix.MsgTypes;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.gateway.fix.Texts;
import dev.twinlane.gateway.session.WrittenRequests.Written;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Order;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayQueue;

/**
 * One connection of an order login. It writes what the log has numbered for it, in that order. It
 * passes the venue's messages to the log in theirs.
 */
final class OrderConnection extends Connection implements Arrivals.Taker<OrderConnection.Arrival> {
  private static final int MAX_FIELDS = 512;
  private static final int MAX_VALUE_BYTES = 4096;

  /** The values of BusinessRejectReason that speak of a throttle. */
  private static final Set<String> THROTTLED = Set.of("8", "9", "10");

  private static final String ANEW =
      ". For a daily reset, see the calendar's reset and reset_flag. Otherwise Twinlane cannot trade there: "
          + SessionRules.WHY_NUMBERS_MUST_LAST;

  /** FIX has no code for this refusal of a Logon, so only its words can show it. */
  private static final Pattern WANTS_RESET =
      Pattern.compile("(?i)reset ?seq|\\b141\\b|too high|must (be|start (at|with|from)) 1\\b");

  /** A venue may leave it to the one who logged out to close the socket. */
  private static final long CLOSE_LIMIT_NS = 10_000_000L;

  /** What the socket has no room for waits here, where its age is still checked. */
  private static final long MOST_BACKLOG_BYTES = 8 << 10;

  /** By so much, the clock of a venue's matching may be ahead of its session's. */
  private static final long SKEW_NS = 5_000_000L;

  private final String lastProblem;
  private final Transcript transcript;
  private final ReportReader reports;
  private final Replay replay;

  /** Takes the venue's messages in their order, for the log. */
  private final Consumer<Input> inTurn;

  private final Texts texts = new Texts(MAX_FIELDS);
  private final ArrayDeque<Outgoing> numbered = new ArrayDeque<>();
  private Arrivals<Arrival> arrivals = new Arrivals<>(1, this);
  private final WrittenRequests written = new WrittenRequests();

  /** When the login's messages of the last second were written, on this connection or another. */
  private final LongArrayQueue writtenNs = new LongArrayQueue();

  /** By strategy, the number that was next at its last recall. */
  private final Long2LongHashMap recalledBelow = new Long2LongHashMap(-1);

  private long resetNs;
  private long logonNumber;
  private Stage stage = Stage.AWAITING_CUT;
  private long progressNs;

  /** How many withdrawals the log has yet to commit. Nothing is written meanwhile. */
  private int withdrawing;

  private long withdrewNs;

  /** How long the last withdrawals took, until the queue is next empty. */
  private long withdrawalNs;

  /** The TestReqID of a TestRequest that came before the cut, or empty. */
  private String echoOwed = "";

  private String farewell = "";
  private boolean leaving;
  private long closeAtNs = Long.MAX_VALUE;

  private enum Stage {
    AWAITING_CUT,
    AWAITING_ECHO,
    OPEN,
    LOGGED_OUT
  }

  /**
   * A message that has been read, and waits for its turn.
   *
   * @param flaw why the books cannot use it, or empty
   */
  record Arrival(long sentNs, Optional<Execution> execution, boolean isEcho, String flaw) {}

  OrderConnection(
      SiteContext context, Route route, Replay replay, String lastProblem, Consumer<Input> inTurn) {
    super(context, route);
    this.inTurn = inTurn;
    this.replay = replay;
    replay.onNewConnection();
    this.lastProblem = lastProblem;
    transcript = new Transcript(context.secrets());
    reports = new ReportReader(context.reports(), transcript, login, context.environment()::alarm);
  }

  @Override
  Input claim() {
    resetNs = lastResetNs();
    SessionRules rules = context.venue().session();
    boolean forgets = rules.forgetsSessionMessages() && context.version().getAsInt() >= 5;
    return new Input.Connect(login, id, resetNs, rules.resetFlag(), forgets);
  }

  private long lastResetNs() {
    return context.schedule().phase().reset().lastNs();
  }

  @Override
  FixReader newReader() {
    return new FixReader(context.venue().session().version(), MAX_FIELDS, MAX_VALUE_BYTES);
  }

  @Override
  boolean takesBeforeLogon(String type) {
    return type.equals(MsgTypes.RESEND_REQUEST);
  }

  @Override
  String adviceOn(String refusal) {
    return WANTS_RESET.matcher(refusal).find() ? ANEW : "";
  }

  /** It may have been garbled. If it comes again, it would on every connection. */
  @Override
  void onTooLong(String why) {
    String problem =
        "from the venue's message " + arrivals.expected() + " on, nothing can be read: " + why;
    end(problem.equals(lastProblem) ? Cause.NEEDS_OPERATOR : Cause.BROKEN, problem);
  }

  @Override
  void onClaimed() {
    progressNs = context.environment().nowNs();
  }

  @Override
  void onNumbered(Outgoing message) {
    if (message instanceof Outgoing.Withdrawal withdrawal) {
      blank(withdrawal);
      return;
    } else if (message instanceof Outgoing.Silence) {
      fallSilent();
      return;
    } else if (message instanceof Outgoing.Recall recall) {
      recalledBelow.put(recall.strategy(), recall.number());
      return;
    } else if (message instanceof Outgoing.Earlier earlier) {
      earlier.agesNs().forEach(this::countTowardsRate);
      return;
    } else if (message instanceof Outgoing.Logon logon) {
      logonNumber = logon.number();
      arrivals = new Arrivals<>(logon.nextIncoming(), this);
    }
    numbered.add(message);
  }

  @Override
  boolean hasUnwritten() {
    return !numbered.isEmpty();
  }

  /** Before the cut nothing may take the number that the GapFill is to name. */
  @Override
  void say(Outgoing.Word word, String argument) {
    if (stage != Stage.AWAITING_CUT && !ended() && !leaving) {
      leaving = word == Outgoing.Word.LOGOUT;
      context.proposer().propose(new Input.Say(id, word, argument));
    }
  }

  @Override
  void leave() {
    if (stage == Stage.AWAITING_CUT) {
      end(Cause.LEFT, "");
    }
    say(Outgoing.Word.LOGOUT, "");
  }

  @Override
  boolean hasLoggedOut() {
    return stage == Stage.LOGGED_OUT;
  }

  @Override
  void work(long nowNs) {
    while (withdrawing == 0
        && !ended()
        && !numbered.isEmpty()
        && socketHasRoom()
        && mayWrite(numbered.element())) {
      write(numbered.remove());
    }
    withdrawalNs = numbered.isEmpty() ? 0 : withdrawalNs;
    flush();
    if (arrivals.hasGap() && replay.testsPause(arrivals.expected(), nowNs - progressNs)) {
      say(Outgoing.Word.TEST_REQUEST, Replay.testId(arrivals.expected()));
    }
    if (nowNs >= closeAtNs) {
      end(Cause.LEFT, "");
    } else if (!loggedOn() || nowNs - progressNs <= stepLimitNs) {
      return;
    } else if (hasLoggedOut()) {
      end(Cause.LEFT, "");
    } else if (arrivals.hasGap()) {
      giveUp(Cause.BROKEN, "the venue did not send its message " + arrivals.expected() + " again");
    } else if (stage == Stage.AWAITING_CUT) {
      giveUp(
          Cause.BROKEN, "the venue did not answer a Logon that was too high with a ResendRequest");
    } else if (stage == Stage.AWAITING_ECHO) {
      giveUp(Cause.BROKEN, "the venue did not answer a TestRequest");
    }
  }

  private boolean socketHasRoom() {
    if (backlogBytes() >= MOST_BACKLOG_BYTES) {
      flush();
    }
    return backlogBytes() < MOST_BACKLOG_BYTES;
  }

  /** An order that is no longer wanted must first be declared dead in the log. */
  private boolean mayWrite(Outgoing next) {
    if (isAtItsRate()) {
      return false;
    }
    if (!(next instanceof Outgoing.Request request)) {
      return true;
    } else if (mustWithdraw(request, 0)) {
      withdrawUnwanted();
    }
    return withdrawing == 0 && !mayBeTooOld(request.intent());
  }

  /**
   * The whole queue waits for a withdrawal's commit, and grows older. So one commit takes all that
   * is unwanted, or will be by then. Otherwise each withdrawal would bring on the next.
   */
  private void withdrawUnwanted() {
    IntHashSet strategies = new IntHashSet();
    withdrewNs = context.environment().nowNs();
    for (Outgoing next : numbered) {
      if (next instanceof Outgoing.Request request
          && mustWithdraw(request, 2 * withdrawalNs)
          && strategies.add(request.intent().strategy)) {
        withdrawing++;
        String refusal = context.requests().refusal(request);
        context
            .proposer()
            .propose(new Input.Withdraw(id, request.intent().strategy, next.number(), refusal));
      }
    }
  }

  /** Exactly the requests that are queued now were numbered before the withdrawal. */
  private void blank(Outgoing.Withdrawal withdrawal) {
    withdrawing--;
    withdrawalNs = context.environment().nowNs() - withdrewNs;
    for (int left = numbered.size(); left > 0; left--) {
      Outgoing next = numbered.remove();
      boolean dead =
          next.number() >= withdrawal.number()
              && next instanceof Outgoing.Request request
              && request.intent().strategy == withdrawal.strategy();
      numbered.add(dead ? new Outgoing.Said(next.number(), Outgoing.Word.HEARTBEAT, "") : next);
    }
  }

  private void write(Outgoing message) {
    if (message instanceof Outgoing.Resend resend) {
      writeAgain(resend);
      return;
    } else if (message instanceof Outgoing.Logon) {
      writeLogon(message.number() == 1, message.number());
      countTowardsRate(0);
      return;
    }
    try {
      FixWriter encoded = encode(message);
      if (message instanceof Outgoing.Request request && mayBeTooOld(request.intent())) {
        numbered.addFirst(message); // A dialect, or a pause, has taken its time.
        return;
      }
      byte[] bytes = write(encoded, message.number());
      countTowardsRate(0);
      if (message instanceof Outgoing.Request request) {
        transcript.onSent(request.id(), request.number(), bytes);
        written.add(
            new Written(request.number(), encoded, request.intent(), context.clock().timeNs()));
      }
    } catch (MalformedException e) {
      end(Cause.NEEDS_OPERATOR, String.valueOf(e.getMessage()));
    }
    if (message instanceof Outgoing.Said said && said.word() == Outgoing.Word.LOGOUT) {
      stage = Stage.LOGGED_OUT;
      progressNs = context.environment().nowNs();
      if (!farewell.isEmpty()) {
        end(Cause.BROKEN, farewell);
      }
    }
  }

  /**
   * No GapFill may cover an unanswered request, which the venue might have kept and consume all the
   * same. So if one may not be written again, only a takeover can settle it.
   */
  private void writeAgain(Outgoing.Resend resend) {
    List<Written> requests = new ArrayList<>();
    for (long number : resend.requests()) {
      Written request = written.get(number);
      if (request == null || isUnwanted(request.intent(), number, context.clock().mostSlowNs())) {
        end(Cause.BROKEN, "the venue asked too late for our message " + number + " again");
        return;
      }
      requests.add(request);
    }
    long next = resend.number();
    for (Written request : requests) {
      long number = next;
      if (number < request.number() && !isAtItsRate()) {
        next = request.number();
        write(new Outgoing.GapFill(number, next));
      }
      if (isAtItsRate()) {
        List<Long> rest =
            resend.requests().stream().filter(one -> one >= request.number()).toList();
        numbered.addFirst(new Outgoing.Resend(next, resend.end(), rest));
        return;
      }

      write(request.message().behind(possibleDuplicate(request.sentNs())), request.number());
      countTowardsRate(0);
      next = request.number() + 1;
    }
    if (next < resend.end()) {
      numbered.addFirst(new Outgoing.GapFill(next, resend.end()));
    }
  }

  private static FixWriter possibleDuplicate(long firstSentNs) {
    return MsgTypes.begin(MsgTypes.SEQUENCE_RESET)
        .add(Tags.POSS_DUP_FLAG, 'Y')
        .add(Tags.ORIG_SENDING_TIME, FixValues.timestampText(firstSentNs));
  }

  /** The session's messages are numbered without room, and others bunch up behind a slow commit. */
  private boolean isAtItsRate() {
    while (!writtenNs.isEmpty()
        && context.environment().nowNs() - writtenNs.peekLong() > SECOND_NS) {
      writtenNs.pollLong();
    }
    return !writtenNs.isEmpty() && writtenNs.size() >= context.venue().session().rate();
  }

  private void countTowardsRate(long ageNs) {
    if (context.venue().session().rate() > 0) {
      writtenNs.addLong(context.environment().nowNs() - ageNs);
    }
  }

  private boolean mustWithdraw(Outgoing.Request request, long waitNs) {
    return isUnwanted(request.intent(), request.number(), waitNs)
        || !context.requests().refusal(request).isEmpty();
  }

  private boolean isUnwanted(Order intent, long number, long waitNs) {
    return isTooOld(intent, waitNs)
        || (intent.kind != Order.Kind.CANCEL && number < recalledBelow.get(intent.strategy));
  }

  private boolean mayBeTooOld(Order intent) {
    return isTooOld(intent, context.clock().mostSlowNs());
  }

  private boolean isTooOld(Order intent, long waitNs) {
    long ageNs = context.clock().timeNs() + waitNs - intent.causeTimeNs;
    return !intent.linked && Order.tooOldToSend(ageNs, intent.maxAgeNs);
  }

  private FixWriter encode(Outgoing message) {
    if (message instanceof Outgoing.Request request) {
      return context.requests().encode(request, context.clock().timeNs());
    } else if (message instanceof Outgoing.Said said) {
      FixWriter out = encode(said.word(), said.argument());
      return said.word() == Outgoing.Word.RESEND_REQUEST
          ? out.add(Tags.END_SEQ_NO, replay.end(Long.parseLong(said.argument()), said.number()))
          : out;
    } else if (message instanceof Outgoing.Unawaited unawaited) {
      return encode(unawaited.cancel());
    } else if (message instanceof Outgoing.StatusRequest request) {
      return context.requests().encode(request);
    }
    return possibleDuplicate(context.clock().timeNs())
        .add(Tags.GAP_FILL_FLAG, 'Y')
        .add(Tags.NEW_SEQ_NO, ((Outgoing.GapFill) message).next());
  }

  @Override
  void onMessage(Fields message) {
    // The venue's Logon may be the first to tell the time.
    if (!loggedOn() && resetNs != lastResetNs()) {
      end(Cause.RELEASED, "");
      return;
    }
    long number = message.count(Tags.MSG_SEQ_NUM);
    long expected = arrivals.expected();
    boolean hadGap = arrivals.hasGap();
    String type = message.type();
    if (type.equals(MsgTypes.SEQUENCE_RESET)) {
      onSequenceReset(message, number);
    } else if (number >= expected) {
      arrivals.add(number, read(message));
      respond(type, message);
    } else if (!message.flag(Tags.POSS_DUP_FLAG)) {
      end(
          (loggedOn() || context.schedule().excusesNewNumbers())
              ? Cause.BROKEN
              : Cause.NEEDS_OPERATOR,
          "the venue has lost its numbers: it sent %d where %d was next%s"
              .formatted(number, expected, number == 1 ? ANEW : ""));
    }
    // Heartbeats that come in turn are no sign that a takeover gets anywhere.
    if (hadGap ? arrivals.expected() > expected : arrivals.hasGap()) {
      progressNs = context.environment().nowNs();
    }
    if (arrivals.expected() > expected) {
      replay.onProgress(!arrivals.hasGap());
    }
    if (message.flag(Tags.POSS_DUP_FLAG) && number > arrivals.expected()) {
      replay.onPassedOver(arrivals.expected());
    }
    askForGap();
  }

  private void onSequenceReset(Fields message, long number) {
    long next = message.count(Tags.NEW_SEQ_NO);
    if (message.flag(Tags.GAP_FILL_FLAG)) {
      arrivals.fillGap(number, replay.vouchedFor(next));
    } else if (next > arrivals.expected()) {
      end(
          Cause.NEEDS_OPERATOR,
          "the venue reset its numbers from "
              + arrivals.expected()
              + " to "
              + next
              + ", so reports may be lost");
    }
  }

  /**
   * What the venue asks is served at once, even beyond a gap, or each end would wait for the other.
   */
  private void respond(String type, Fields message) {
    if (ended()) {
      return;
    }
    switch (type) {
      case MsgTypes.LOGON -> {
        if (logonNumber == 1 && stage == Stage.AWAITING_CUT) {
          cut(logonNumber + 1);
        }
      }
      case MsgTypes.RESEND_REQUEST -> onResendRequest(message.count(Tags.BEGIN_SEQ_NO), message);
      case MsgTypes.HEARTBEAT -> {
        if (!message.text(Tags.TEST_REQ_ID).isEmpty()) {
          context.proposer().propose(new Input.Echoed(id));
        }
        if (message.is(Tags.TEST_REQ_ID, Replay.testId(arrivals.expected()))) {
          replay.onOver(arrivals.expected());
        }
      }
      case MsgTypes.REJECT, MsgTypes.BUSINESS_REJECT -> {
        if (THROTTLED.contains(message.text(Tags.BUSINESS_REJECT_REASON))) {
          context.proposer().propose(new Input.Throttled(id));
        }
        if (arrivals.hasGap() && replay.isRefusedBy(message) && !replay.retriesRefusal()) {
          end(
              Cause.REFUSED,
              "the venue refuses to send its message %d again: %s"
                  .formatted(arrivals.expected(), message.remark()));
        }
      }
      case MsgTypes.TEST_REQUEST -> {
        if (stage == Stage.AWAITING_CUT) {
          echoOwed = message.text(Tags.TEST_REQ_ID);
        } else {
          say(Outgoing.Word.HEARTBEAT, message.text(Tags.TEST_REQ_ID));
        }
      }
      case MsgTypes.LOGOUT -> {
        if (hasLoggedOut()) {
          closeAtNs = context.environment().nowNs() + CLOSE_LIMIT_NS;
          return;
        }
        farewell = "the venue logged out: " + message.remark();
        // To confirm it would tell the venue that the reports in a gap have arrived.
        if (arrivals.hasGap() || stage == Stage.AWAITING_CUT) {
          end(Cause.BROKEN, farewell);
        }
        say(Outgoing.Word.LOGOUT, "");
      }
      default -> {}
    }
  }

  private void onResendRequest(long from, Fields message) {
    if (stage == Stage.AWAITING_CUT && from < logonNumber) {
      cut(from);
    } else if (stage == Stage.OPEN) {
      context
          .proposer()
          .propose(new Input.Resend(id, from, message.count(Tags.END_SEQ_NO), !arrivals.hasGap()));
    } else {
      end(Cause.BROKEN, "the venue asked for our messages from " + from + " again");
    }
  }

  private void cut(long firstUnconsumed) {
    stage = Stage.AWAITING_ECHO;
    progressNs = context.environment().nowNs();
    context.proposer().propose(new Input.Cut(id, firstUnconsumed));
    askForGap();
    if (!echoOwed.isEmpty()) {
      say(Outgoing.Word.HEARTBEAT, echoOwed);
    }
    say(Outgoing.Word.TEST_REQUEST, echoId());
  }

  private void askForGap() {
    if (stage != Stage.AWAITING_CUT
        && arrivals.hasGap()
        && replay.asksFor(arrivals.expected(), arrivals.highest())) {
      say(Outgoing.Word.RESEND_REQUEST, Long.toString(arrivals.expected()));
    }
  }

  private String echoId() {
    return "open-" + logonNumber;
  }

  private Arrival read(Fields message) {
    texts.of(message);
    try {
      boolean repeated = texts.text(Tags.POSS_DUP_FLAG).equals("Y");
      long nowNs = context.clock().timeNs();
      int sentTag = repeated ? Tags.ORIG_SENDING_TIME : Tags.SENDING_TIME;
      long sentNs =
          message.has(sentTag) ? context.clock().believe(message.timeNs(sentTag, nowNs)) : 0;
      Optional<Execution> execution =
          reports.read(texts, this::raw, in -> eventTime(in, sentNs, nowNs));
      boolean isEcho =
          message.type().equals(MsgTypes.HEARTBEAT)
              && message.text(Tags.TEST_REQ_ID).equals(echoId());
      return new Arrival(sentNs, execution, isEcho, "");
    } catch (MalformedException e) {
      String flaw = reports.onFlaw(texts, String.valueOf(e.getMessage()));
      return !flaw.isEmpty() && context.venue().dropCopyLogins().contains(login)
          ? new Arrival(0, reports.readFlawedCopy(texts, flaw, context.clock().timeNs()), false, "")
          : new Arrival(0, Optional.empty(), false, flaw);
    }
  }

  /** Reads a report as its dialect has translated it. */
  private long eventTime(FixFields in, long sentNs, long nowNs) {
    String text = in.text(Tags.TRANSACT_TIME);
    long namedNs =
        text.isEmpty() ? sentNs : context.clock().believe(FixValues.timestampNs(text, sentNs));
    // Nothing happens after the message that tells of it.
    long latestNs = Math.max(sentNs, nowNs);
    return namedNs - latestNs > SKEW_NS ? latestNs : namedNs;
  }

  @Override
  public boolean take(long number, Arrival arrival) {
    if (!arrival.flaw.isEmpty()) {
      end(Cause.NEEDS_OPERATOR, "the venue's message " + number + " is malformed: " + arrival.flaw);
      return false;
    }
    inTurn.accept(new Input.Received(id, number, number + 1, arrival.sentNs, arrival.execution));
    if (arrival.isEcho && stage == Stage.AWAITING_ECHO) {
      stage = Stage.OPEN;
      inTurn.accept(new Input.Opened(id, heartbeat()));
    }
    return true;
  }

  @Override
  public void skip(long from, long to) {
    inTurn.accept(new Input.Received(id, from, to, 0, Optional.empty()));
  }
}
