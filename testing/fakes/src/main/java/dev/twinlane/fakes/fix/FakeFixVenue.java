package dev.twinlane.fakes.fix;

import dev.twinlane.fakes.FakeStreams;
import dev.twinlane.io.Agent;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Environment;
import java.nio.charset.StandardCharsets;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.DirectBuffer;

/** Accepts any login, and hands what it consumes to its {@link FakeFixMarket}. */
public final class FakeFixVenue implements Agent, ByteStream.Handler {
  public static final String COMP_ID = "VENUE";
  public static final int PORT = 7900;

  private static final long POLL_NS = 1_000_000L;
  private static final int TRAILER_LENGTH = "|10=000|".length();

  public final FakeFixMarket market;

  /** Whether it refuses a Logon while the login has a connection, as most venues do. */
  public boolean oneLineOnly = true;

  /** Whether a valid Logon logs the login's first connection out, whatever {@link #oneLineOnly}. */
  public boolean evicts;

  private final Environment environment;
  private final Map<String, FakeFixSession> sessions = new TreeMap<>();
  private final IdentityHashMap<ByteStream, FakeFixSession.Line> lines = new IdentityHashMap<>();

  public FakeFixVenue(Environment environment) {
    this.environment = environment;
    market = new FakeFixMarket(environment);
    FakeStreams.listen(environment, PORT, this);
  }

  /** Takes connections at a further port, for the same sessions. */
  public void listenAt(int port) {
    FakeStreams.listen(environment, port, this);
  }

  public FakeFixSession session(String login) {
    return sessions.computeIfAbsent(login, this::newSession);
  }

  private FakeFixSession newSession(String login) {
    FakeFixSession session = new FakeFixSession(environment, login, market.quirks, market::consume);
    session.onEvicted = () -> market.onEvicted(session);
    return session;
  }

  /** Its process has restarted, with all that it had stored. */
  public void forgetConnections() {
    lines.values().forEach(line -> line.closed = true);
    lines.clear();
  }

  @Override
  public long poll(long nowNs) {
    market.poll(nowNs);
    sessions.values().forEach(session -> session.poll(nowNs));
    return nowNs + POLL_NS;
  }

  @Override
  public void onOpen(ByteStream stream) {
    lines.put(stream, new FakeFixSession.Line(stream));
  }

  @Override
  public void onBytes(ByteStream stream, DirectBuffer buffer, int offset, int length) {
    FakeFixSession.Line line = Objects.requireNonNull(lines.get(stream));
    byte[] bytes = new byte[length];
    buffer.getBytes(offset, bytes);
    line.unread.append(new String(bytes, StandardCharsets.ISO_8859_1).replace('\u0001', '|'));
    for (int at;
        !line.closed
            && (at = line.unread.indexOf("|10=")) >= 0
            && at + TRAILER_LENGTH <= line.unread.length(); ) {
      String framed = line.unread.substring(0, at + TRAILER_LENGTH);
      FakeFixMessage message = FakeFixMessage.parse(framed);
      session(message.get(49)).beginString = FakeFixMessage.beginStringOf(framed);
      line.unread.delete(0, at + TRAILER_LENGTH);
      if (evicts && message.type().equals("A")) {
        session(message.get(49)).makeWayFor(message);
      }
      session(message.get(49)).receive(line, message, oneLineOnly);
    }
  }

  @Override
  public void onClose(ByteStream stream, String reason) {
    FakeFixSession.Line line = lines.remove(stream);
    if (line != null) { // A long cut can end it before it has opened.
      line.closed = true;
    }
  }
}
