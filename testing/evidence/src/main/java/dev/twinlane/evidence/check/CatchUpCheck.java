package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Arrival;
import dev.twinlane.evidence.Conditions;
import dev.twinlane.evidence.Fault;
import dev.twinlane.evidence.Json;
import dev.twinlane.evidence.MajorityReach;
import dev.twinlane.evidence.Replayed;
import dev.twinlane.evidence.Row;
import dev.twinlane.evidence.Table;
import dev.twinlane.evidence.replay.ReplayHashes;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.output.Spelling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** P6: no history was lost, and every node that can be current at the end is. */
public final class CatchUpCheck extends Check {
  private final Conditions conditions;
  private final Replayed log;
  private final MajorityReach reach;
  private final List<Fault> returns;
  private final Set<String> current = new HashSet<>();

  public CatchUpCheck(
      Path directory,
      Conditions conditions,
      Replayed log,
      ReplayHashes replay,
      SameStateCheck hashes)
      throws IOException {
    super(Promise.P6);
    this.conditions = conditions;
    this.log = log;
    reach = new MajorityReach(conditions.faults(), conditions.logNodes());
    returns =
        conditions.faults().stream()
            .filter(f -> f.harmsDisk() && f.endNs() != Fault.NEVER)
            .toList();
    Row.read(directory, Table.REPLICAS, row -> checkReplica(row, replay));
    for (Site site : Site.values()) {
      if (returns.stream().anyMatch(f -> Fault.covers(site.label(), f.target()))
          && !hashes.firstMismatch(site).isEmpty()) {
        breach(hashes.firstMismatch(site), "that site had come back with a bad disk");
      }
    }
  }

  private void checkReplica(Row row, ReplayHashes replay) {
    Replayed.Deployed strategy = log.strategy(row);
    String replica = replica(strategy, row.site("site"));
    String mismatch = replay.mismatch(strategy, row);
    long position = row.number("position");
    if (position < strategy.finalPosition()) {
      breach(
          row.place(),
          replica + " stopped at position " + position + ", short of " + strategy.finalPosition());
    } else if (!mismatch.isEmpty()) {
      breach(row.place(), mismatch);
    } else if (!row.text("problem").isEmpty() && strategy.fault().isEmpty()) {
      breach(row.place(), replica + " reports " + row.text("problem"));
    }
    current.add(replica);
  }

  private static String replica(Replayed.Deployed strategy, Site site) {
    return strategy.name() + " at " + site.label();
  }

  @Override
  public void onFence(Arrival fence) {
    // A grant may follow the lab's last look at the log.
    if (fence.epoch() <= log.endPosition(fence.strategy())
        && !fence.strategy().grants().containsKey(fence.epoch())) {
      breach(fence, "fenced the epoch " + fence.epoch() + ", whose grant the log has lost");
    }
  }

  @Override
  public void onOrder(Arrival.OfOrder order) {
    if (order.intent() == null && !returns.isEmpty()) {
      breach(order.at(), "sent an order that the log has lost");
    }
  }

  @Override
  String conclude() {
    log.strategies.forEach(this::checkStrategy);
    for (Conditions.Member member : conditions.members()) {
      if (!member.halt().isEmpty()) {
        breach(
            Json.RUN,
            member.node() + " halted lane " + member.status().lane() + ": " + member.halt());
      }
    }
    IntStream.range(0, log.lanes.size())
        .forEach(lane -> reach.currentMembers(lane).forEach(node -> checkMember(node, lane)));
    List<String> returned =
        returns.stream().map(f -> f.target() + " (" + f.action() + ")").distinct().toList();
    return (returned.isEmpty()
            ? "No node came back with a bad disk; "
            : "After the return of " + String.join(", ", returned) + ", ")
        + "no history is missing, and all "
        + Spelling.count(current.size())
        + " live replicas reached the end of the log with the right hash";
  }

  private void checkStrategy(Replayed.Deployed strategy) {
    if (!strategy.contradiction().isEmpty()) {
      breach(
          Table.STRATEGIES.file,
          "the log contradicts itself about " + strategy.name() + ": " + strategy.contradiction());
    }
    for (String missing :
        reach.missing(strategy, site -> current.contains(replica(strategy, site)))) {
      breach(Table.REPLICAS.file, strategy.name() + " has no live replica at " + missing);
    }
  }

  private void checkMember(String node, int lane) {
    Optional<MemberStatus> status =
        conditions.members().stream()
            .filter(member -> member.node().equals(node) && member.status().lane() == lane)
            .map(Conditions.Member::status)
            .findAny();
    long finalPosition =
        log.strategies.stream()
            .filter(s -> s.lane() == lane)
            .mapToLong(Replayed.Deployed::finalPosition)
            .max()
            .orElse(0);
    String who = "lane " + lane + " at " + node;
    if (status.isEmpty()) {
      breach(Json.RUN, who + " did not answer at the end");
    } else if (status.get().role().equals("recovering")) {
      breach(Json.RUN, who + " never finished recovering");
    } else if (!node.equals(Names.WITNESS) && status.get().commitPosition() < finalPosition) {
      breach(
          Json.RUN,
          who
              + " ended at position "
              + status.get().commitPosition()
              + ", short of "
              + finalPosition);
    }
  }
}
