package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.sim.slow.Ailment;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.List;

/** The losses of a site, or of its worker, that the sweep times beside slow parts. */
record Outages(Stage stage, Site site) {
  private static final long FAILOVER_NS = 60 * MILLISECOND_NS;
  private static final long HANDOVER_NS = 20 * MILLISECOND_NS;
  private static final long HICCUP_NS = 30 * MILLISECOND_NS;
  private static final long BY_WITNESS_NS = 9 * MILLISECOND_NS;

  List<Ailment> all() {
    List<FakeNode> nodes = stage.cluster.site(site);
    List<FakeNode> worker = List.of(stage.world.node(Names.worker(site, 1)));
    return List.of(
        new Ailment("outage site dies", BY_WITNESS_NS, FAILOVER_NS, () -> kill(nodes)),
        new Ailment("outage site pauses", BY_WITNESS_NS, FAILOVER_NS, () -> pause(nodes)),
        new Ailment("outage worker dies", MILLISECOND_NS, FAILOVER_NS, () -> kill(worker)),
        new Ailment("outage worker pauses", MILLISECOND_NS, FAILOVER_NS, () -> pause(worker)),
        new Ailment("outage handover", MILLISECOND_NS, HANDOVER_NS, this::handOver),
        farWitness(nodes, 50),
        farWitness(nodes, 100),
        farWitness(nodes, 150),
        new Ailment("outage after a hiccup", BY_WITNESS_NS, FAILOVER_NS, () -> killLater(nodes)),
        new Ailment(
            "outage of all emitters", BY_WITNESS_NS, FAILOVER_NS, () -> gatherAndKill(nodes)));
  }

  /** One lane then loses its leader and its emitters together. */
  private void gatherAndKill(List<FakeNode> nodes) {
    for (int lane = 0; lane < stage.plan.topology().lanes(); lane++) {
      stage.operator.command(lane, new Entry.Handover(site.other(), 0, true), () -> {});
    }
    stage.world.after(10 * HICCUP_NS, () -> kill(nodes));
  }

  /** The other site's worker has lately stalled, so a holder would be given as long. */
  private void killLater(List<FakeNode> nodes) {
    stage.world.node(Names.worker(site.other(), 1)).pauseFor(HICCUP_NS);
    stage.world.after(10 * HICCUP_NS, () -> kill(nodes));
  }

  private Ailment farWitness(List<FakeNode> nodes, long roundTripMs) {
    long roundTripNs = roundTripMs * MILLISECOND_NS;
    Runnable onset =
        () -> {
          for (Site each : Site.values()) {
            stage.world.network().delay(Names.logNode(each), Names.WITNESS, roundTripNs / 2, 0);
          }
          stage.world.after(2 * roundTripNs, () -> kill(nodes));
        };
    String name = "outage site dies, witness " + roundTripMs + "ms";
    return new Ailment(name, roundTripNs, Deployment.Limits.DEFAULTS.maxAgeNs(), onset);
  }

  private void kill(List<FakeNode> nodes) {
    for (FakeNode node : nodes) {
      stage.keepDown(node, Ailment.DURATION_NS);
      node.powerLoss();
    }
  }

  private void pause(List<FakeNode> nodes) {
    nodes.forEach(node -> node.pauseFor(3 * SECOND_NS));
  }

  private void handOver() {
    for (int lane = 0; lane < stage.plan.topology().lanes(); lane++) {
      stage.operator.command(lane, new Entry.Handover(site, 0, true), () -> {});
    }
  }
}
