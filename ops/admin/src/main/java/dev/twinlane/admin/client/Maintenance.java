package dev.twinlane.admin.client;

import dev.twinlane.admin.health.MaintenanceCover;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Takes one node out of use and puts it back, with no wait for any timeout in between. Both steps
 * are safe to repeat, and throw {@link IOException} with what stands in the way.
 */
public final class Maintenance {
  private static final Duration GLANCE = Duration.ofSeconds(2);

  /** How long an obstacle may last before it counts as more than a hiccup. */
  private static final Duration DOUBT = Duration.ofSeconds(3);

  private static final long CHECK_NS = 100_000_000L;
  private static final int SHOWN_OBSTACLES = 3;

  private final Operator operator;
  private final Topology topology;
  private final String node;
  private final String user;

  public Maintenance(Operator operator, String node, String user) {
    operator.config().node(node);
    if (node.equals(Names.EXCHANGE)) {
      throw new BadInputException("nothing can stand in for the exchange");
    }
    this.operator = operator;
    this.topology = operator.config().topology();
    this.node = node;
    this.user = user;
  }

  /** Returns once the node can be stopped. If the others could not do without it, nothing moves. */
  public void begin(Duration timeout) throws IOException {
    String refusal = "the cluster cannot do without " + node + " now";
    MaintenanceCover before = look();
    for (String endpoint : before.keepers()) {
      if (!before.survey().unreachable().containsKey(endpoint)) {
        operator.ask(
            endpoint,
            AdminMessage.SERVICE,
            AdminMessage.CODEC,
            new AdminMessage.ReadBack(Names.isLogNode(node)),
            timeout);
      }
    }
    await(MaintenanceCover::unread, timeout, refusal);
    await(MaintenanceCover::withoutIt, DOUBT, refusal);
    new Commander(operator, timeout)
        .logInTurn(entries(true), LogSeen.now(operator), List.of(order(false)));

    await(
        MaintenanceCover::stillOnIt,
        timeout,
        node + " is not safe to stop yet, and stays in maintenance until you end that");
  }

  /** Waits for the node to catch up, lets it take work again, and returns once all is whole. */
  public void end(LogSeen seen, Duration timeout) throws IOException {
    Survey earlier = operator.survey(GLANCE);
    await(
        cover -> cover.notBack(earlier),
        timeout,
        node + " is not back yet, and stays in maintenance");
    operator.command(entries(false), seen, timeout);

    await(
        MaintenanceCover::notWhole,
        timeout,
        node + " may have its work back, but the cluster is not whole yet");
  }

  /** A log node feeds all the workers of its site, so for it they are all drained in its lanes. */
  private Map<Integer, List<Entry>> entries(boolean on) {

    Map<Integer, List<Entry>> byLane = new TreeMap<>();
    look().lanes().forEach(lane -> byLane.put(lane, List.of(order(on))));
    return byLane;
  }

  private Entry order(boolean on) {
    return Names.siteOf(node)
        .map(site -> new Entry.Maintenance(site, Names.workerOf(node), on, user))
        .orElse(Entry.Maintenance.ofWitness(on, user));
  }

  private MaintenanceCover look() {
    return new MaintenanceCover(topology, node, operator.survey(GLANCE));
  }

  private void await(
      Function<MaintenanceCover, List<String>> question, Duration timeout, String failure)
      throws IOException {
    long startNs = System.nanoTime();
    List<String> obstacles = question.apply(look());
    while (!obstacles.isEmpty()) {
      if (System.nanoTime() - startNs > timeout.toNanos()) {
        List<String> distinct = obstacles.stream().distinct().toList();
        int more = distinct.size() - SHOWN_OBSTACLES;
        throw new IOException(
            distinct.stream()
                .limit(SHOWN_OBSTACLES)
                .collect(
                    Collectors.joining(
                        "; ", failure + ": ", more > 0 ? "; and " + more + " more" : "")));
      }
      LockSupport.parkNanos(CHECK_NS);
      obstacles = question.apply(look());
    }
  }
}
