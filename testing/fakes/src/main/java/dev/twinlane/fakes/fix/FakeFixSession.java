package dev.twinlane.fakes.fix;

import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One login at the venue. It has sequence numbers and nothing else: no epochs, and no memory of
 * IDs.
 */
public final class FakeFixSession {
  private static final long HEARTBEAT_NS = 1_000_000_000L;

  /** All that has arrived, whether or not it was consumed. */
  public final List<FakeFixMessage> heard = new ArrayList<>();

  /** The venue's name in this session. */
  public String compId = FakeFixVenue.COMP_ID;

  /** The first field of the last message that arrived. It answers in kind. */
  public String beginString = "8=FIX.4.4";

  /** What it numbers and stores but does not write, as if that had been garbled on the way. */
  public Predicate<FakeFixMessage> losing = message -> false;

  /** If not empty, it answers each Logon with a Logout that has this text. */
  public String refusal = "";

  /**
   * It refuses a Logon that asks for a shorter heartbeat, with this text or else without a word.
   */
  public int leastHeartbeat = 1;

  public String heartbeatRefusal = "";

  /** For how long after a Logout it drops a Logon without a word, as an engine that cleans up. */
  public long windingUpNs;

  /** Whether each Logon finds it as {@link #failOver} leaves it. */
  public boolean failsOverAtLogon;

  /** Whether its SendingTime has no fraction, which FIX allows. */
  public boolean wholeSeconds;

  public Consumer<FakeFixMessage> onTestRequest = test -> send("0", "112=" + test.get(112) + "|");

  /** How many messages it replays at a time, and what it does when it is asked for more. */
  public long longestReplay = Long.MAX_VALUE / 2;

  public Excess excess = Excess.REJECTS;

  public long expected = 1;
  public long next = 1;

  /** How many BusinessMessageRejects it has sent. */
  public int businessRejects;

  /** How wrong its SendingTime is. */
  long strayNs;

  Runnable onEvicted = () -> {};

  private final Environment environment;
  private final Quirks quirks;
  private final String login;
  private final BiConsumer<FakeFixSession, FakeFixMessage> application;
  private final TreeMap<Long, FakeFixMessage> stored = new TreeMap<>();
  private @Nullable Line current;
  private long lastRequest;
  private long spokenNs;
  private long woundUpNs;

  /** What a venue does with a ResendRequest that asks for too much. */
  public enum Excess {
    REJECTS,
    IGNORES,
    LOGS_OUT,
    SENDS_THE_START,
    /** It ends every replay with a GapFill up to its next number. */
    SKIPS_THE_REST
  }

  /** One connection. An earlier one goes on delivering beside the present one. */
  static final class Line {
    final ByteStream stream;
    final StringBuilder unread = new StringBuilder();
    final TreeMap<Long, FakeFixMessage> early = new TreeMap<>();
    long heardNs;
    boolean closed;

    Line(ByteStream stream) {
      this.stream = stream;
    }
  }

  FakeFixSession(
      Environment environment,
      String login,
      Quirks quirks,
      BiConsumer<FakeFixSession, FakeFixMessage> application) {
    this.environment = environment;
    this.login = login;
    this.quirks = quirks;
    this.application = application;
  }

  public boolean connected() {
    return current != null && !current.closed;
  }

  public List<FakeFixMessage> heard(String type) {
    return heard.stream().filter(message -> message.type().equals(type)).toList();
  }

  /** Numbers a message, stores it unless it belongs to the session, and writes it if it can. */
  public void send(String type, String body) {
    FakeFixMessage message = headed(type, next++, body);
    businessRejects += type.equals("j") ? 1 : 0;
    if (type.equals("8") || type.equals("9") || type.equals("j")) {
      stored.put(message.number(), message);
    }
    if (!losing.test(message)) {
      write(message.toBytes(beginString));
    }
  }

  public FakeFixMessage headed(String type, long number, String body) {
    String exact = FakeFixMessage.time(environment.wallClockNs() + strayNs);
    String now = wholeSeconds ? exact.substring(0, exact.indexOf('.')) : exact;
    String route = "|49=" + compId + "|56=" + login;
    return new FakeFixMessage("35=" + type + "|34=" + number + route + "|52=" + now + "|" + body);
  }

  public void write(byte[] bytes) {
    if (current != null && !current.closed) {
      current.stream.write(new UnsafeBuffer(bytes), 0, bytes.length);
      spokenNs = environment.nowNs();
    }
  }

  /** Starts its numbers anew, as at the end of a day. */
  public void reset() {
    expected = 1;
    next = 1;
    lastRequest = 0;
    stored.clear();
  }

  /** Its backup takes over, which has heard only of the application messages. */
  public void failOver() {
    disconnect();
    expected = lastRequest + 1;
    next = stored.isEmpty() ? 1 : stored.lastKey() + 1;
  }

  public void disconnect() {
    if (current != null) {
      close(current);
    }
  }

  void makeWayFor(FakeFixMessage logon) {
    if (connected() && logon.number() >= expected) {
      send("5", "58=logged on elsewhere|");
      disconnect();
      onEvicted.run();
    }
  }

  void poll(long nowNs) {
    if (current != null && nowNs - current.heardNs > HEARTBEAT_NS * 12 / 5) {
      disconnect();
    } else if (connected() && nowNs - spokenNs >= HEARTBEAT_NS) {
      send("0", "");
    }
  }

  void receive(Line line, FakeFixMessage message, boolean oneLineOnly) {
    heard.add(message);
    line.heardNs = environment.nowNs();
    if (message.type().equals("A") && !logOn(line, message, oneLineOnly)) {
      close(line);
      return;
    }
    if (message.type().equals("4") && !message.get(123).equals("Y")) {
      expected = Math.max(expected, message.whole(36)); // A reset acts whatever its own number.
      line.early.headMap(expected).clear();
      return;
    } else if (message.number() < expected) {
      if (!message.get(43).equals("Y")) {
        close(line);
      }
      return;
    }
    if (message.type().equals("2")) {
      onResendRequest(message);
    }
    if (message.number() > expected && line.early.isEmpty() && line == current) {
      send("2", "7=" + expected + "|16=0|");
    }
    line.early.put(message.number(), message);
    for (FakeFixMessage due; !line.closed && (due = line.early.remove(expected)) != null; ) {
      expected = due.type().equals("4") ? due.whole(36) : expected + 1;
      line.early.headMap(expected).clear();
      consume(line, due);
    }
  }

  private boolean logOn(Line line, FakeFixMessage logon, boolean oneLineOnly) {
    if ((oneLineOnly && connected()) || environment.nowNs() < woundUpNs) {
      return false;
    }
    if (logon.whole(108) < leastHeartbeat) {
      current = line;
      if (!heartbeatRefusal.isEmpty()) {
        send("5", "58=" + heartbeatRefusal + "|");
      }
      return false;
    }
    if (failsOverAtLogon) {
      failOver();
    }
    if (logon.get(141).equals("Y")) {
      disconnect();
      expected = 1;
      next = 1;
    } else if (logon.number() < expected && connected()) {
      return false;
    }
    current = line;
    String why = logon.number() < expected ? "MsgSeqNum too low" : refusal;
    send(why.isEmpty() ? "A" : "5", why.isEmpty() ? "98=0|108=1|" : "58=" + why + "|");
    if (why.isEmpty() && quirks.shows(Quirk.TESTS_AT_LOGON, 1)) {
      send("1", "112=welcome|");
    }
    return why.isEmpty();
  }

  private void consume(Line line, FakeFixMessage message) {
    switch (message.type()) {
      case "1" -> onTestRequest.accept(message);
      case "5" -> {
        woundUpNs = environment.nowNs() + windingUpNs;
        close(line);
      }
      case "0", "2", "4", "A" -> {}
      default -> {
        lastRequest = message.number();
        application.accept(this, message);
      }
    }
  }

  private void onResendRequest(FakeFixMessage request) {
    long from = request.whole(7);
    long end = request.whole(16) == 0 ? next : Math.min(next, request.whole(16) + 1);
    String limit = "58=ask for at most " + longestReplay + "|";
    if (end - from <= longestReplay || excess == Excess.SENDS_THE_START) {
      replay(from, Math.min(end, from + longestReplay));
      if (excess == Excess.SKIPS_THE_REST && end < next) {
        write(headed("4", end, "43=Y|123=Y|36=" + next + "|").toBytes(beginString));
      }
    } else if (excess == Excess.LOGS_OUT) {
      send("5", limit);
    } else if (excess != Excess.IGNORES) {
      send("3", "45=" + request.number() + "|" + limit);
    }
  }

  private void replay(long from, long end) {
    for (long number = from; number < end; ) {
      FakeFixMessage original = stored.get(number);
      Long kept = stored.ceilingKey(number);
      long after = original != null ? number + 1 : kept == null ? end : Math.min(end, kept);
      FakeFixMessage again =
          original != null
              ? new FakeFixMessage(original.text() + "43=Y|122=" + original.get(52) + "|")
              : headed("4", number, "43=Y|123=Y|36=" + after + "|");
      if (!losing.test(again)) {
        write(again.toBytes(beginString));
      }
      number = after;
    }
  }

  private static void close(Line line) {
    line.closed = true;
    line.stream.flush();
    line.stream.close();
  }
}
