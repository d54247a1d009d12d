package dev.twinlane.sim;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.log.Trouble;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.sim.check.LogFacts;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The fault model's limit on lost data: one log member at a time, one of two twins, and the
 * exchange's data disk while its mirror is whole. A node counts as lost until it has caught up
 * again.
 */
final class LossBudget {
  private final Stage stage;
  private final Map<String, Loss> lossesByGroup = new TreeMap<>();

  /** The groups whose loss is damage that may not have been found yet. */
  private final Set<String> unseen = new TreeSet<>();

  private boolean closed;

  LossBudget(Stage stage) {
    this.stage = stage;
  }

  /** Returns whether these nodes may all suffer damage now that no status need know of. */
  boolean spend(List<FakeNode> nodes) {
    boolean spent = spendOpenly(nodes);
    if (spent) {
      nodes.forEach(node -> unseen.add(group(node)));
    }
    return spent;
  }

  /**
   * Takes the status's word that these nodes can be lost, unless it cannot know of an earlier loss.
   */
  boolean spendOnTheStatus(List<FakeNode> nodes) {
    forgetRepaired();
    if (closed || !unseen.isEmpty() || lossesByGroup.values().stream().anyMatch(Loss::pinned)) {
      return false;
    }
    stage.events.count("loss that only the status allows", allows(nodes) ? 0 : 1);
    nodes.forEach(node -> record(node, false));
    return true;
  }

  /** Returns whether these nodes may all lose their data now, in a way that shows at once. */
  boolean spendOpenly(List<FakeNode> nodes) {
    forgetRepaired();
    boolean allowed = !closed && allows(nodes);
    if (allowed) {
      nodes.forEach(node -> record(node, false));
    }
    return allowed;
  }

  /** Allows no further loss, if none is outstanding. Returns whether it did. */
  boolean close() {
    forgetRepaired();
    closed = !anyLost();
    return closed;
  }

  private boolean allows(List<FakeNode> nodes) {
    return nodes.stream()
        .allMatch(
            node -> {
              Loss loss = lossesByGroup.get(group(node));
              return !holdsOnlyJournal(node)
                  && (loss == null || (loss.node == node && !loss.pinned));
            });
  }

  private boolean holdsOnlyJournal(FakeNode node) {
    return node.name().equals(Names.EXCHANGE) && stage.checks.journalHasOneCopy();
  }

  private void forgetRepaired() {
    lossesByGroup.values().removeIf(this::repaired);
    unseen.retainAll(lossesByGroup.keySet());
  }

  /** Keeps spent nodes lost, whatever they do, or else has their repair start from now. */
  void pin(List<FakeNode> nodes, boolean pinned) {
    nodes.forEach(node -> record(node, pinned));
  }

  boolean anyLost() {
    return !lossesByGroup.isEmpty();
  }

  private void record(FakeNode node, boolean pinned) {
    long[] positions = new long[stage.plan.topology().lanes()];
    Arrays.setAll(positions, stage.checks.facts()::position);
    lossesByGroup.put(group(node), new Loss(node, positions, pinned));
    stage.tellLanes(node, (lane, site) -> lane.onLoss(site, false));
  }

  private static String group(FakeNode node) {
    int worker = Names.workerOf(node.name());
    return worker > 0
        ? "twins " + worker
        : node.name().equals(Names.EXCHANGE) ? node.name() : "log";
  }

  private boolean repaired(Loss loss) {
    String name = loss.node.name();
    if (loss.pinned || !loss.node.up() || stage.checks.facts().anyGone()) {
      return false;
    } else if (name.equals(Names.EXCHANGE)) {
      return true;
    } else if (Names.workerOf(name) == 0) {
      return stage.cluster.endpoints(loss.node).stream()
          .allMatch(endpoint -> caughtUp(endpoint.name(), loss));
    }
    Site site = stage.siteNear(loss.node);
    int worker = Names.workerOf(name);
    LogFacts facts = stage.checks.facts();

    return stage.plan.deployments().stream()
        .filter(deployment -> facts.needs(deployment.strategy(), worker))
        .allMatch(d -> facts.newestSnapshot(site, worker, d.strategy()) > needed(loss, d.lane()));
  }

  private boolean caughtUp(String endpoint, Loss loss) {
    AdminMessage status = stage.operator.statuses().get(endpoint);
    if (status == null) {
      GatewayControl.Status gateway = stage.operator.survey().gateways().get(endpoint);
      return gateway != null && gateway.current() && recovered(gateway.member());
    }
    if (status instanceof StatusMessage.LaneStatus lane) {
      return recovered(lane.member())
          && lane.retention().lackingFiles().isEmpty()
          && lane.position() > needed(loss, lane.member().lane());
    }
    return status instanceof StatusMessage.WitnessStatus witness
        && witness.lanes().stream().allMatch(LossBudget::recovered);
  }

  private long needed(Loss loss, int lane) {
    return Math.max(loss.positions[lane], stage.checks.facts().returnedAt(lane));
  }

  private static boolean recovered(MemberStatus member) {
    return !member.role().equals("recovering")
        && member.troubles().stream().noneMatch(t -> t.kind() == Trouble.Kind.LOG_DAMAGED);
  }

  /** {@code positions} has how far each lane had come when the data was lost. */
  private record Loss(FakeNode node, long[] positions, boolean pinned) {}
}
