package dev.twinlane.node.lane.peer;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.log.Batch;
import dev.twinlane.log.LogReader;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.log.store.Span;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * This site's log, continued backwards by the other site's. A replica that is rebuilt from it owes
 * nothing to its twin's state, so the two can be compared although one archive is lost.
 */
public final class PeerLog implements LogReader.Source, Agent {
  private static final long ASK_EVERY_NS = 250_000_000L;

  /** A silent site's readers end after this, since each holds up the replicas that it feeds. */
  private static final long SILENCE_NS = 2_000_000_000L;

  private final Environment environment;
  private final ReplicatedLog own;
  private final LongSupplier crowdedBelow;
  private final long bytesPerSecond;
  private final Dialer dialer;

  /** The readers that wait for batches. They are served one at a time, from the first. */
  private final ArrayDeque<Reader> queue = new ArrayDeque<>();

  private PeerLogMessage.@Nullable Extent extent;

  /** What the other site has, and what this one has before a gap. The latest end comes first. */
  private List<Span> spans = List.of();

  private long heardNs;
  private long askAtNs;
  private long readAtNs;
  private boolean reading;
  private int readers;

  /** {@code crowdedBelow} gives the position below which this site has no room, or 0. */
  public PeerLog(
      Environment environment,
      String peerEndpoint,
      ReplicatedLog own,
      LongSupplier crowdedBelow,
      long bytesPerSecond) {
    this.environment = environment;
    this.own = own;
    this.crowdedBelow = crowdedBelow;
    this.bytesPerSecond = bytesPerSecond;
    dialer = new Dialer(environment, peerEndpoint, PeerLogServer.SERVICE, new Events());
  }

  /** Returns whether the other site has lately said what it has. */
  public boolean known() {
    return extent != null;
  }

  @Override
  public long oldestPosition() {
    long oldest = own.oldestPosition();
    for (int i = 0; i < spans.size(); i++) {
      Span span = spans.get(i);
      oldest = span.holds(oldest - 1) ? span.first() : oldest;
    }
    return oldest;
  }

  @Override
  public LogReader replayReader(long position) {
    return new Reader(position);
  }

  @Override
  public long poll(long nowNs) {
    if (extent != null && nowNs - heardNs > SILENCE_NS) {
      extent = null;
      spans = List.of();
    }
    while (extent == null && !reading && !queue.isEmpty()) {
      queue.remove().queued = false; // This site's own archive may answer again.
    }
    if (nowNs >= askAtNs) {
      askAtNs = nowNs + ASK_EVERY_NS;
      send(new PeerLogMessage.GetExtent(crowdedBelow.getAsLong()));
    }
    long dueNs = Math.min(askAtNs, dialer.poll(nowNs));
    if (reading || queue.isEmpty() || dialer.link() == null) {
      return dueNs;
    } else if (nowNs < readAtNs) {
      return Math.min(dueNs, readAtNs);
    }
    reading = true;
    send(new PeerLogMessage.Read(queue.element().number, queue.element().position));
    return dueNs;
  }

  private void send(PeerLogMessage message) {
    PeerLogMessage.CODEC.send(dialer.link(), message);
  }

  private final class Events implements LinkHandler {
    @Override
    public void onOpen(Link link) {
      askAtNs = 0;
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
      PeerLogMessage message = PeerLogMessage.CODEC.decode(buffer, offset, length);
      if (message instanceof PeerLogMessage.Extent told) {
        extent = told;
        spans =
            Stream.of(
                    List.of(new Span(told.oldest(), told.last())),
                    told.earlier(),
                    own.spansBeforeGap())
                .flatMap(List::stream)
                .sorted(Comparator.comparingLong(Span::last).reversed())
                .toList();
        heardNs = environment.nowNs();
      } else if (message instanceof PeerLogMessage.Batches answer && reading) {
        long position = queue.element().position;
        for (PeerLogMessage.Copy batch : answer.batches()) {
          batch.check(position);
          position = batch.lastPosition() + 1;
        }
        reading = false;
        readAtNs = environment.nowNs() + length * 1_000_000_000L / bytesPerSecond;
        if (answer.batches().isEmpty()) {
          // The next extent shows the loss.
          askAtNs = 0;
          readAtNs += ASK_EVERY_NS;
        }
        queue.remove().take(answer);
      } else {
        throw new MalformedException("expected old log, or how far it reaches");
      }
    }

    @Override
    public void onClose(Link link) {
      reading = false;
      queue.removeIf(reader -> reader.closed);
    }
  }

  private final class Reader implements LogReader {
    private final int number = readers++;
    private final ArrayDeque<Batch> fetched = new ArrayDeque<>();
    private LogReader local;
    private long position;
    private boolean queued;
    private boolean everQueued;
    private boolean closed;

    Reader(long position) {
      this.position = position;
      local = own.replayReader(position);
    }

    @Override
    public @Nullable Batch next() {
      if (closed || queued) {
        return null;
      }
      Batch batch = fetched.isEmpty() ? local.next() : fetched.remove();
      if (batch != null) {
        position = batch.lastPosition() + 1;
      } else if (known() && local.trimmed() && position >= oldestPosition()) {
        if (!everQueued) {
          environment.note("reading the log from position " + position + " from the other site");
        }
        queued = true;
        everQueued = true;
        queue.add(this);
      }
      return batch;
    }

    void take(PeerLogMessage.Batches answer) {
      queued = false;
      if (closed) {
        send(new PeerLogMessage.Close(number));
      } else if (fetched.addAll(answer.batches())) {
        local.close();
        local = own.replayReader(fetched.getLast().lastPosition() + 1);
      }
    }

    @Override
    public boolean trimmed() {
      return fetched.isEmpty() && local.trimmed() && position < oldestPosition();
    }

    @Override
    public void close() {
      closed = true;
      local.close();
      boolean awaitsAnswer = reading && equals(queue.peek());
      if (everQueued && !awaitsAnswer) {
        queue.remove(this);
        send(new PeerLogMessage.Close(number));
      }
    }
  }
}
