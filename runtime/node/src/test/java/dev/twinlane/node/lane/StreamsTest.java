package dev.twinlane.node.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.TickKind;
import dev.twinlane.io.Link;
import dev.twinlane.io.Site;
import dev.twinlane.node.lane.stream.WorkerStreams;
import dev.twinlane.node.link.Streaming;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

class StreamsTest {
  private static final int SYMBOLS = 20;
  private static final int WORKERS = 150;

  @Property(seed = "1", tries = 20)
  void everyWorkerGetsExactlyItsTicksHoweverItsCreditComes(@ForAll long seed) {
    Lane lane = new Lane(seed, 600);
    for (int round = 0; round < 60; round++) {
      lane.commitTicks();
      lane.pump(lane.random.nextInt(2 * WORKERS));
      lane.workers.stream().filter(w -> lane.random.nextInt(4) == 0).forEach(Lane.Worker::credit);
    }
    for (int round = 0; round < 60; round++) {
      lane.workers.forEach(Lane.Worker::credit);
      lane.pump(WORKERS);
    }

    lane.workers.forEach(w -> assertThat(w.received).isNotEmpty().isEqualTo(w.expected));
  }

  @Example
  void workersThatAreLevelShareTheirReading() {
    Lane lane = new Lane(1, 1 << 20);
    lane.commitTicks();
    lane.pump(WORKERS);
    lane.log.batchesRead = 0;
    lane.commitTicks();
    lane.pump(WORKERS);

    assertThat(lane.log.batchesRead).as("one read for each 8").isEqualTo((WORKERS + 7) / 8);
    lane.workers.forEach(w -> assertThat(w.received).isEqualTo(w.expected));
  }

  @Example
  void emittersTakeTurnsAtTheRateAndNoneIsLeftOut() {
    Lane lane = new Lane(1, 1 << 20);
    for (int round = 0; round < 100; round++) {
      lane.commitTicks();
      lane.pump(1);
    }

    // Each round has saved up for three frames, and there are 75 emitters.
    assertThat(IntStream.range(0, WORKERS / 2).map(i -> lane.workers.get(2 * i).frames))
        .containsOnly(4);
  }

  @Example
  void standbyGetsAFrameForEachClockEntryAndItsGrantAtOnce() {
    Lane lane = new Lane(1, 1 << 20);
    lane.workers.subList(2, WORKERS).forEach(lane.streams::onClose);
    Lane.Worker standby = lane.workers.get(1);
    lane.commitTicks();
    lane.pump(2);
    standby.frames = 0;
    for (int round = 1; round <= 100; round++) {
      lane.commitTicks();
      if (round % 5 == 0) {
        lane.log.commit(new Entry.Clock(round, lane.sequence, 0));
      }
      lane.pump(1);
    }
    assertThat(standby.frames).isEqualTo(20);
    assertThat(standby.received).isEqualTo(standby.expected);

    lane.log.commit(new Entry.Grant(1, Site.NORTH, 1));
    lane.streams.pump(lane.log.state, lane.nowNs + 100_000);
    assertThat(standby.frames).isEqualTo(21);
  }

  @Example
  void aLogNodeThatIsBehindAReplicaStillSendsTheSymbolsThatItHasGained() {
    Lane lane = new Lane(1, 1 << 20);
    long from = lane.log.commit(SoloLog.deploy(WORKERS, new int[] {1})) + 1;
    // After a reboot, a replica's snapshot lies past a change that the log node has yet to apply.
    Lane.Worker worker = lane.new Worker(new int[] {1, 2}, 1 << 20);
    lane.workers.add(worker);
    worker.say(new Streaming.Subscribe(1, from, from + 1, new int[] {WORKERS}, 1 << 20));
    lane.log.commit(new Entry.Checkpoint());
    lane.pump(2 * WORKERS);
    Deployment wider = SoloLog.deploy(WORKERS, new int[] {1, 2}).deployment();
    lane.log.commit(new Entry.Change(Entry.Change.Action.REVISE, wider, 1, "kim"));
    for (int round = 0; round < 10; round++) {
      lane.commitTicks();
    }
    lane.pump(2 * WORKERS);

    assertThat(worker.received).isNotEmpty().isEqualTo(worker.expected);
  }

  private static final class Lane {
    final SoloLog log = new SoloLog();
    final WorkerStreams streams = new WorkerStreams(Site.NORTH, log, log, 10_000);
    final List<Worker> workers = new ArrayList<>();
    final Random random;
    private long nowNs;
    private long sequence;

    Lane(long seed, int windowBytes) {
      random = new Random(seed);
      for (int strategy = 0; strategy < WORKERS; strategy++) {
        int[] symbols = random.ints(3, 0, SYMBOLS).distinct().sorted().toArray();
        long from = log.commit(SoloLog.deploy(strategy, symbols)) + 1;
        if (strategy % 2 == 0) {
          log.commit(new Entry.Grant(strategy, Site.NORTH, 1));
        }
        Worker worker = new Worker(symbols, windowBytes);
        workers.add(worker);
        worker.say(new Streaming.Subscribe(1, from, from - 1, new int[] {strategy}, windowBytes));
      }
    }

    /** Each tick's price is its number in the feed. */
    void commitTicks() {
      MutableDirectBuffer out = log.appender.buffer();
      int run = log.appender.body();
      int count = 1 + random.nextInt(40);
      Ticks.putHeader(out, run, 1, sequence, count);
      for (int i = 0; i < count; i++) {
        int symbol = random.nextInt(SYMBOLS + 5);
        long word = Ticks.firstWord(TickKind.TRADE, symbol, sequence++);
        out.putLong(Ticks.at(run, i), word);
        out.putLong(Ticks.at(run, i) + Long.BYTES, Ticks.secondWord(1, 0, i));
        List<Long> tick = List.of(log.lastPosition() + 1 + i, word);
        workers.stream().filter(w -> w.wants(symbol)).forEach(w -> w.expected.add(tick));
      }
      log.appender.finish(Ticks.at(0, count), count);
      log.commit();
    }

    void pump(int times) {
      for (int i = 0; i < times; i++) {
        nowNs += 1_000_000;
        streams.pump(log.state, nowNs);
      }
    }

    final class Worker implements Link {
      final List<List<Long>> expected = new ArrayList<>();
      final List<List<Long>> received = new ArrayList<>();
      private final int[] symbols;
      private final int windowBytes;
      private int uncreditedBytes;
      private int frames;

      Worker(int[] symbols, int windowBytes) {
        this.symbols = symbols;
        this.windowBytes = windowBytes;
      }

      boolean wants(int symbol) {
        return IntStream.of(symbols).anyMatch(own -> own == symbol);
      }

      void say(Streaming message) {
        byte[] frame = Streaming.CODEC.toBytes(message);
        streams.onFrame(this, new UnsafeBuffer(frame), 0, frame.length);
      }

      void credit() {
        say(new Streaming.Credit(uncreditedBytes));
        uncreditedBytes = 0;
      }

      @Override
      public void send(DirectBuffer chunk, int offset, int length) {
        frames++;
        assertThat(uncreditedBytes).isLessThan(windowBytes);
        uncreditedBytes += length - Streaming.CHUNK_HEADER_BYTES;
        for (int at = Streaming.CHUNK_HEADER_BYTES; at < length; at += Records.length(chunk, at)) {
          boolean ticks = Records.tag(chunk, at) == Ticks.TAG;
          for (int i = 0; ticks && i < Ticks.count(Records.bodyLength(chunk, at)); i++) {
            int tick = Ticks.at(Records.body(at), i);
            long position =
                Records.position(chunk, at) + Ticks.index(chunk.getLong(tick + Long.BYTES));
            received.add(List.of(position, chunk.getLong(tick)));
          }
        }
      }

      @Override
      public String peer() {
        return "north.worker1";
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
}
