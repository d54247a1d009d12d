package dev.twinlane.gateway.session;

import com.paritytrading.philadelphia.FIXMessage;
import dev.twinlane.gateway.fix.Fields;
import dev.twinlane.gateway.fix.FixReader;
import dev.twinlane.gateway.fix.FixWriter;
import dev.twinlane.gateway.fix.MsgTypes;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.login.Heartbeat;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.MalformedException;
import java.util.Objects;
import java.util.function.BiFunction;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One socket to the venue. It dials first and claims its login second, so that a site which cannot
 * reach the venue takes no login. What arrives after its end is never read.
 */
abstract class Connection implements ByteStream.Handler {
  static final long SECOND_NS = 1_000_000_000L;

  /** How long the venue may take over one step of logging on, unless it has needed longer. */
  static final long STEP_LIMIT_NS = 3 * SECOND_NS;

  final SiteContext context;
  final String login;
  final Route route;
  private final ByteStream.Target address;
  private final Heartbeats.Door door;
  final long id;
  long stepLimitNs = STEP_LIMIT_NS;

  /** Whether it ended because the venue took longer than that. */
  boolean timedOut;

  /** Whether the {@link Switchboard} is to poll it. */
  boolean stirred;

  private final ByteStream stream;
  private final int heartbeatSeconds;
  private final long heartbeatNs;
  private final long bornNs;
  private final FixWriter header = MsgTypes.begin(MsgTypes.HEARTBEAT);
  private @Nullable FixReader reader;
  private int venuesHeartbeatSeconds;
  private boolean heldBack;
  private boolean dialled;
  private boolean claiming;
  private boolean claimed;
  private boolean loggedOn;
  private @Nullable Ending ending;
  private long heardNs;
  private long spokenNs;
  private boolean tested;
  private boolean closed;
  private boolean askedTime;
  private long askedTimeNs;

  /** Why a connection ended, which decides how soon the next is tried. */
  enum Cause {
    /** The log gave the login to another, or wants it no more. */
    RELEASED,
    /** It was given up for the other site to take. */
    LEFT,
    /** An operator has had it {@linkplain #fallSilent fall silent}. */
    SILENCED,
    UNREACHABLE,
    BROKEN,
    /** The venue answered the Logon with a Logout. */
    REFUSED,
    /** The next connection would meet the same, so an operator must decide. */
    NEEDS_OPERATOR
  }

  record Ending(Cause cause, String problem) {}

  Connection(SiteContext context, Route route) {
    this(context, route, context.environment()::openStream);
  }

  Connection(
      SiteContext context,
      Route route,
      BiFunction<ByteStream.Target, ByteStream.Handler, ByteStream> open) {
    this.context = context;
    this.route = route;
    login = route.login;
    address = route.address();
    door = route.door();
    id = context.environment().random().nextLong() | 1;
    heartbeatSeconds = route.heartbeats.secondsAt(door);
    heartbeatNs = heartbeatSeconds * SECOND_NS;
    bornNs = context.environment().nowNs();
    heardNs = bornNs;
    route.headerTags.forEach(field -> header.add(field.tag(), field.value()));
    stream = open.apply(address, this);
    context.switchboard().add(this);
  }

  /** Returns the input that asks for the login. */
  abstract Input claim();

  abstract FixReader newReader();

  /** The log has given it the login. */
  abstract void onClaimed();

  /** Hears each message, of which the first is the venue's Logon. */
  abstract void onMessage(Fields message);

  /** Has a message of the session written, as soon as it may be. */
  abstract void say(Outgoing.Word word, String argument);

  /** Does what is due while it holds the login. */
  abstract void work(long nowNs);

  /** Receives a message that the log has numbered for this connection. */
  void onNumbered(Outgoing message) {}

  /** Returns whether such a message still waits to be written. */
  boolean hasUnwritten() {
    return false;
  }

  /** Returns whether a message of a type may pass the venue's Logon. */
  boolean takesBeforeLogon(String type) {
    return false;
  }

  /** Returns what to add to the words with which the venue has refused the Logon, or empty. */
  String adviceOn(String refusal) {
    return "";
  }

  /** Hears of a message past a limit, before that breaks the connection. */
  void onTooLong(String why) {}

  final @Nullable Ending ending() {
    return ending;
  }

  final boolean ended() {
    return ending != null;
  }

  /** Returns whether the log has told it that it holds the login. */
  final boolean claimed() {
    return claimed;
  }

  /** Returns whether its address gave it a session that lasted, and did not fall silent. */
  final boolean wasServed(long nowNs) {
    return loggedOn
        && !timedOut
        && nowNs - bornNs > STEP_LIMIT_NS
        && Objects.requireNonNull(ending).cause() == Cause.BROKEN;
  }

  /** Returns whether its socket has opened. */
  final boolean dialled() {
    return dialled;
  }

  /** Returns whether it has asked the log for the login. */
  final boolean isClaiming() {
    return claiming;
  }

  final boolean loggedOn() {
    return loggedOn;
  }

  /** Returns its heartbeat as the log may have it. */
  final Heartbeat heartbeat() {
    return context.version().getAsInt() < Heartbeat.SINCE
        ? Heartbeat.UNKNOWN
        : new Heartbeat(heartbeatSeconds, Math.max(heartbeatSeconds, venuesHeartbeatSeconds));
  }

  /** Has it claim nothing until {@link #proceed}, since the other site still holds the login. */
  final void holdBack() {
    heldBack = true;
  }

  final boolean isHeldBack() {
    return heldBack;
  }

  final void proceed() {
    heldBack = false;
    claimIfReady();
  }

  final void poll(long nowNs) {
    if (claimed && !ended()) {
      work(nowNs);
    }
    long silentNs = nowNs - heardNs;
    if (!loggedOn) {
      // While the claim is on its way to the log, the tenure's own limit applies.
      if (claimed && silentNs > stepLimitNs) {
        giveUp(Cause.UNREACHABLE, address + " did not answer the Logon");
      } else if (!claiming && silentNs > STEP_LIMIT_NS) {
        end(Cause.UNREACHABLE, address + " did not answer");
      }
    } else if (silentNs > heartbeatNs * 3) {
      end(Cause.UNREACHABLE, "the venue was silent for " + silentNs / SECOND_NS + " s");
    } else if (silentNs > heartbeatNs * 3 / 2 && !tested) {
      tested = true;
      say(Outgoing.Word.TEST_REQUEST, "silence");
    } else if (nowNs - spokenNs >= heartbeatNs * 9 / 10) {
      spokenNs = nowNs;
      say(Outgoing.Word.HEARTBEAT, "");
    }
    boolean needsTime = loggedOn && context.clock().hasHeardNobodyInDoubt();
    if (needsTime && !askedTime) {
      askedTimeNs = context.environment().nowNs();
      say(Outgoing.Word.TEST_REQUEST, "time-" + askedTimeNs);
    }
    askedTime = needsTime;
  }

  /** Notes that the venue was heard, where another thread reads the socket. */
  final void onAlive() {
    heardNs = context.environment().nowNs();
    tested = false;
  }

  final void giveUp(Cause cause, String problem) {
    timedOut = true;
    end(cause, problem);
  }

  @Override
  public final void onOpen(ByteStream opened) {
    dialled = true;
    claimIfReady();
  }

  private void claimIfReady() {
    if (!dialled || heldBack || ended()) {
      return;
    }
    claiming = true;
    context
        .proposer()
        .propose(
            claim(),
            refusal -> {
              claimed = refusal.isEmpty();
              heardNs = context.environment().nowNs();
              if (!claimed) {
                end(Cause.RELEASED, "");
              } else if (!ended()) {
                onClaimed();
              }
            });
  }

  @Override
  public final void onBytes(ByteStream from, DirectBuffer buffer, int offset, int length) {
    if (ended()) {
      return;
    }
    reader = reader == null ? newReader() : reader;
    context.switchboard().stir(this);
    try {
      MalformedException.check(claimed, "the venue spoke before our Logon");
      reader.read(buffer, offset, length, this::read);
    } catch (MalformedException e) {
      if (reader.foundTooLong()) {
        onTooLong(String.valueOf(e.getMessage()));
      }
      end(Cause.BROKEN, "the venue's message is malformed: " + e.getMessage());
    }
  }

  private boolean read(FIXMessage message) {
    Fields fields = new Fields(message);
    heardNs = context.environment().nowNs();
    tested = false;
    if (!fields.is(Tags.SENDER_COMP_ID, route.target)
        || !fields.is(Tags.TARGET_COMP_ID, route.compId)) {
      throw new MalformedException("it is not from " + route.target + " to " + route.compId);
    }
    if (!loggedOn) {
      context
          .clock()
          .onReading(
              fields.timeNs(Tags.SENDING_TIME, context.clock().readingNs()),
              heardNs - spokenNs,
              true);
    }
    if (loggedOn || fields.type().equals(MsgTypes.LOGON)) {
      if (!loggedOn) {
        route.heartbeats.onTaken(door, heartbeatSeconds);
        String named = fields.text(Tags.HEART_BT_INT);
        venuesHeartbeatSeconds = named.matches("\\d{1,6}") ? Integer.parseInt(named) : 0;
      }
      onMessage(fields);
      loggedOn = true;
      if (askedTimeNs != 0 && fields.is(Tags.TEST_REQ_ID, "time-" + askedTimeNs)) {
        context.clock().onAnswer(askedTimeNs);
        askedTimeNs = 0;
      }
    } else if (takesBeforeLogon(fields.type())) {
      onMessage(fields);
    } else {
      String words = fields.remark();
      end(Cause.REFUSED, "the venue refused the Logon: " + words + adviceOn(words));
    }
    return !ended();
  }

  @Override
  public final void onClose(ByteStream from, String reason) {
    closed = true;
    if (hasLoggedOut()) {
      end(Cause.LEFT, "");
    }
    end(claiming ? Cause.BROKEN : Cause.UNREACHABLE, reason);
  }

  final void end(Cause cause, String problem) {
    if (ended()) {
      return;
    }
    String told = withoutPassword(problem);
    ending = new Ending(cause, told);
    boolean young = !loggedOn || context.environment().nowNs() - bornNs < SECOND_NS;
    if (claimed && young && (cause == Cause.REFUSED || cause == Cause.BROKEN || timedOut)) {
      route.heartbeats.onFailed(door, heartbeatSeconds, told);
    }
    stream.flush();
    stream.close();
    context.switchboard().onEnded(this);
    if (claiming) {
      context.proposer().propose(new Input.Disconnect(id, told, cause == Cause.NEEDS_OPERATOR));
    }
  }

  /** Ends it as a holder that freezes would: the socket stays open until {@link #hangUp}. */
  final void fallSilent() {
    ending = new Ending(Cause.SILENCED, "");
    context.switchboard().onEnded(this);
  }

  final void hangUp() {
    stream.close();
  }

  /** Returns whether the venue has closed its socket. */
  final boolean isClosed() {
    return closed;
  }

  /** A venue may quote our Logon. */
  final String withoutPassword(String text) {
    return Transcript.without(context.secrets(), text);
  }

  /** Returns whether it only waits for the venue to confirm its Logout, and to close. */
  boolean hasLoggedOut() {
    return false;
  }

  /** Logs out, because the login is not needed or the other site is to take it. */
  void leave() {
    if (loggedOn) {
      say(Outgoing.Word.LOGOUT, "");
    }
    end(Cause.LEFT, "");
  }

  /** Returns the bytes of the message that is being heard. */
  final byte[] raw() {
    return Objects.requireNonNull(reader).raw();
  }

  /** Returns the bytes written. */
  final byte[] write(FixWriter message, long number) {
    return write(message.behind(header), number, context.clock().readingNs());
  }

  private byte[] write(FixWriter message, long number, long timeNs) {
    byte[] bytes =
        message.frame(
            context.venue().session().version(), route.compId, route.target, number, timeNs);
    stream.write(new UnsafeBuffer(bytes), 0, bytes.length);
    spokenNs = context.environment().nowNs();
    return bytes;
  }

  final long backlogBytes() {
    return stream.backlogBytes();
  }

  final void flush() {
    stream.flush();
  }

  final void writeLogon(boolean resets, long number) {
    long timeNs = context.clock().readingNs();
    try {
      write(
          LogonMapping.encode(context, route, heartbeatSeconds, resets, number, timeNs),
          number,
          timeNs);
    } catch (MalformedException e) {
      end(Cause.REFUSED, String.valueOf(e.getMessage()));
    }
  }

  static FixWriter encode(Outgoing.Word word, String argument) {
    return switch (word) {
      case HEARTBEAT -> {
        FixWriter out = MsgTypes.begin(MsgTypes.HEARTBEAT);
        yield argument.isEmpty() ? out : out.add(Tags.TEST_REQ_ID, argument);
      }
      case TEST_REQUEST -> MsgTypes.begin(MsgTypes.TEST_REQUEST).add(Tags.TEST_REQ_ID, argument);
      case RESEND_REQUEST ->
          MsgTypes.begin(MsgTypes.RESEND_REQUEST).add(Tags.BEGIN_SEQ_NO, argument);
      case LOGOUT -> MsgTypes.begin(MsgTypes.LOGOUT);
    };
  }
}
