package dev.twinlane.node.lane.feed;

import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Ticks;
import java.util.SplittableRandom;
import org.agrona.ExpandableArrayBuffer;

/** Has the packing of ticks compiled at a start: its first use at full rate may be a failover. */
final class PackingWarmup {
  private static final int ROUNDS = 6_000;
  private static final int MOST_TICKS = 48;

  private PackingWarmup() {}

  static void run() {
    RecentFeed feed = new RecentFeed(Settings.DEFAULTS);
    RecordPacking packing = new RecordPacking(feed);
    SplittableRandom random = new SplittableRandom(1);
    ExpandableArrayBuffer batch = new ExpandableArrayBuffer();
    VarintWriter packed = new VarintWriter();
    VarintWriter unpacked = new VarintWriter();
    int run = Records.body(0);
    for (int round = 0; round < ROUNDS; round++) {
      int count = 1 + random.nextInt(MOST_TICKS);
      Ticks.putHeader(batch, run, round, (long) round * MOST_TICKS, count);
      for (int i = 0; i < count; i++) {
        long first = Ticks.firstWord(i % 3, random.nextInt(3), 100L * random.nextInt(1 << 14));
        batch.putLong(Ticks.at(run, i), first);
        batch.putLong(Ticks.at(run, i) + Long.BYTES, Ticks.secondWord(random.nextInt(9), i, i));
      }
      feed.add(batch, run, count);
      int length = Records.putHeader(batch, 0, 1, Ticks.at(0, count));
      packing.pack(batch, 0, length, 1, round % 4 == 0, packed.clear());
      VarintReader in = new VarintReader().wrap(packed.buffer(), 0, packed.length());
      packing.unpack(in, 1, unpacked.clear());
    }
  }
}
