package dev.twinlane.sim;

import dev.twinlane.fakes.World;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.RiskGroup;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Puts the firm under limits that its strategies soon reach. Among the faults, it then keeps
 * drawing two other groups anew, so that limits fall and rise, and members join and leave.
 */
final class GroupFaults {
  private final Stage stage;
  private final Dice dice;
  private final RiskGroup firm;
  private long policies;

  /** Its own dice leave the rest of the seed's draws as they would be. */
  GroupFaults(Stage stage, Dice dice) {
    this.stage = stage;
    this.dice = dice;
    firm = draw("firm", List.of("*"));
  }

  /** Sets the first groups, and changes them now and then for as long as faults go on. */
  void start() {
    change(() -> churnUntil(stage.world.nowNs() + stage.plan.faultsNs()));
  }

  /** Requires that the firm has never passed its limits. */
  void judge() {
    stage.checks.facts().groups().require(firm, 0, stage.checks.orders());
  }

  private void churnUntil(long endNs) {
    stage.world.after(
        dice.anyScale(World.MILLISECOND_NS, stage.plan.faultsNs() / 2),
        () -> {
          if (stage.world.nowNs() < endNs) {
            change(() -> churnUntil(endNs));
          }
        });
  }

  private void change(Runnable done) {
    Runnable ended = stage.begin();
    List<RiskGroup> groups = List.of(firm, draw("one", members()), draw("two", members()));
    stage.events.count("groups changed");
    stage.operator.commandOnce(
        LimitEntry.Policy.LANE,
        new LimitEntry.Policy(++policies, groups, "nemesis"),
        policies,
        () -> {
          ended.run();
          done.run();
        });
  }

  private List<String> members() {
    return Stream.concat(
            Stream.of("nobody"),
            stage.plan.deployments().stream().map(Deployment::name).filter(any -> dice.oneIn(2)))
        .toList();
  }

  private RiskGroup draw(String name, List<String> members) {
    Map<Integer, Long> positions = new TreeMap<>();
    stage.plan.symbols().stream()
        .filter(any -> dice.oneIn(2))
        .forEach(symbol -> positions.put(symbol, dice.anyScale(500, 5000)));
    return new RiskGroup(
        name,
        members,
        dice.oneIn(4) ? 0 : dice.anyScale(100_000, 2_000_000),
        dice.oneIn(2) ? 0 : dice.anyScale(100_000, 2_000_000),
        positions,
        0,
        dice.oneIn(4)
            ? List.of(stage.plan.symbols().get(dice.between(0, Plan.SYMBOLS - 1)))
            : List.of(),
        dice.pick(List.of(RiskGroup.SelfTrade.values())),
        RiskGroup.LossStop.NONE);
  }
}
