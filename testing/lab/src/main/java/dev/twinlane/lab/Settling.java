package dev.twinlane.lab;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.evidence.Fault;
import dev.twinlane.evidence.MajorityReach;
import dev.twinlane.evidence.Run;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.feed.FeedHandler;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges from successive surveys whether a cluster has come to rest: every feed item and report is
 * in every lane, and every replica within reach has replayed them and has an empty outbox.
 */
final class Settling {
  /** A strategy, and where it runs. */
  record Placed(int number, String name, int lane, int worker) {
    static Placed of(Deployment d) {
      return new Placed(d.strategy(), d.name(), d.lane(), d.worker());
    }
  }

  private final Topology topology;
  private final List<Placed> strategies;
  private final MajorityReach reach;

  /** For each lane, a position below which lie all the reports so far; 0 until one is seen. */
  private final long[] completeAt;

  private long reports = -1;

  Settling(Topology topology, List<Placed> strategies, List<Fault> faults) {
    this.topology = topology;
    this.strategies = strategies;
    this.reach = new MajorityReach(faults, topology.logNodes());
    this.completeAt = new long[topology.lanes()];
  }

  /** Returns what is not yet at rest, or nothing. The survey must be the later of the two. */
  String pending(ExchangeControl.Status exchange, Survey survey) {
    if (exchange.nextReportSequence() != reports) {
      reports = exchange.nextReportSequence();
      Arrays.fill(completeAt, 0);
      return "the exchange still gets orders or sends reports";
    }
    return Stream.of(
            Stream.of(exchange.settled() ? "" : "the exchange has reports yet to send"),
            IntStream.range(0, topology.lanes()).mapToObj(i -> laneBehind(i, exchange, survey)),
            recovering(survey),
            replicasBehind(survey))
        .flatMap(Function.identity())
        .filter(reason -> !reason.isEmpty())
        .findFirst()
        .orElse("");
  }

  /** Returns the replicas whose last state counts as evidence. */
  List<Run.LastReplica> liveReplicas(Survey survey) {
    List<Run.LastReplica> live = new ArrayList<>();
    for (Site site : Site.values()) {
      Map<Integer, StatusMessage.ReplicaStatus> replicas = replicas(survey, site);
      for (Placed strategy : strategies) {
        StatusMessage.ReplicaStatus r = replicas.get(strategy.number());
        String worker = Names.worker(site, strategy.worker());
        if (r != null
            && !reach.cutOffAtEnd(worker, strategy.lane())
            && (reach.mustBeCurrent(worker, strategy.lane()) || behind(strategy, r).isEmpty())) {
          live.add(
              new Run.LastReplica(
                  r.strategy(), site, r.position(), r.hash(), r.problem(), r.positions()));
        }
      }
    }
    return live;
  }

  private String laneBehind(int lane, ExchangeControl.Status exchange, Survey survey) {
    StatusMessage.LaneStatus status = survey.lane(lane).orElse(null);
    if (status == null) {
      return "no log node answers for lane " + lane;
    }
    if (!status.halt().isEmpty()) {
      return "lane " + lane + " is halted: " + status.halt();
    }
    if (topology.hasFeed()
        && exchange.closed()
        && status.nextFeedSequence() <= FeedHandler.closeSequence(exchange.day())) {
      return "lane " + lane + " has not had the close from a feed handler";
    }
    if (status.nextFeedSequence() < exchange.nextFeedSequence()
        || status.nextReportSequence() < reports) {
      return "lane %d, on day %d of %d, holds %d of %d feed items and %d of %d reports %s"
          .formatted(
              lane,
              Sequences.day(status.nextReportSequence()),
              exchange.day(),
              Sequences.number(status.nextFeedSequence()),
              Sequences.number(exchange.nextFeedSequence()),
              Sequences.number(status.nextReportSequence()),
              Sequences.number(reports),
              status.member().waiting())
          .strip();
    }
    completeAt[lane] = completeAt[lane] == 0 ? status.position() : completeAt[lane];
    return "";
  }

  private Stream<String> recovering(Survey survey) {
    Map<String, MemberStatus> members = Readiness.members(survey);
    return IntStream.range(0, topology.lanes())
        .boxed()
        .flatMap(lane -> reach.currentMembers(lane).stream().map(n -> Names.endpoint(n, lane)))
        .map(
            endpoint -> {
              MemberStatus member = members.get(endpoint);
              if (member == null) {
                return endpoint + " does not answer";
              }
              boolean recovering = member.role().equals("recovering");
              return recovering ? endpoint + " is recovering: " + member.waiting() : "";
            });
  }

  /**
   * After a lasting split, either site's replica will do, as the witness may have chosen either.
   */
  private Stream<String> replicasBehind(Survey survey) {
    List<Map<Integer, StatusMessage.ReplicaStatus>> bySite =
        Arrays.stream(Site.values()).map(site -> replicas(survey, site)).toList();
    return strategies.stream()
        .map(
            strategy -> {
              boolean anyCurrent = false;
              String reason = "";
              for (Site site : Site.values()) {
                String worker = Names.worker(site, strategy.worker());
                String why = behind(strategy, bySite.get(site.ordinal()).get(strategy.number()));
                anyCurrent |= why.isEmpty();
                reason = why.isEmpty() ? reason : strategy.name() + " on " + worker + " " + why;
                if (!why.isEmpty() && reach.mustBeCurrent(worker, strategy.lane())) {
                  return reason;
                }
              }
              return anyCurrent ? "" : reason;
            });
  }

  private String behind(Placed strategy, StatusMessage.@Nullable ReplicaStatus replica) {
    if (replica == null) {
      return "is not running";
    }
    long needed = completeAt[strategy.lane()];
    if (replica.position() < needed) {
      return "is at position " + replica.position() + " of " + needed;
    }
    return replica.outbox() == 0 ? "" : "has " + replica.outbox() + " intents with no outcome";
  }

  private static Map<Integer, StatusMessage.ReplicaStatus> replicas(Survey survey, Site site) {
    Map<Integer, StatusMessage.ReplicaStatus> replicas = new HashMap<>();
    survey
        .workers()
        .forEach(
            (endpoint, worker) -> {
              if (Fault.covers(site.label(), endpoint)) {
                worker.replicas().forEach(replica -> replicas.put(replica.strategy(), replica));
              }
            });
    return replicas;
  }
}
