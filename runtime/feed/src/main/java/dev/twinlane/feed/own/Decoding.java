package dev.twinlane.feed.own;

import dev.twinlane.adapter.FeedDecoder;
import dev.twinlane.adapter.FeedOutput;
import dev.twinlane.api.TickKind;
import dev.twinlane.feed.TickPort;
import dev.twinlane.wire.Ticks;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Runs one connection's {@link FeedDecoder}. It gathers the pieces of a stream, puts numbered
 * datagrams in order, and tells the port of losses. Whatever the decoder throws, it throws.
 */
final class Decoding implements FeedOutput {
  static final int MOST_MESSAGE_BYTES = 1 << 20;

  /** How long an early datagram waits for those before it, which the other line may bring. */
  static final long REORDER_NS = 10_000_000;

  private static final int MOST_EARLY = 4096;

  /** If only old numbers come for so long, the source has begun to count anew. */
  private static final long REPEATS_NS = 1_000_000_000;

  private static final long NONE = Long.MIN_VALUE;

  private static final int AGAIN = -1;

  private record Early(byte[] datagram, long sinceNs) {}

  private final FeedDecoder decoder;
  private final Tickers tickers;
  private final TickPort port;
  private final Consumer<byte[]> source;
  private final ByteBuffer bytes = ByteBuffer.allocate(MOST_MESSAGE_BYTES);

  /** By the first number in each that was early. */
  private final TreeMap<Long, Early> early = new TreeMap<>();

  private final Int2ObjectHashMap<Recount> recounts = new Int2ObjectHashMap<>();

  /** The line whose bytes are being decoded for the first time, or else {@link #AGAIN}. */
  private int line;

  private long expected = NONE;
  private boolean inDatagram;
  private long earlyNumber = NONE;
  private long repeatingSinceNs = NONE;
  private long nowNs;

  /** When the source last told anything new, on this machine's clock. */
  long heardNs = NONE;

  long ticks;

  /** {@code source} takes what the decoder sends. */
  Decoding(FeedDecoder decoder, Tickers tickers, TickPort port, Consumer<byte[]> source) {
    this.decoder = decoder;
    this.tickers = tickers;
    this.port = port;
    this.source = source;
  }

  boolean hasHeard() {
    return heardNs != NONE;
  }

  void start(long atNs) {
    nowNs = atNs;
    decoder.onConnect(this);
  }

  void onBytes(DirectBuffer buffer, int offset, int length, long atNs) {
    nowNs = atNs;
    line = 0;
    for (int taken = 0; taken < length; ) {
      int piece = Math.min(length - taken, bytes.remaining());
      if (piece == 0) {
        throw new IllegalStateException(
            "it has read no message in " + MOST_MESSAGE_BYTES + " bytes");
      }
      buffer.getBytes(offset + taken, bytes, piece);
      taken += piece;
      decodeAll();
      bytes.compact();
    }
  }

  void onDatagram(int fromLine, DirectBuffer buffer, int offset, int length, long atNs) {
    line = fromLine;
    nowNs = atNs;
    buffer.getBytes(offset, bytes.clear(), length);
    decodeDatagram(atNs);
    decodeEarly();
  }

  private void decodeDatagram(long sinceNs) {
    int length = bytes.position();
    earlyNumber = NONE;
    inDatagram = true;
    decodeAll();
    inDatagram = false;
    Early rival = earlyNumber == NONE ? null : early.get(earlyNumber);
    // A heartbeat bears the number of the message after it, and is the shorter of the two.
    if (earlyNumber != NONE && (rival == null || rival.datagram.length < length)) {
      Early held =
          new Early(Arrays.copyOf(bytes.array(), length), rival == null ? sinceNs : rival.sinceNs);
      early.put(earlyNumber, held);
    }
  }

  private void decodeAll() {
    int end = bytes.flip().limit();
    for (int before = -1; bytes.position() > before && bytes.hasRemaining(); bytes.limit(end)) {
      before = bytes.position();
      decoder.decode(bytes, this);
    }
  }

  private void decodeEarly() {
    while (!early.isEmpty()) {
      Map.Entry<Long, Early> first = early.firstEntry();
      if (first.getKey() > expected) {
        if (nowNs - first.getValue().sinceNs < REORDER_NS && early.size() < MOST_EARLY) {
          return;
        }
        loseUntil(first.getKey());
      }
      early.remove(first.getKey());
      line = AGAIN;
      bytes.clear().put(first.getValue().datagram);
      decodeDatagram(first.getValue().sinceNs);
    }
  }

  void poll(long atNs) {
    nowNs = atNs;
    decodeEarly();
    line = 0;
    decoder.poll(this);
  }

  void close() {
    decoder.close();
  }

  @Override
  public boolean message(long number) {
    boolean due = isNext(number);
    if (due) {
      expected++;
      heardNs = nowNs;
    }
    return due;
  }

  @Override
  public void heartbeat(long timeNs, long nextNumber) {
    if (isNext(nextNumber)) {
      heartbeat(timeNs);
    }
  }

  private boolean isNext(long number) {
    if (line != AGAIN
        && recounts
            .computeIfAbsent(line, any -> new Recount())
            .reaches(number, expected - 1, nowNs)) {
      recounts.clear();
      loseUntil(expected);
    }
    if (expected == NONE) {
      expected = number;
    } else if (number < expected) {
      repeatingSinceNs = repeatingSinceNs == NONE ? nowNs : repeatingSinceNs;
      if (nowNs - repeatingSinceNs > REPEATS_NS) {
        throw new IllegalStateException(
            "the source's numbers have gone back from " + expected + " to " + number);
      }
      return false;
    } else if (number > expected && inDatagram) {
      earlyNumber = earlyNumber == NONE ? number : earlyNumber;
      return false;
    } else if (number > expected) {
      loseUntil(number);
    }
    repeatingSinceNs = NONE;
    return true;
  }

  private void loseUntil(long number) {
    expected = number;
    port.onLoss();
    decoder.onGap(this);
  }

  @Override
  public void heartbeat(long timeNs) {
    heardNs = nowNs;
    port.onHeard(timeNs);
  }

  @Override
  public void bid(long timeNs, int symbol, long price, long size) {
    add(timeNs, TickKind.BID, symbol, price, size);
  }

  @Override
  public void ask(long timeNs, int symbol, long price, long size) {
    add(timeNs, TickKind.ASK, symbol, price, size);
  }

  @Override
  public void trade(long timeNs, int symbol, long price, long size) {
    add(timeNs, TickKind.TRADE, symbol, price, size);
  }

  /** Sources show a missing side as a price of 0, so a quote that no tick can hold is empty. */
  private void add(long timeNs, TickKind kind, int symbol, long price, long size) {
    if (size < 0) {
      throw new IllegalArgumentException("a tick has the size " + size);
    }
    tickers.requireKnown(symbol);
    long stored = symbol == UNLISTED || size == 0 ? 0 : tickers.stored(symbol, price);
    if (symbol == UNLISTED || (stored == 0 && kind == TickKind.TRADE)) {
      heartbeat(timeNs);
    } else {
      heardNs = nowNs;
      ticks++;
      port.add(timeNs, kind, symbol, stored, stored == 0 ? 0 : Math.min(size, Ticks.MAX_SIZE));
    }
  }

  @Override
  public void gap() {
    port.onLoss();
  }

  @Override
  public int symbol(CharSequence ticker) {
    return tickers.symbol(ticker);
  }

  @Override
  public long price(int symbol, CharSequence decimal) {
    return tickers.price(symbol, decimal);
  }

  @Override
  public long price(int symbol, long digits, int decimals) {
    return tickers.price(symbol, digits, decimals);
  }

  @Override
  public void send(byte[] message) {
    source.accept(message);
  }

  @Override
  public long nowNs() {
    return port.presentNs();
  }
}
