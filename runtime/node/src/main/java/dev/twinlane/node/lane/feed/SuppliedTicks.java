package dev.twinlane.node.lane.feed;

import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import dev.twinlane.io.Link;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.log.frame.Packing;
import dev.twinlane.log.frame.SuppliedInput;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.TickColumns;
import dev.twinlane.wire.Ticks;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One log node's part of the {@link WitnessFeed}. A busy stream is unpacked on a thread of its own,
 * since the witness has only one for all lanes.
 */
final class SuppliedTicks implements SuppliedInput, Job {
  /** To unpack this much takes less than another thread may wait for a core. */
  private static final int IN_LINE_BYTES = 8 << 10;

  /** By lane. */
  final AtomicReferenceArray<Symbols> symbols = new AtomicReferenceArray<>(Long.SIZE);

  private final Environment environment;
  private final Background thread;
  private final FeedRing ring;

  /** Frames of runs, each after its length. */
  private VarintWriter waiting = new VarintWriter();

  // The agent leaves these alone while it is busy.
  private VarintWriter taken = new VarintWriter();
  private final VarintReader frames = new VarintReader();
  private final VarintReader in = new VarintReader();
  private final PriceMoves moves = new PriceMoves();
  private final TickColumns columns = new TickColumns();
  private final MutableDirectBuffer run = new ExpandableArrayBuffer(Ticks.at(0, Ticks.MAX_COUNT));
  private String flaw = "";

  private @Nullable Link link;

  /** The link whose frames were last taken. Prices move from zero on each new one. */
  private @Nullable Link takenFrom;

  private boolean busy;

  SuppliedTicks(Environment environment, String node, FeedRing ring) {
    this.environment = environment;
    this.ring = ring;
    thread = environment.computingBackground("ticks-of-" + node);
  }

  void onOpen(Link opened) {
    if (link != null) {
      link.close();
    }
    link = opened;
    waiting.clear();
  }

  void onClose(Link closed) {
    if (closed.equals(link)) {
      link = null;
      waiting.clear();
    }
  }

  void onRuns(DirectBuffer buffer, int offset, int length) {
    MalformedException.check(waiting.length() < Link.MAX_BACKLOG_BYTES, "too many ticks wait");
    waiting.put(length).putBytes(buffer, offset, length);
    takeWaiting();
  }

  private void takeWaiting() {
    if (busy || link == null || waiting.length() == 0) {
      return;
    }
    if (takenFrom != null && !link.equals(takenFrom)) {
      moves.clear();
    }
    takenFrom = link;
    VarintWriter spent = taken;
    taken = waiting;
    waiting = spent.clear();
    busy = true;
    if (taken.length() > IN_LINE_BYTES) {
      thread.submit(this);
    } else {
      run();
      done();
    }
  }

  @Override
  public void run() {
    flaw = "";
    try {
      for (frames.wrap(taken.buffer(), 0, taken.length()); frames.hasMore(); ) {
        int length = (int) frames.get();
        in.wrap(taken.buffer(), frames.skip(length), length);
        unpackFrame();
      }
    } catch (MalformedException e) {
      flaw = String.valueOf(e.getMessage());
    }
  }

  private void unpackFrame() {
    long end = 0;
    long baseNs = 0;
    while (in.hasMore()) {
      int count = (int) in.get(Ticks.MAX_COUNT);
      int covered = count + (int) in.get(Ticks.MAX_COUNT - count);
      long first = end + in.get();
      end = first + covered;
      baseNs += in.get();
      MalformedException.check(first >= 0 && end > first, "a run of ticks has no range");
      Ticks.putHeader(run, 0, baseNs, first, covered);
      columns.read(in, run, 0, count);
      moves.toPrices(run, count);
      ring.add(first, end, run, 0, Ticks.at(0, count));
    }
  }

  @Override
  public void done() {
    busy = false;
    Link open = link;
    if (!flaw.isEmpty() && open != null && open.equals(takenFrom)) {
      environment.alarm("closed the link from " + open.peer() + ": " + flaw);
      open.close();
      onClose(open);
    }
    takeWaiting();
  }

  @Override
  public long mark() {
    return link == null && !busy ? Long.MAX_VALUE : ring.end();
  }

  @Override
  public Packing packing(int lane) {
    NamedTicks named = new NamedTicks();
    return new RecordPacking() {
      @Override
      boolean findTicks(MutableDirectBuffer out, int at, int count) {
        Symbols wanted = symbols.get(lane);
        return wanted != null && named.build(ring, wanted, out, at, count);
      }
    };
  }
}
