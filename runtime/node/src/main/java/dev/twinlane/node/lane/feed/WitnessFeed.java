package dev.twinlane.node.lane.feed;

import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import dev.twinlane.io.VarintReader;
import dev.twinlane.log.frame.Packing;
import dev.twinlane.log.frame.SuppliedInput;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.TickColumns;
import dev.twinlane.wire.Ticks;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** At the witness, keeps what each log node's {@link WitnessSupply} has lately sent. */
public final class WitnessFeed implements LinkHandler {
  static final String SERVICE = "ticks";

  /** A lane, and the length and bytes of its {@link Symbols}. */
  static final int SYMBOLS = 0;

  /**
   * Runs. Each is its ticks, how many more it covers, how far it lies past the end and the time of
   * the one before, and its {@link TickColumns}.
   */
  static final int RUNS = 1;

  /** The witness sends this straight back. */
  static final int PING = 2;

  private final Settings settings;
  private final Map<String, FromNode> byNode = new HashMap<>();
  private final VarintReader in = new VarintReader();
  private final TickColumns columns = new TickColumns();
  private final MutableDirectBuffer run = new ExpandableArrayBuffer(Ticks.at(0, Ticks.MAX_COUNT));

  public WitnessFeed(Environment environment, Settings settings) {
    PackingWarmup.ensure();
    this.settings = settings;
    environment.network().listen(SERVICE, Names::isLogNode, this);
  }

  /** Returns what a log node supplies. */
  public SuppliedInput from(String node) {
    return of(node);
  }

  private FromNode of(String node) {
    FromNode known = byNode.get(node);
    if (known == null) {
      known = new FromNode(new FeedRing(FeedRing.witnessBytes(settings)));
      byNode.put(node, known);
    }
    return known;
  }

  @Override
  public void onOpen(Link link) {
    FromNode node = of(link.peer());
    if (node.link != null) {
      node.link.close();
    }
    node.link = link;
    node.moves.clear();
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    FromNode node = of(link.peer());

    int kind = (int) in.wrap(buffer, offset, length).get(PING);
    if (kind == RUNS) {
      takeRuns(node);
    } else if (kind == PING) {
      link.send(buffer, offset, length);
    } else {
      int lane = (int) in.get(node.symbols.length() - 1);
      byte[] bytes = new byte[(int) in.get(length)];
      buffer.getBytes(in.skip(bytes.length), bytes);
      node.symbols.set(lane, Symbols.fromBytes(bytes));
    }
  }

  private void takeRuns(FromNode node) {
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
      node.moves.toPrices(run, count);
      node.ring.add(first, end, run, 0, Ticks.at(0, count));
    }
  }

  @Override
  public void onClose(Link link) {
    FromNode node = of(link.peer());
    node.link = link.equals(node.link) ? null : node.link;
  }

  private static final class FromNode implements SuppliedInput {
    final FeedRing ring;
    final PriceMoves moves = new PriceMoves();

    /** By lane. */
    final AtomicReferenceArray<Symbols> symbols = new AtomicReferenceArray<>(Long.SIZE);

    @Nullable Link link;

    FromNode(FeedRing ring) {
      this.ring = ring;
    }

    @Override
    public long mark() {
      return link == null ? Long.MAX_VALUE : ring.end();
    }

    @Override
    public Packing packing(int lane) {
      NamedTicks named = new NamedTicks();
      return new RecordPacking() {
        @Override
        boolean findTicks(MutableDirectBuffer out, int run, int count) {
          Symbols wanted = symbols.get(lane);
          return wanted != null && named.build(ring, wanted, out, run, count);
        }
      };
    }
  }
}
