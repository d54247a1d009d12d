package dev.twinlane.feed.own;

import dev.twinlane.adapter.FeedAdapter;
import dev.twinlane.api.TickKind;
import dev.twinlane.feed.TickPort;
import dev.twinlane.wire.Instrument;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Runs a {@link FeedAdapter}'s decoder in a unit test, as a feed handler would, with no cluster and
 * no socket. Whatever the decoder throws reaches the test.
 */
public final class FeedTrial {
  private static final long POLL_NS = 1_000_000;

  private final Tickers tickers;
  private final Decoding decoding;
  private final List<String> heard = new ArrayList<>();
  private final ByteArrayOutputStream sent = new ByteArrayOutputStream();
  private long nowNs = Instant.parse("2027-01-04T14:30:00Z").getEpochSecond() * 1_000_000_000;
  private long toldNs;

  /** Connects a new decoder. Its symbols are shares, with prices of 4 decimals. */
  public FeedTrial(FeedAdapter adapter, Map<String, String> options, String... symbols) {
    tickers = new Tickers(Stream.of(symbols).map(Instrument::named).toList());
    decoding =
        new Decoding(
            adapter.decoder(options, List.of(symbols)), tickers, new Port(), sent::writeBytes);
    decoding.start(nowNs);
  }

  /** Plays bytes of a TCP stream one at a time, since a message may be cut anywhere. */
  public FeedTrial receive(byte[] bytes) {
    for (int i = 0; i < bytes.length; i++) {
      decoding.onBytes(new UnsafeBuffer(bytes), i, 1, nowNs);
    }
    return this;
  }

  public FeedTrial receiveDatagram(byte[] datagram) {
    decoding.onDatagram(0, new UnsafeBuffer(datagram), 0, datagram.length, nowNs);
    return this;
  }

  /** Lets time pass, and polls the decoder each millisecond. */
  public FeedTrial advance(Duration time) {
    for (long endNs = nowNs + time.toNanos(); nowNs < endNs; ) {
      nowNs = Math.min(endNs, nowNs + POLL_NS);
      decoding.poll(nowNs);
    }
    return this;
  }

  /**
   * Returns what strategies would have heard since the last call, such as {@code AAA bid 300 at
   * 99.95}, {@code AAA trade 100 at 100}, {@code AAA ask none} or {@code gap}.
   */
  public List<String> heard() {
    List<String> news = List.copyOf(heard);
    heard.clear();
    return news;
  }

  /** Returns what the decoder has sent since the last call. */
  public byte[] sent() {
    byte[] bytes = sent.toByteArray();
    sent.reset();
    return bytes;
  }

  /** Returns the time of the last tick or heartbeat. */
  public long lastTimeNs() {
    return toldNs;
  }

  /** Returns the time that {@link dev.twinlane.adapter.FeedOutput#nowNs} gives. */
  public long nowNs() {
    return nowNs;
  }

  private final class Port implements TickPort {
    @Override
    public long presentNs() {
      return nowNs;
    }

    @Override
    public void add(long timeNs, TickKind kind, int symbol, long price, long size) {
      onHeard(timeNs);
      String shown = tickers.pricing(symbol).decimal(price).stripTrailingZeros().toPlainString();
      heard.add(
          tickers.name(symbol)
              + " "
              + kind.name().toLowerCase(Locale.ROOT)
              + (size == 0 ? " none" : " " + size + " at " + shown));
    }

    @Override
    public void onHeard(long timeNs) {
      toldNs = timeNs;
    }

    @Override
    public void onLoss() {
      heard.add("gap");
    }
  }
}
