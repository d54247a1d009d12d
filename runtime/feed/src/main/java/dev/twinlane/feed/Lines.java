package dev.twinlane.feed;

import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.feed.mold.MoldReceiver;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Environment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A site's sockets to the feed. It decides which session is the present one. */
final class Lines implements Agent {
  /** A quiet feed sends a heartbeat each second, and one may be lost. */
  static final long SILENT_NS = 2_500_000_000L;

  private static final int USUAL_PACKET_BYTES = 1400;

  /** The longest message of ITCH 5.0, with its length. */
  private static final int MOST_MESSAGE_BYTES = 52;

  /** No packet overtakes another on one line by more. */
  private static final long DISORDER_NS = 100_000_000;

  private static final long REOPEN_NS = 1_000_000_000;
  private static final Datagrams.Place ANY_PORT = new Datagrams.Place("0.0.0.0", 0);
  private static final Datagrams.Place LOOPBACK_PORT = new Datagrams.Place("127.0.0.1", 0);

  private final Environment environment;
  private final FeedSettings.Access access;
  private final MoldReceiver receiver;
  private final TickNumberer numberer;
  private final FeedClock clock;
  private final List<Line> lines;
  private final Line answers;
  private final ByteBuffer request = ByteBuffer.allocate(MoldPacket.HEADER_BYTES);
  private final Set<String> formerSessions = new HashSet<>();
  private long openAtNs;
  private long heardNs;
  private long frontNs;
  private int server;
  private long strayPackets;

  /** The time and the number of the packet that showed a fresh start. */
  private long restartedNs;

  private long restartedAt;

  Lines(
      Environment environment,
      FeedSettings.Access access,
      MoldReceiver receiver,
      TickNumberer numberer,
      FeedClock clock) {
    this.clock = clock;
    this.environment = environment;
    this.access = access;
    this.receiver = receiver;
    this.numberer = numberer;
    lines = access.lines().stream().map(place -> new Line(place, true)).toList();
    boolean local =
        access.rerequest().stream().allMatch(place -> place.address().startsWith("127."));
    answers = new Line(local ? LOOPBACK_PORT : ANY_PORT, false);
  }

  boolean areAlive(long nowNs) {
    return heardNs != 0 && nowNs - heardNs < SILENT_NS;
  }

  /** Returns whether no living line can be expected to bring a message any more. */
  boolean havePassed(long message, long nowNs) {
    for (int i = 0; i < lines.size(); i++) {
      if (lines.get(i).isHeard(nowNs) && lines.get(i).lastNumber <= message) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether two packets in a row have shown that the feed has come as far as a message. */
  boolean confirm(long message) {
    return lines.stream().anyMatch(line -> line.confirmed() >= message);
  }

  /** Returns when a line last showed that the session goes on, and is no further than is known. */
  long frontNs() {
    return frontNs;
  }

  /**
   * Returns whether a line has brought a message from one on, before the time of those that precede
   * it. The line's is then an earlier session of the same name.
   */
  boolean contradict(long message, long precedingNs) {
    return lines.stream()
        .anyMatch(line -> line.order.number() >= message && line.order.timeNs() < precedingNs);
  }

  /** Returns how many messages are sure to fit one answer of a re-request server. */
  int leastInAnswer() {
    return (answers.longestBytes - MoldPacket.HEADER_BYTES) / MOST_MESSAGE_BYTES;
  }

  long strayPackets() {
    return strayPackets;
  }

  List<FeedControl.Line> status(long nowNs) {
    return lines.stream()
        .map(
            line ->
                new FeedControl.Line(
                    line.place.toString(), line.isHeard(nowNs), line.packets, line.problem))
        .toList();
  }

  /** Asks a re-request server, if there is one: the next in turn if the last gave no answer. */
  void request(long from, int count, boolean again) {
    if (answers.socket != null && !access.rerequest().isEmpty()) {
      if (again) {
        server = (server + 1) % access.rerequest().size();
        answers.longestBytes = USUAL_PACKET_BYTES;
      }
      MoldPacket.start(request, receiver.session(), from, count);
      answers.socket.send(
          access.rerequest().get(server), new UnsafeBuffer(request), 0, MoldPacket.HEADER_BYTES);
    }
  }

  @Override
  public long poll(long nowNs) {
    if (nowNs >= openAtNs) {
      openAtNs = nowNs + REOPEN_NS;
      lines.forEach(Line::open);
      answers.open();
    }
    return openAtNs;
  }

  /** Returns whether it has moved to the session, as it does once the present one is over. */
  private boolean begin(String session) {
    boolean whole = receiver.session().isEmpty() || isWhole();
    // A session's end is announced for a while after the next has begun.
    boolean over = !receiver.session().isEmpty() && receiver.offeredEnd();
    if (over || formerSessions.contains(session) || (!whole && areAlive(environment.nowNs()))) {
      return false;
    }
    if (receiver.hasEnded()) {
      formerSessions.add(receiver.session());
    }
    environment.note("the feed's session is now " + FeedControl.printable(session));
    if (!receiver.session().isEmpty()) {
      numberer.onNewSession(!whole);
    }
    receiver.begin(session);
    restartedNs = 0;
    lines.forEach(line -> line.outdated = false);
    return true;
  }

  private boolean isWhole() {
    return receiver.hasEnded() && receiver.missing() == 0;
  }

  /** Starts the present session anew. Slower lines still bring the old one for a while. */
  private void restart() {
    environment.note("the feed has started anew under the same name");
    numberer.onNewSession(!isWhole());
    receiver.begin(receiver.session());
    lines.forEach(line -> line.outdated = true);
  }

  private final class Line implements Datagrams.Handler {
    private final Datagrams.Place place;
    private final boolean live;
    private @Nullable Datagrams socket;
    private String problem = "";
    private long heardNs;
    private final LineOrder order = new LineOrder(numberer);
    private boolean outdated;
    private long packets;
    private long lastNumber;
    private long lastEnd;
    private long confirmed;
    private int beginning;
    private long highestNumber;
    private long highestAtNs;
    private int longestBytes = USUAL_PACKET_BYTES;

    Line(Datagrams.Place place, boolean live) {
      this.place = place;
      this.live = live;
    }

    boolean isHeard(long nowNs) {
      return heardNs != 0 && nowNs - heardNs < SILENT_NS;
    }

    long confirmed() {
      return beginning == receiver.beginnings() ? confirmed : 0;
    }

    void open() {
      try {
        if (socket == null) {
          socket = environment.openDatagrams(place, access.interfaceOf(place), this);
          problem = "";
        }
      } catch (IOException e) {
        if (problem.isEmpty()) {
          environment.alarm("the feed handler " + e.getMessage());
        }
        problem = String.valueOf(e.getMessage());
      }
    }

    @Override
    public void onDatagram(DirectBuffer buffer, int offset, int length) {
      if (length < MoldPacket.HEADER_BYTES
          || !(live ? mayBeCurrent(buffer, offset, length) : wasAskedFor(buffer, offset))) {
        strayPackets++;
        return;
      }
      long wanted = receiver.next();
      long formerNs = numberer.timeNs();
      MoldReceiver.Verdict verdict = receiver.take(buffer, offset, length);
      if (verdict == MoldReceiver.Verdict.OF_ANOTHER_SESSION
          && live
          && begin(receiver.offeredSession())) {
        verdict = receiver.take(buffer, offset, length);
      }
      if (verdict != MoldReceiver.Verdict.OF_THIS_SESSION) {
        strayPackets++;
      } else if (!live) {
        longestBytes = Math.max(longestBytes, length);
      } else {
        packets++;
        heardNs = environment.nowNs();
        boolean skips = receiver.offeredNumber() > lastEnd;
        onNumber(receiver.offeredNumber());
        Lines.this.heardNs = heardNs;
        if (lastEnd == receiver.next() + receiver.missing()) {
          frontNs = heardNs;
          clock.onPacket(heardNs, skips);
        }
        // A slower line's copy says nothing of the present.
        if (receiver.missing() == 0
            && !receiver.isHeld()
            && (receiver.next() != wanted || lastNumber == wanted)) {
          onLatestPacket(receiver.next() != wanted, numberer.timeNs() != formerNs);
        }
      }
    }

    private void onNumber(long number) {
      long end = number + receiver.offeredCount();
      confirmed = number == lastEnd ? end : Math.min(end, lastEnd);
      lastEnd = end;
      beginning = receiver.beginnings();
      lastNumber = number;
      boolean refutes = number < highestNumber && heardNs - highestAtNs > DISORDER_NS;
      if (refutes && highestNumber > receiver.next()) {
        receiver.retract(highestNumber);
        receiver.onPublished(number);
      }
      if (refutes || number >= highestNumber) {
        highestNumber = number;
        highestAtNs = heardNs;
      }
    }

    private boolean wasAskedFor(DirectBuffer answer, int offset) {
      return numberOf(answer, offset) < receiver.next() + receiver.missing();
    }

    private static long numberOf(DirectBuffer packet, int offset) {
      return packet.getLong(offset + MoldPacket.NUMBER_AT, ByteOrder.BIG_ENDIAN);
    }

    private boolean mayBeCurrent(DirectBuffer buffer, int offset, int length) {
      if (!receiver.isOfThisSession(buffer, offset)) {
        return true;
      }
      if (order.startsAnew(receiver.session(), buffer, offset, length)
          && !outdated
          && order.number() < Math.max(receiver.next(), confirmed())
          && numberer.isNew(order.timeNs())) {
        restart();
        restartedNs = order.timeNs();
        restartedAt = order.number();
      }
      outdated = outdated && order.timeNs() < restartedNs;
      boolean overtaken =
          restartedNs != 0
              && order.number() == numberOf(buffer, offset)
              && order.number() > restartedAt
              && order.timeNs() < restartedNs;
      return !outdated && !overtaken;
    }

    private void onLatestPacket(boolean hadMessages, boolean movedTime) {
      if (hadMessages) {
        numberer.onLiveMessage();
      } else {
        clock.onIdle();
        numberer.onQuiet(clock.quietUntilNs(), receiver.next());
      }
      if (movedTime) {
        clock.onLiveMessage(numberer.timeNs());
      }
      if (receiver.hasEnded()) {
        numberer.onEndOfSession();
      }
      if (numberer.isInStep()) {
        clock.onUpToDate();
      }
    }
  }
}
