package dev.twinlane.feed.own;

import dev.twinlane.adapter.FeedDecoder;
import dev.twinlane.feed.FeedControl;
import dev.twinlane.feed.TickRecorder;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Site;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One site's connection to a source, made anew whenever it fails. It dials first and starts its
 * decoder second, so a site can show that it reaches the source without logging on.
 */
final class Hookup implements ByteStream.Handler {
  private static final long POLL_NS = 1_000_000;
  private static final long DIAL_LIMIT_NS = 3_000_000_000L;
  private static final long FIRST_RETRY_NS = 25_000_000;

  /** Vendors lock a user out who logs on too often. */
  private static final long LONGEST_RETRY_NS = 5_000_000_000L;

  /** A connection that has lasted so long was no failure of its address. */
  private static final long LASTING_NS = 3_000_000_000L;

  private enum Stage {
    DOWN,
    DIALLING,
    DIALLED,
    STARTED
  }

  private final Environment environment;
  private final String feed;
  private final OwnFeedSettings settings;
  private final OwnFeedSettings.Access access;
  private final Supplier<FeedDecoder> decoders;
  private final Tickers tickers;
  private final TickRecorder recorder;
  private final List<Line> lines = new ArrayList<>();
  private Stage stage = Stage.DOWN;
  private long sinceNs;
  private @Nullable ByteStream stream;
  private @Nullable Decoding decoding;
  private boolean mayStart;
  private boolean wasHeard;
  private int failures;
  private int turn;
  private long retryAtNs;
  private long pollAtNs;
  private long openAtNs;
  private long earlierTicks;
  private String problem = "";

  Hookup(
      Environment environment,
      String feed,
      OwnFeedSettings settings,
      Site site,
      TickRecorder recorder) {
    this.environment = environment;
    this.feed = feed;
    this.settings = settings;
    this.recorder = recorder;
    access = settings.at(site);
    decoders = settings.loadDecoders();
    tickers = new Tickers(settings.tickers());
    access.lines().forEach(place -> lines.add(new Line(place)));
  }

  /** Returns whether its decoder runs, or could start at once. */
  boolean isDialled() {
    return stage.compareTo(Stage.DIALLED) >= 0;
  }

  boolean isLive(long nowNs) {
    return decoding != null && decoding.hasHeard() && nowNs - decoding.heardNs <= quietNs(settings);
  }

  static long quietNs(OwnFeedSettings settings) {
    return settings.heartbeatNs() + Math.max(settings.heartbeatNs() / 10, 100_000_000);
  }

  long ticks() {
    return earlierTicks + (decoding == null ? 0 : decoding.ticks);
  }

  long poll(boolean mayDial, boolean nowMayStart, long nowNs) {
    mayStart = nowMayStart;
    if (nowNs >= openAtNs) {
      openAtNs = nowNs + 1_000_000_000;
      lines.forEach(Line::open);
    }
    if (!mayDial || (stage == Stage.STARTED && !mayStart)) {
      hangUp();
    } else if (stage == Stage.DOWN && nowNs >= retryAtNs) {
      dial();
    } else if (stage == Stage.DIALLING && nowNs - sinceNs > DIAL_LIMIT_NS) {
      fail("it does not answer");
    }
    if (stage == Stage.DIALLED && mayStart) {
      start();
    }
    Decoding running = decoding;
    if (running != null && nowNs >= pollAtNs) {
      pollAtNs = nowNs + POLL_NS;
      tend(running, nowNs);
    }
    return decoding == null ? Long.MAX_VALUE : pollAtNs;
  }

  private void tend(Decoding running, long nowNs) {
    try {
      recorder.beginBatch();
      running.poll(nowNs);
    } catch (Exception | Error e) {
      onThrown(e);
      return;
    }
    long limitNs = Math.max(running.hasHeard() ? 0 : DIAL_LIMIT_NS, quietNs(settings) * 2);
    if (nowNs - Math.max(sinceNs, running.heardNs) > limitNs) {
      fail("it has said nothing for " + limitNs / 1_000_000 + " ms");
      if (!lines.isEmpty()) {
        // Nothing logs on, and datagrams may come at any moment.
        failures = 0;
        start();
      }
    } else if (running.hasHeard() && !wasHeard) {
      wasHeard = true;
      problem = "";
    }
  }

  private void dial() {
    enter(access.servers().isEmpty() ? Stage.DIALLED : Stage.DIALLING);
    if (stage == Stage.DIALLING) {
      stream = environment.openStream(target(), this);
    }
  }

  private ByteStream.Target target() {
    int servers = access.servers().size();
    OwnFeedSettings.Server server = access.servers().get(turn % servers);
    return new ByteStream.Target(
        server.host(), server.port(), settings.tls(), settings.trustedPem(), "", turn / servers);
  }

  private void enter(Stage next) {
    stage = next;
    sinceNs = environment.nowNs();
  }

  private void start() {
    enter(Stage.STARTED);
    wasHeard = false;
    try {
      if (settings.oneConnection()) {
        // The other site has had the ticks until now.
        recorder.onLoss();
      }
      recorder.beginBatch();
      if (settings.oneConnection() || earlierTicks == 0) {
        recorder.onTakeover();
      }
      decoding = new Decoding(decoders.get(), tickers, recorder, this::send);
      decoding.start(sinceNs);
    } catch (Exception | Error e) {
      onThrown(e);
    }
  }

  private void send(byte[] bytes) {
    if (stream == null) {
      throw new IllegalStateException("only a feed with servers can send");
    }
    stream.write(new UnsafeBuffer(bytes), 0, bytes.length);
  }

  @Override
  public void onOpen(ByteStream opened) {
    enter(Stage.DIALLED);
    if (mayStart) {
      start();
    }
  }

  /** A source that speaks first has taken the connection for a session, so that is given back. */
  @Override
  public void onBytes(ByteStream from, DirectBuffer buffer, int offset, int length) {
    if (decoding == null) {
      fail("");
    } else {
      read(decoding, null, buffer, offset, length);
    }
  }

  private void read(
      Decoding running, @Nullable Line line, DirectBuffer buffer, int offset, int length) {
    try {
      recorder.beginBatch();
      if (line != null) {
        running.onDatagram(lines.indexOf(line), buffer, offset, length, environment.nowNs());
      } else {
        running.onBytes(buffer, offset, length, environment.nowNs());
      }
    } catch (Exception | Error e) {
      onThrown(e);
    }
  }

  @Override
  public void onClose(ByteStream closed, String reason) {
    fail(reason);
  }

  private void onThrown(Throwable thrown) {
    fail("its decoder failed: " + thrown);
  }

  private void fail(String why) {
    long nowNs = environment.nowNs();
    boolean lasted = wasHeard && stage == Stage.STARTED && nowNs - sinceNs > LASTING_NS;
    failures = lasted ? 0 : Math.min(failures + 1, Integer.SIZE);
    retryAtNs = nowNs + Math.min(LONGEST_RETRY_NS, FIRST_RETRY_NS << failures);
    if (problem.isEmpty() && !why.isEmpty() && recorder.isMarketOpen()) {
      environment.alarm("the feed " + feed + " is not connected: " + why);
    }
    problem = why.isEmpty() ? problem : why;
    turn = lasted ? turn : Math.max(0, turn + 1);
    hangUp();
  }

  /** Closes the decoder of a handler that has failed, and touches nothing else. */
  void abandon() {
    if (decoding != null) {
      decoding.close();
    }
  }

  private void hangUp() {
    Decoding ended = decoding;
    if (ended != null) {
      earlierTicks += ended.ticks;
      decoding = null;
      if (ended.hasHeard()) {
        recorder.onLoss();
      }
      try {
        ended.close();
      } catch (Exception | Error e) {
        environment.alarm("the decoder of the feed " + feed + " failed to close: " + e);
      }
    }
    if (stream != null) {
      stream.close();
      stream = null;
    }
    stage = Stage.DOWN;
  }

  /** {@code wanted} says whether this site should be connected. */
  List<FeedControl.Line> status(boolean wanted, long nowNs) {
    if (!wanted) {
      return List.of();
    } else if (!lines.isEmpty()) {
      return lines.stream().map(line -> line.status(nowNs)).toList();
    }
    String address = access.servers().isEmpty() ? settings.kind() : target().toString();
    return List.of(new FeedControl.Line(address, isLive(nowNs), ticks(), openProblem()));
  }

  /** A source may be away while the market is closed. */
  private String openProblem() {
    return recorder.isMarketOpen() ? problem : "";
  }

  private final class Line implements Datagrams.Handler {
    private final Datagrams.Place place;
    private boolean open;
    private String failure = "";
    private long packets;
    private long heardNs;

    Line(Datagrams.Place place) {
      this.place = place;
    }

    void open() {
      try {
        if (!open) {
          environment.openDatagrams(place, access.networkInterface(), this);
          open = true;
          failure = "";
        }
      } catch (IOException e) {
        failure = String.valueOf(e.getMessage());
      }
    }

    @Override
    public void onDatagram(DirectBuffer buffer, int offset, int length) {
      packets++;
      heardNs = environment.nowNs();
      if (decoding != null) {
        read(decoding, this, buffer, offset, length);
      }
    }

    FeedControl.Line status(long nowNs) {
      boolean heard = packets > 0 && nowNs - heardNs <= 2 * quietNs(settings);
      return new FeedControl.Line(place.toString(), heard, packets, open ? openProblem() : failure);
    }
  }
}
