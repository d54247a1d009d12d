package dev.twinlane.sim;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.log.Trouble;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.wire.Entry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One fault that stays after all others have ended, and that the cluster must trade through. It
 * takes the place of a lost disk in the {@link LossBudget}. The operator does only what the runbook
 * says: vouch when the status asks for it, and declare a site gone when the witness is full.
 */
final class LastingFault {
  private final Stage stage;
  private final Dice dice;
  private final LossBudget budget;
  private final NetworkFaults network;
  private final DiskFaults disks;
  private final Set<String> asking = new HashSet<>();
  private Runnable mend = () -> {};
  private boolean begun;
  private boolean inForce;

  LastingFault(Stage stage, LossBudget budget, NetworkFaults network, DiskFaults disks) {
    this.stage = stage;
    this.budget = budget;
    this.network = network;
    this.disks = disks;
    dice = stage.dice;
  }

  boolean inForce() {
    return inForce;
  }

  /** Does nothing if it has struck before, or while some node's data counts as lost. */
  void strike() {
    if (begun || !budget.close()) {
      return;
    }
    begun = true;
    inForce = true;
    boolean member = dice.oneIn(2);
    afflict(
        dice.pick(
            stage.cluster.nodes().stream()
                .filter(node -> !node.name().equals(Names.EXCHANGE))
                .filter(node -> !member || Cluster.isLogMember(node.name()))
                .toList()));
    stage.checks.emitters().review();
  }

  void end() {
    stage.events.trace("fault", "the lasting fault ends");
    inForce = false;
    mend.run();
    stage.checks.emitters().review();
  }

  private void afflict(FakeNode node) {
    long slowNs = dice.anyScale(stage.plan.timeoutNs() / 10, 5 * stage.plan.timeoutNs());
    List<FakeNode> nodes =
        Names.siteOf(node.name())
            .filter(any -> dice.oneIn(2))
            .map(stage.cluster::site)
            .orElse(List.of(node));
    List<FakeEndpoint<?>> endpoints = stage.cluster.endpoints(node);
    String kind =
        switch (dice.between(0, 8)) {
          case 0 -> hold("outage", on -> nodes.forEach(each -> keepDown(each, on)));
          case 1 -> sever("isolation", network.around(nodes));
          case 2 -> sever("cut", network.between(List.of(node), List.of(network.peer(node))));
          case 3 -> sever("one-way cut", network.oneWay(node));
          case 4 -> hold("stalled disk", node::stallDisk);
          case 5 -> hold("slow disk", on -> node.slowSyncs(on ? slowNs : 0));
          case 6 -> hold("slow node", on -> endpoints.forEach(e -> e.slow(on ? slowNs : 0)));
          case 7 -> hold("full disk", on -> disks.keepFull(node, on));
          default -> {
            String peer = network.peer(node).name();
            yield hold("delay", on -> stage.cluster.addDelay(node.name(), peer, on ? slowNs : 0));
          }
        };
    stage.events.log(node.name(), "lasting fault: " + kind, nodes.size(), "nodes", slowNs, "ns");
  }

  private void keepDown(FakeNode node, boolean on) {
    if (on) {
      stage.keepDown(node, stage.plan.timeoutNs());
      node.powerLoss();
    }
  }

  private String sever(String kind, List<List<String>> directions) {
    mend = network.sever(directions);
    return kind;
  }

  private String hold(String kind, Consumer<Boolean> setting) {
    mend = () -> setting.accept(false);
    renew(setting);
    return kind;
  }

  /** A brief fault of the same kind undoes the setting when it ends. */
  private void renew(Consumer<Boolean> setting) {
    if (inForce) {
      setting.accept(true);
      stage.world.after(stage.plan.timeoutNs() / 2, () -> renew(setting));
    }
  }

  /** Acts on the latest statuses. No disk is old, and no other data is lost. */
  void followRunbook() {
    var statuses = stage.operator.survey();
    statuses.lanes().forEach((endpoint, lane) -> vouchIfAsked(endpoint, lane.member()));
    statuses
        .gateways()
        .forEach(
            (endpoint, gateway) -> {
              if (has(gateway.member(), Trouble.Kind.UNVOUCHED)) {
                stage.operator.vouchForGateway(endpoint);
              }
            });
    if (statuses.witness() == null) {
      return;
    }
    for (MemberStatus member : statuses.witness().lanes()) {
      vouchIfAsked(Names.WITNESS, member);
      if (has(member, Trouble.Kind.QUOTA_REACHED)) {
        statuses.lanes().forEach(this::declareOtherGone);
      }
    }
  }

  private void vouchIfAsked(String endpoint, MemberStatus member) {
    if (has(member, Trouble.Kind.UNVOUCHED)) {
      ask(endpoint, new AdminMessage.Vouch(false), "vouch");
    }
  }

  private void declareOtherGone(String endpoint, StatusMessage.LaneStatus lane) {
    if (lane.member().role().equals("leader") && lane.goneSite().isEmpty()) {
      Site other = Names.siteOf(endpoint).orElseThrow().other();
      var command =
          new AdminMessage.Command(List.of(Entry.CODEC.toBytes(new Entry.SiteGone(other))));
      ask(endpoint, command, "site declared gone for a full witness");
    }
  }

  private void ask(String endpoint, AdminMessage request, String event) {
    if (asking.add(event + endpoint)) {
      stage.events.log(endpoint, event);
      stage.operator.askApart(endpoint, request, answer -> asking.remove(event + endpoint));
    }
  }

  private static boolean has(MemberStatus member, Trouble.Kind kind) {
    return member.troubles().stream().anyMatch(trouble -> trouble.kind() == kind);
  }
}
