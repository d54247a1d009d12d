package dev.twinlane.lab.shaper;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/** One direction of one relayed connection. Each read is delivered when it is due, in order. */
final class Pipe {
  /** Beyond this the sender feels back-pressure, as it would from a full TCP window. */
  static final long WINDOW_BYTES = 16 << 20;

  private static final int MAX_READS_HELD = 1 << 16;

  private final RelayThread relay;
  private final Leg leg;
  private final SocketChannel source;
  private final SocketChannel sink;
  private final ByteQueue bytes;
  private final Tap.@Nullable Line tapped;

  // For each read in flight: where it ends, when it is due, and when it was due at the earliest,
  // had it reached the socket just after the relay last looked.
  private final LongArrayQueue ends = new LongArrayQueue();
  private final LongArrayQueue dueTimes = new LongArrayQueue();
  private final LongArrayQueue idealTimes = new LongArrayQueue();

  private long lastDueNs;
  private long nextTurnNs;
  private long blockedAtNs;
  private long sendableEnd;
  private boolean sinkFull;
  private boolean sinkBroken;
  private boolean sourceEnded;
  private boolean finished;

  /** Makes a pipe that delivers nothing before {@code firstDueNs}. */
  Pipe(
      RelayThread relay,
      Leg leg,
      SocketChannel source,
      SocketChannel sink,
      long firstDueNs,
      Tap.@Nullable Line tapped) {
    this.tapped = tapped;
    this.relay = relay;
    this.leg = leg;
    this.source = source;
    this.sink = sink;
    this.bytes = new ByteQueue(relay.pool());
    this.lastDueNs = firstDueNs;
  }

  boolean wantsToRead(long nowNs) {
    return !sourceEnded
        && nowNs >= nextTurnNs
        && bytes.size() < WINDOW_BYTES
        && ends.size() < MAX_READS_HELD;
  }

  boolean wantsToWrite() {
    return sinkFull && !leg.trouble.silent();
  }

  boolean sourceEnded() {
    return sourceEnded;
  }

  boolean finished() {
    return finished;
  }

  void onReadable() {
    Bottleneck bottleneck = leg.bottleneck;
    int count;
    try {
      count =
          bytes.fill(source, bottleneck == null ? ByteQueue.CHUNK_BYTES : bottleneck.turnBytes());
    } catch (IOException reset) {
      count = -1;
    }
    if (count > 0 && tapped != null) {
      tapped.record(bytes.lastRead(count), relay.drainedAtNs());
    }
    if (count < 0) {
      endSource();
    } else if (sinkBroken) {
      bytes.clear();
    } else if (count > 0) {
      // The clock is read after the socket, so no byte is stamped earlier than it was sent.
      long nowNs = System.nanoTime();
      long sentNs = bottleneck == null ? nowNs : bottleneck.occupy(nowNs, count);
      nextTurnNs = sentNs - Bottleneck.TURN_NS;
      schedule(sentNs);
      leg.carriedBytes.add(count);
      ends.addLong(bytes.added());
      dueTimes.addLong(lastDueNs);
      idealTimes.addLong(lastDueNs - (nowNs - relay.blindSinceNs()));
    }
  }

  void onWritable() {
    sinkFull = false;
    blockedAtNs = System.nanoTime();
  }

  /** Sends the end of the stream after all that is in flight. */
  void endSource() {
    sourceEnded = true;
    schedule(System.nanoTime());
  }

  /** Discards all that is in flight or yet to come. */
  void breakSink() {
    sinkBroken = true;
    sinkFull = false;
    bytes.clear();
    ends.clear();
    dueTimes.clear();
    idealTimes.clear();
  }

  /** Delivers what is due, and returns when there is more to do. */
  long deliver(long nowNs) {
    Trouble trouble = leg.trouble;
    long nextNs = nextTurnNs > nowNs ? nextTurnNs : Long.MAX_VALUE;
    if (trouble.silent() || sinkFull || finished) {
      blockedAtNs = Long.MAX_VALUE;
      return nextNs;
    }
    blockedAtNs = Math.min(blockedAtNs, nowNs);
    try {
      if (!sinkBroken && !writeDue(nowNs)) {
        sinkFull = true;
      } else if (!dueTimes.isEmpty()) {
        return Math.min(nextNs, dueTimes.peekLong());
      } else if (sourceEnded && !trouble.senderDead()) {
        if (nowNs < lastDueNs) {
          return Math.min(nextNs, lastDueNs);
        }
        finished = true;
        if (!sinkBroken) {
          sink.shutdownOutput();
        }
      }
    } catch (IOException gone) {
      // The opposite pipe reads the reset and tells the sender, when the link lets it.
      breakSink();
      return nowNs;
    }
    return nextNs;
  }

  private void schedule(long sentNs) {
    lastDueNs = Math.max(lastDueNs, leg.drawDueNs(sentNs, relay.random()));
  }

  private boolean writeDue(long nowNs) throws IOException {
    while (!dueTimes.isEmpty() && dueTimes.peekLong() <= nowNs) {
      sendableEnd = ends.pollLong();
      long idealNs = idealTimes.pollLong();
      // Waiting for a cut to heal or for a slow receiver is not the shaper's error.
      if (dueTimes.pollLong() > blockedAtNs) {
        relay.recordError(nowNs - idealNs);
      }
    }
    return bytes.drain(sink, sendableEnd);
  }
}
