package dev.twinlane.node.lane.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.MalformedException;
import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.log.Batch;
import dev.twinlane.log.store.BatchView;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.Ticks;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;

class RecordPackingTest {
  private static final int SYMBOLS = 50;

  private static final Symbols WANTED =
      Symbols.of(IntStream.range(0, SYMBOLS).filter(symbol -> symbol % 5 != 2).toArray());

  private final SplittableRandom random = new SplittableRandom(1);
  private final RecentFeed leaderFeed = new RecentFeed(Settings.DEFAULTS);
  private final RecentFeed followerFeed = new RecentFeed(Settings.DEFAULTS);

  private final RecordPacking leader = packing(leaderFeed);
  private final RecordPacking follower = packing(followerFeed);
  private final VarintWriter packed = new VarintWriter();
  private final VarintWriter unpacked = new VarintWriter();
  private long sequence = 1L << 40;
  private long timeNs = 5_000_000_000_000L;

  @Test
  void anyTicksComeBackExactlyInBothForms() {
    for (int i = 0; i < 2_000; i++) {
      Batch batch = batch(1 + random.nextInt(i % 50 == 0 ? Ticks.MAX_COUNT : 40), true, i % 2 == 0);

      for (boolean refer : new boolean[] {false, true}) {
        assertThat(leader.pack(batch, refer, packed.clear())).isTrue();
        assertThat(unpack(batch)).isTrue();
        assertThat(bytes(unpacked.buffer(), 0, unpacked.length())).isEqualTo(payload(batch));
      }
    }
  }

  @Test
  void namedTicksTakeNoBytesAndPackedOnesUnderHalfTheirSize() {
    Batch batch = batch(400, true, false);

    leader.pack(batch, true, packed.clear());
    assertThat(packed.length()).isLessThan(50);
    leader.pack(batch, false, packed.clear());
    assertThat(packed.length()).isLessThan(batch.length() / 2);
  }

  @Test
  void siteWhoseFeedIsLateSaysSoAndCanStillUnpack() {
    Batch batch = batch(100, false, false);

    leader.pack(batch, true, packed.clear());
    assertThat(unpack(batch)).isFalse();
    leader.pack(batch, false, packed.clear());
    assertThat(unpack(batch)).isTrue();
    assertThat(follower.inputInTime()).isFalse();
  }

  @Test
  void toolsReadTheWitnesssForm() {
    Batch batch = batch(100, false, false);
    leader.pack(batch, false, packed.clear().putInt(0));
    BatchView stored = view(packed.buffer(), packed.length(), true);

    assertThat(payload(new WitnessBatches().unpacked(stored))).isEqualTo(payload(batch));
  }

  @Test
  void damagedBytesAreRefusedOrGiveSomePayload() {
    int refused = 0;
    for (int i = 0; i < 5_000; i++) {
      Batch batch = batch(1 + random.nextInt(40), true, i % 2 == 0);
      leader.pack(batch, random.nextBoolean(), packed.clear());
      packed.buffer().putByte(random.nextInt(packed.length()), (byte) random.nextInt());
      try {
        unpack(batch);
      } catch (MalformedException e) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(100);
  }

  private static RecordPacking packing(RecentFeed feed) {
    LaneShare share = new LaneShare(feed, 0, () -> {}, 0);
    share.want(WANTED);
    share.onCommitted(0, 0, true, 1);
    return new SitePacking(share);
  }

  private boolean unpack(Batch batch) {
    VarintReader in = new VarintReader().wrap(packed.buffer(), 0, packed.length());
    return follower.unpack(in, batch.firstPosition(), unpacked.clear());
  }

  /** Logs the next ticks of the feed as a leader does, and a clock entry behind them. */
  private Batch batch(int count, boolean reachesFollower, boolean extreme) {
    ExpandableArrayBuffer run = new ExpandableArrayBuffer();
    Ticks.putHeader(run, 0, timeNs, sequence, count);
    for (int i = 0; i < count; i++) {
      long price = extreme ? edge(Ticks.MAX_PRICE) : 100L * random.nextInt(2_000, 20_000);
      long size = extreme ? edge(Ticks.MAX_SIZE) : 10L * random.nextInt(1, 50);
      int offsetNs = extreme ? (int) edge(Ticks.MAX_SPAN_NS) : 200 * i + random.nextInt(100);
      int symbol = i == 0 ? 0 : random.nextInt(extreme ? 3 : SYMBOLS);
      run.putLong(Ticks.at(0, i), Ticks.firstWord(random.nextInt(3), symbol, price));
      run.putLong(Ticks.at(0, i) + Long.BYTES, Ticks.secondWord(size, offsetNs, i));
    }

    if (reachesFollower) {
      // Its source cuts the feed elsewhere.
      int cut = random.nextInt(count);
      addPart(run, 0, cut);
      addPart(run, cut, count);
    }

    ExpandableArrayBuffer out = new ExpandableArrayBuffer();
    Ticks.putHeader(out, Records.body(0), timeNs, sequence, count);
    int kept = TickFilter.pick(WANTED, run, 0, count, sequence, out, Records.body(0), 0);
    int clock = Records.putHeader(out, 0, 7, Ticks.at(0, kept));
    int clockLength = Entry.CODEC.encode(new Entry.Clock(timeNs, 1, 2), out, Records.body(clock));
    sequence += count;
    timeNs += 1_000_000_000;
    return view(out, Records.putHeader(out, clock, 7 + kept, clockLength), false);
  }

  /** Gives the follower the lane's ticks among some of a run, with a base time of their own. */
  private void addPart(DirectBuffer run, int from, int to) {
    if (from == to) {
      return;
    }
    IntToLongFunction second = i -> run.getLong(Ticks.at(0, i) + Long.BYTES);
    int laterNs =
        IntStream.range(from, to)
            .map(i -> Ticks.timeOffsetNs(second.applyAsLong(i)))
            .min()
            .orElseThrow();
    ExpandableArrayBuffer part = new ExpandableArrayBuffer();
    Ticks.putHeader(part, 0, timeNs + laterNs, sequence + from, to - from);
    for (int i = from; i < to; i++) {
      long word = second.applyAsLong(i);
      part.putLong(Ticks.at(0, i - from), run.getLong(Ticks.at(0, i)));
      part.putLong(
          Ticks.at(0, i - from) + Long.BYTES,
          Ticks.secondWord(Ticks.size(word), Ticks.timeOffsetNs(word) - laterNs, i - from));
    }
    int kept = WANTED.filter(part, 0, to - from, part, 0);
    followerFeed.ring.add(sequence + from, sequence + to, part, 0, Ticks.at(0, kept));
  }

  private static BatchView view(DirectBuffer payload, int length, boolean isPacked) {
    return new BatchView()
        .wrap(new byte[Batch.HEADER_BYTES + length], 0)
        .place(7, 1, 1, 1)
        .seal(0, 0, isPacked, payload, 0, length);
  }

  private long edge(long most) {
    return random.nextBoolean() ? random.nextLong(most) : random.nextBoolean() ? 0 : most;
  }

  private static byte[] payload(Batch batch) {
    return bytes(batch.buffer(), batch.offset(), batch.length());
  }

  private static byte[] bytes(DirectBuffer buffer, int offset, int length) {
    byte[] bytes = new byte[length];
    buffer.getBytes(offset, bytes);
    return bytes;
  }
}
