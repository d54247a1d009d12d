package dev.twinlane.node.lane;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Link;
import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.HaltMessage;
import dev.twinlane.node.admin.LaneChangeMessage;
import dev.twinlane.node.admin.SignalMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.lane.command.Commands;
import dev.twinlane.node.lane.command.LaneRoom;
import dev.twinlane.node.lane.command.Turns;
import dev.twinlane.node.lane.halt.HaltRelay;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.SignalSources;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Topology;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Answers what operators ask of one lane of a log node. */
final class OperatorRequests {
  /** The parts of the lane that change while it runs, or that only the lane can reach. */
  interface Owner {
    LaneState state();

    @Nullable Leadership leadership();

    AdminMessage status(StatusMessage.GetStatus get);

    int workers();

    void declarePeerGone();

    void readBack(boolean withArchivedLog);
  }

  private final Topology topology;
  private final Site site;
  private final int lane;
  private final ReplicatedLog log;
  private final LaneFiles files;
  private final HaltRelay halts;
  private final Owner owner;
  private final Turns turns = new Turns();

  OperatorRequests(
      Topology topology,
      Site site,
      int lane,
      ReplicatedLog log,
      LaneFiles files,
      HaltRelay halts,
      Owner owner) {
    this.topology = topology;
    this.site = site;
    this.lane = lane;
    this.log = log;
    this.files = files;
    this.halts = halts;
    this.owner = owner;
  }

  void onRequest(Link link, AdminMessage request, long nowNs) {
    LaneState state = owner.state();
    Leadership leadership = owner.leadership();
    if (request instanceof StatusMessage.GetStatus get) {
      AdminMessage.CODEC.send(link, owner.status(get));
    } else if (request instanceof DeployMessage.Describe describe) {
      StrategyRecord strategy = state.find(describe.strategy());
      AdminMessage.CODEC.send(
          link,
          strategy == null
              ? new AdminMessage.Answer("it knows no such strategy", true)
              : strategy.describe());
    } else if (request instanceof LaneChangeMessage.GetPassage get) {
      AdminMessage.CODEC.send(link, passage(get.strategy()));
    } else if (request instanceof LaneChangeMessage.GetStandingOrders) {
      AdminMessage.CODEC.send(link, state.standingOrders(topology.lanes()));
    } else if (request instanceof AdminMessage.GetVersion) {
      AdminMessage.CODEC.send(link, new AdminMessage.Version(state.versionToLead()));
    } else if (request instanceof SignalMessage.GetSignals) {
      AdminMessage.CODEC.send(link, new SignalMessage.Signals(state.signals.lastOfEachStrategy()));
    } else if (request instanceof LaneChangeMessage.GetSources get) {
      AdminMessage.CODEC.send(
          link,
          new SignalMessage.Signals(
              state.signals.latestOf(get.strategy(), SignalSources.MOST_IN_A_MESSAGE)));
    } else if (request instanceof SignalMessage.Publish publish) {
      onPublish(link, publish);
    } else if (request instanceof DeployMessage.TakeTurn wish) {
      AdminMessage.CODEC.send(link, turns.onRequest(wish, leadership != null, nowNs));
    } else if (request instanceof DeployMessage.GetRoom) {
      AdminMessage.CODEC.send(link, new LaneRoom(state).taken());
    } else if (request instanceof DeployMessage.GetClaims get) {
      AdminMessage.CODEC.send(
          link,
          new DeployMessage.Claims(
              get.names().stream().map(state.claims::get).filter(Objects::nonNull).toList()));
    } else if (request instanceof HaltMessage.Latch latch) {
      halts.onRequest(
          latch,
          leadership != null,
          answer -> AdminMessage.CODEC.send(link, answer.withLanes(topology.lanes())));
    } else if (request instanceof HaltMessage.GetFreed get) {
      AdminMessage.CODEC.send(link, halts.freed(get.strategy()));
    } else if (request instanceof AdminMessage.Vouch vouch) {
      AdminMessage.CODEC.send(link, new AdminMessage.Answer(log.vouch(vouch.moved()), false));
    } else if (request instanceof AdminMessage.ReadBack wish) {
      owner.readBack(wish.withArchivedLog());
      AdminMessage.CODEC.send(link, AdminMessage.Answer.DONE);
    } else if (request instanceof DeployMessage.PutJar put) {
      if (put.jar().length > AdminMessage.MAX_JAR_BYTES) {
        throw new BadInputException(
            "a jar may have at most " + AdminMessage.MAX_JAR_BYTES + " bytes");
      }
      files
          .jars()
          .put(
              put.jar(),
              refusal -> AdminMessage.CODEC.send(link, new AdminMessage.Answer(refusal, false)));
    } else if (!(request instanceof AdminMessage.Command command)) {
      throw new BadInputException("a log node does not take that request");
    } else {
      onCommand(link, command);
    }
  }

  /**
   * Returns what a change of lanes needs to know. Only a leader answers, since a node that has just
   * restarted may not have applied all confirmed steps.
   */
  private AdminMessage passage(int number) {
    LaneState state = owner.state();
    StrategyRecord strategy = state.find(number);
    if (owner.leadership() == null) {
      return new AdminMessage.Answer("lane " + lane + " is not led from " + site.label(), true);
    }
    return strategy == null
        ? new AdminMessage.Answer("no such strategy in lane " + lane, false)
        : state.passage(strategy);
  }

  private void onPublish(Link link, SignalMessage.Publish publish) {
    Leadership leadership = owner.leadership();
    if (leadership == null || !leadership.current()) {
      String why = "lane " + lane + " is not led from " + site.label();
      AdminMessage.CODEC.send(link, new AdminMessage.Answer(why, true));
    } else {
      leadership.signals().publish(publish, link);
    }
  }

  private void onCommand(Link link, AdminMessage.Command command) {
    LaneState state = owner.state();
    Leadership leadership = owner.leadership();
    if (Commands.declaresGone(command, state, site.other())) {
      if (log.storesLessThanPeer()) {
        String why = site.label() + "'s own disk is failing, so it gives up no other site";
        AdminMessage.CODEC.send(link, new AdminMessage.Answer(why, true));
        return;
      }
      owner.declarePeerGone();
    }
    if (leadership == null || !leadership.takesCommands()) {
      String why = leadership == null ? "is not led from " + site.label() : "is busy";
      AdminMessage.CODEC.send(link, new AdminMessage.Answer("lane " + lane + " " + why, true));
      return;
    }
    try {
      leadership.command(
          new Commands(owner.workers(), lane, files.jars(), files.data())
              .check(command, state, site),
          link);
    } catch (BadInputException e) {
      leadership.refuse(String.valueOf(e.getMessage()), link);
    }
  }
}
