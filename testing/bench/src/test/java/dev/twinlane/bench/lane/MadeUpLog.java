package dev.twinlane.bench.lane;

import dev.twinlane.api.Prices;
import dev.twinlane.api.TickKind;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Network;
import dev.twinlane.node.link.Streaming;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Stands for a log node and its venue: streams frames of ticks, and answers every intent. */
final class MadeUpLog implements Network {
  private static final int RUNS = 997;
  private static final int CLOCK_EVERY_NS = 5_000_000;
  private static final int CHECKPOINT_EVERY_NS = 500_000_000;
  private static final TickKind[] KINDS = TickKind.values();

  private final int frameNs;
  private final List<Stream> streams = new ArrayList<>();
  private final List<UnsafeBuffer> runs = new ArrayList<>();
  private final UnsafeBuffer chunk = new UnsafeBuffer(new byte[1 << 20]);
  private final UnsafeBuffer reports = new UnsafeBuffer(new byte[1 << 20]);
  private final Report report = new Report();

  /** For each waiting report, its strategy above its place in {@link #reports}. */
  private final long[] reportKeys = new long[reports.capacity() / Report.BYTES];

  private int reportCount;
  private int length;
  private long frames;
  private long position = 2;
  private long timeNs = 1_700_000_000_000_000_000L;

  MadeUpLog(int frameNs) {
    this.frameNs = frameNs;
  }

  /** Draws the ticks that the frames will repeat. */
  void prepare(Mix mix, BitSet wanted, Random random) {
    double[] sums = new double[mix.symbols];
    Arrays.setAll(sums, symbol -> Math.pow(symbol + 1, -mix.zipf));
    Arrays.parallelPrefix(sums, Double::sum);
    while (runs.size() < RUNS) {
      int count = 0;
      for (int offsetNs = 0; offsetNs < frameNs; offsetNs += mix.tickGapNs) {
        int symbol = -Arrays.binarySearch(sums, random.nextDouble() * sums[mix.symbols - 1]) - 1;
        if (wanted.get(symbol)) {
          long price = 50 * Prices.UNIT + (random.nextInt(4) == 0 ? Prices.CENT : 0);
          int at = count * Ticks.TICK_BYTES;
          chunk.putLong(at, Ticks.firstWord(KINDS[random.nextInt(KINDS.length)], symbol, price));
          chunk.putLong(at + Long.BYTES, Ticks.secondWord(100, offsetNs, count++));
        }
      }
      runs.add(new UnsafeBuffer(Arrays.copyOf(chunk.byteArray(), count * Ticks.TICK_BYTES)));
    }
  }

  void openStreams() {
    for (Stream stream : List.copyOf(streams)) {
      if (!stream.open) {
        stream.open = true;
        stream.handler.onOpen(stream);
      }
    }
  }

  /** Accepts an intent in the next frame, and fills three in four new orders. */
  void answer(Order order) {
    report.order.copyFrom(order);
    addReport(Report.Type.ACCEPTED, order.kind == Order.Kind.CANCEL ? 0 : order.quantity, 0);
    if (order.kind == Order.Kind.NEW && (order.id * 0x9e3779b97f4a7c15L) >>> 62 != 0) {
      addReport(Report.Type.FILL, 0, order.quantity);
    }
  }

  private void addReport(Report.Type type, long leaves, long filled) {
    report.type = type;
    report.timeNs = timeNs;
    report.leavesQuantity = leaves;
    report.fillQuantity = filled;
    report.fillPrice = report.order.price;
    int at = reportCount * Report.BYTES;
    reportKeys[reportCount++] = (long) report.order.strategy << Integer.SIZE | at;
    report.write(reports, at);
  }

  void sendFrame() {
    length = Streaming.CHUNK_HEADER_BYTES;
    if (frames++ == 0) {
      add(new Entry.Rules(Entry.Rules.LATEST, timeNs));
      add(new Entry.Session(0, timeNs, true));
    }
    // By strategy, so that the hashes do not depend on the order of turns.
    Arrays.sort(reportKeys, 0, reportCount);
    for (int i = 0; i < reportCount; i++) {
      chunk.putBytes(Records.body(length), reports, (int) reportKeys[i], Report.BYTES);
      add(Report.BYTES, 1);
    }
    reportCount = 0;
    UnsafeBuffer run = runs.get((int) (frames % RUNS));
    int count = run.capacity() / Ticks.TICK_BYTES;
    Ticks.putHeader(chunk, Records.body(length), timeNs, position, count);
    chunk.putBytes(Ticks.at(Records.body(length), 0), run, 0, run.capacity());
    add(Ticks.at(0, count), count);
    timeNs += frameNs;
    if (timeNs % CLOCK_EVERY_NS < frameNs) {
      add(new Entry.Clock(timeNs, 0, 0));
    }
    if (timeNs % CHECKPOINT_EVERY_NS < frameNs) {
      add(new Entry.Checkpoint());
    }
    chunk.putByte(0, (byte) Streaming.CHUNK_TAG);
    for (int i = 0; i < streams.size(); i++) {
      streams.get(i).carryChunk();
    }
  }

  private void add(Entry entry) {
    add(Entry.CODEC.encode(entry, chunk, Records.body(length)), 1);
  }

  private void add(int bodyLength, int positions) {
    length = Records.putHeader(chunk, length, position, bodyLength);
    position += positions;
  }

  @Override
  public void listen(String service, Predicate<String> allowed, LinkHandler handler) {}

  @Override
  public Link connect(String endpoint, String service, LinkHandler handler) {
    streams.add(new Stream(handler));
    return streams.get(streams.size() - 1);
  }

  private final class Stream implements Link {
    private final LinkHandler handler;
    private boolean open;
    private boolean hasReaders;
    private int number;

    Stream(LinkHandler handler) {
      this.handler = handler;
    }

    void carryChunk() {
      if (hasReaders) {
        chunk.putInt(1, number);
        handler.onFrame(this, chunk, 0, length);
      }
    }

    @Override
    public void send(DirectBuffer buffer, int offset, int length) {
      if (Streaming.CODEC.decode(buffer, offset, length) instanceof Streaming.Subscribe request) {
        number = request.number();
        hasReaders = request.strategies().length > 0;
      }
    }

    @Override
    public String peer() {
      return "log";
    }

    @Override
    public void flush() {}

    @Override
    public long backlogBytes() {
      return 0;
    }

    @Override
    public void close() {}
  }
}
