package dev.twinlane.node.lane.feed;

import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.Ticks;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Has the packing of ticks compiled at a start: its first use at full rate may be a failover. */
final class PackingWarmup {
  private static final int ROUNDS = 6_000;
  private static final int MOST_TICKS = 200;
  private static final int RING_BYTES = 64 << 10;

  static {
    run();
  }

  private PackingWarmup() {}

  /** Makes sure that it has been run, once in this process. */
  static void ensure() {}

  private static void run() {
    RecentFeed feed = new RecentFeed(RING_BYTES, RING_BYTES);
    Symbols wanted = Symbols.of(0, 1);
    LaneShare share = new LaneShare(feed, 0, () -> {}, 0);
    share.want(wanted);
    share.settledFrom = 0;
    RecordPacking packing = new SitePacking(share);
    MutableDirectBuffer heard =
        new UnsafeBuffer(ByteBuffer.allocateDirect(Ticks.at(0, MOST_TICKS)));
    SplittableRandom random = new SplittableRandom(1);
    ExpandableArrayBuffer batch = new ExpandableArrayBuffer();
    VarintWriter packed = new VarintWriter();
    VarintWriter unpacked = new VarintWriter();
    int run = Records.body(0);
    PriceMoves moves = new PriceMoves();
    long sequence = 1;
    for (int round = 0; round < ROUNDS; round++) {
      int count = 1 + random.nextInt(round % 7 == 0 ? MOST_TICKS : MOST_TICKS / 8);
      Ticks.putHeader(heard, 0, round, sequence, count);
      for (int i = 0; i < count; i++) {
        long first = Ticks.firstWord(i % 3, random.nextInt(3), 100L * random.nextInt(1 << 14));
        heard.putLong(Ticks.at(0, i), first);
        heard.putLong(Ticks.at(0, i) + Long.BYTES, Ticks.secondWord(random.nextInt(9), i, i));
      }
      moves.toMoves(heard, count);
      moves.toPrices(heard, count);
      Ticks.checkFeedRun(heard, 0, Ticks.at(0, count));
      feed.ring.add(sequence, sequence + count, heard, 0, Ticks.at(0, count));
      Ticks.putHeader(batch, run, round, sequence, count);
      int kept = TickFilter.pick(wanted, heard, 0, count, sequence, batch, run, 0);
      sequence += count;
      int length = Records.putHeader(batch, 0, 1, Ticks.at(0, kept));
      packing.pack(new UnsafeBuffer(batch), 0, length, 1, round % 2 == 0, packed.clear());
      VarintReader in = new VarintReader().wrap(packed.buffer(), 0, packed.length());
      packing.unpack(in, 1, unpacked.clear());
    }
  }
}
