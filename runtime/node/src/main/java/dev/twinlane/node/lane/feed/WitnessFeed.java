package dev.twinlane.node.lane.feed;

import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Names;
import dev.twinlane.io.VarintReader;
import dev.twinlane.log.frame.SuppliedInput;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.TickColumns;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;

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

  private final Environment environment;
  private final Settings settings;
  private final Map<String, SuppliedTicks> byNode = new HashMap<>();
  private final VarintReader in = new VarintReader();

  public WitnessFeed(Environment environment, Settings settings) {
    PackingWarmup.ensure();
    this.environment = environment;
    this.settings = settings;
    environment.network().listen(SERVICE, Names::isLogNode, this);
  }

  /** Returns what a log node supplies. */
  public SuppliedInput from(String node) {
    return of(node);
  }

  private SuppliedTicks of(String node) {
    SuppliedTicks known = byNode.get(node);
    if (known == null) {
      known = new SuppliedTicks(environment, node, new FeedRing(FeedRing.witnessBytes(settings)));
      byNode.put(node, known);
    }
    return known;
  }

  @Override
  public void onOpen(Link link) {
    of(link.peer()).onOpen(link);
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    SuppliedTicks node = of(link.peer());

    int kind = (int) in.wrap(buffer, offset, length).get(PING);
    if (kind == RUNS) {
      node.onRuns(buffer, offset + 1, length - 1);
    } else if (kind == PING) {
      link.send(buffer, offset, length);
    } else {
      int lane = (int) in.get(node.symbols.length() - 1);
      byte[] bytes = new byte[(int) in.get(length)];
      buffer.getBytes(in.skip(bytes.length), bytes);
      node.symbols.set(lane, Symbols.fromBytes(bytes));
    }
  }

  @Override
  public void onClose(Link link) {
    of(link.peer()).onClose(link);
  }
}
