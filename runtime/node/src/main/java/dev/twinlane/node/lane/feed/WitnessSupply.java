package dev.twinlane.node.lane.feed;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Background;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.TickColumns;
import dev.twinlane.wire.Ticks;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the witness's {@link WitnessFeed} one packed copy of the ticks that a log node's lanes name
 * to it, and each lane's symbols.
 */
final class WitnessSupply implements Agent, LinkHandler, Job {
  private static final int FRAME_BYTES = 64 << 10;

  /** To pack this much takes less than to wake another thread for it. */
  private static final int IN_LINE_BYTES = 4 << 10;

  /** A link to a witness that has rebooted says nothing of it, so it is asked this often. */
  private static final long PING_NS = 100_000_000;

  private static final long SILENT_NS = 500_000_000;

  private final RecentFeed recent;
  private final Dialer dialer;
  private final Background thread;

  /** By lane. It is empty until the present link is first used. */
  private final Int2ObjectHashMap<Symbols> told = new Int2ObjectHashMap<>();

  // The agent leaves these alone while it is packing.
  private final FeedItem item = new FeedItem();
  private final PriceMoves moves = new PriceMoves();
  private final TickColumns columns = new TickColumns();
  private final VarintWriter frame = new VarintWriter();

  /** The link that a frame is being packed for. */
  private @Nullable Link packingFor;

  private long pingAtNs;

  /** Whether the witness has lately answered, so that lanes may count on the link. */
  private boolean answers;

  WitnessSupply(Environment environment, RecentFeed recent) {
    this.recent = recent;
    dialer = new Dialer(environment, Names.WITNESS, WitnessFeed.SERVICE, this);
    thread = environment.computingBackground("tick-packer");
    recent.demand.restart(false);
  }

  @Override
  public long poll(long nowNs) {
    Link link = dialer.link();
    if (answers != (link != null && nowNs - dialer.heardNs() < SILENT_NS)) {
      answers = !answers;
      recent.demand.restart(answers);
    }
    if (link != null && packingFor == null && link.backlogBytes() < FRAME_BYTES) {
      if (told.isEmpty()) {
        moves.clear();
      }
      tellSymbols(link);
      if (nowNs >= pingAtNs) {
        pingAtNs = nowNs + PING_NS;
        link.send(frame.clear().put(WitnessFeed.PING).buffer(), 0, 1);
      }
      long bytes = recent.demand.waitingBytes();
      if (bytes > IN_LINE_BYTES) {
        packingFor = link;
        thread.submit(this);
      } else if (bytes >= 0) {
        packingFor = link;
        run();
        done();
      }
    }
    return dialer.poll(nowNs);
  }

  private void tellSymbols(Link link) {
    for (RecentFeed.Reader reader : recent.readers()) {
      Symbols symbols = reader.symbols;
      if (told.put(reader.lane, symbols) != symbols) {
        byte[] bytes = symbols.toBytes();
        frame.clear().put(WitnessFeed.SYMBOLS).put(reader.lane).put(bytes.length);
        frame.putBytes(new UnsafeBuffer(bytes), 0, bytes.length);
        link.send(frame.buffer(), 0, frame.length());
      }
    }
  }

  /** An entry that is gone is left out. The witness then refuses the batches that name it. */
  @Override
  public void run() {
    frame.clear().put(WitnessFeed.RUNS);
    long end = 0;
    long baseNs = 0;
    long entry;
    while (frame.length() < FRAME_BYTES && (entry = recent.demand.take()) != FeedRing.NONE) {
      DirectBuffer run = item.buffer;
      if (recent.ring.read(entry, item)
          && item.isRun()
          && item.first == Ticks.firstSequence(run, 0)) {
        int count = Ticks.count(item.length);
        frame.put(count).put(item.end - item.first - count);
        frame.put(item.first - end).put(Ticks.baseTimeNs(run, 0) - baseNs);
        moves.toMoves(item.buffer, count);
        columns.write(run, 0, count, frame);
        end = item.end;
        baseNs = Ticks.baseTimeNs(run, 0);
      }
    }
  }

  @Override
  public void done() {
    Link link = dialer.link();
    if (link != null && link.equals(packingFor)) {
      link.send(frame.buffer(), 0, frame.length());
      link.flush();
    }
    packingFor = null;
  }

  @Override
  public void onOpen(Link link) {
    told.clear();
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    MalformedException.check(length == 1, "the witness may only answer pings");
  }

  @Override
  public void onClose(Link link) {
    answers = false;
    recent.demand.restart(false);
  }
}
