package dev.twinlane.node.lane.command;

import dev.twinlane.node.lane.sequence.Appender;
import dev.twinlane.node.lane.sequence.Sequencer;
import dev.twinlane.node.lane.sequence.WantedSymbols;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Finalize;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.LimitEntry;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Logs operators' commands for one term, each with the entries that must share its batch. */
public final class CommandAppender {
  private static final long WAIT_FOR_PRICES_NS = 1_000_000_000L;

  private final Sequencer sequencer;
  private final LaneState state;
  private final Appender appender;
  private final WantedSymbols wanted;
  private Optional<Entry.ReduceOnly> reduceAll;

  public CommandAppender(
      Sequencer sequencer, LaneState state, Appender appender, WantedSymbols wanted) {
    this.sequencer = sequencer;
    this.state = state;
    this.appender = appender;
    this.wanted = wanted;
    reduceAll = state.reduceAll;
  }

  /**
   * Logs deployments. From here on their ticks are logged.
   *
   * <p>A new replica sees nothing from before its deployment, so a halt or reduce-only of all is
   * repeated for it, and then the rules and the open. They share its batch, or a change of leader
   * could keep it and lose them.
   */
  public void deploy(
      List<Entry.Deploy> deploys, Optional<Entry.Halt> haltOfAll, Entry.Halt... ownHalts) {
    for (int i = 0; i < deploys.size(); i++) {
      addDeployment(deploys.get(i));
      String name = deploys.get(i).deployment().name();
      Stream.of(ownHalts).filter(halt -> halt.covers(name)).forEach(appender::addLeavingOpen);
      repeatFor(name, haltOfAll, reduceAll);
      if (appender.full() || i == deploys.size() - 1) {
        sequencer.addRulesAndOpen();
      }
    }
    wanted.publish();
  }

  /** Likewise for the entries of an arrival from another lane, of which the first deploys it. */
  public void arrive(
      List<Entry> entries, LaneChange.Baggage baggage, Optional<Entry.Halt> haltOfAll) {
    Entry.Deploy deploy = (Entry.Deploy) entries.get(0);
    addDeployment(deploy);
    entries.stream().skip(1).forEach(appender::addLeavingOpen);
    boolean lifted = state.halts.all().standsOnlyBy(baggage.haltsLifted());
    repeatFor(
        deploy.deployment().name(),
        haltOfAll.filter(halt -> !lifted || !baggage.haltsLifted().contains(halt.id())),
        reduceAll.filter(order -> !baggage.isExemptFrom(order)));
    sequencer.addRulesAndOpen();
    wanted.publish();
  }

  private void addDeployment(Entry.Deploy deploy) {
    Deployment deployment = deploy.deployment();
    appender.addLeavingOpen(deploy);
    sequencer.onDeployed();
    wanted.onLogged(appender.lastPosition(), deployment);
    if (sequencer.isOpen()) {
      appender.addLeavingOpen(
          new Entry.LateStart(deployment.strategy(), sequencer.logTimeNs() + WAIT_FOR_PRICES_NS));
    }
    sequencer.limitAppender.behind(deploy).ifPresent(appender::addLeavingOpen);
  }

  private void repeatFor(
      String name, Optional<Entry.Halt> halt, Optional<Entry.ReduceOnly> reduce) {
    halt.ifPresent(order -> appender.addLeavingOpen(order.repeatedFor(name)));
    reduce.ifPresent(order -> appender.addLeavingOpen(order.repeatedFor(name)));
  }

  /** Logs any other command. Its ID shares the last batch, so that a repeat is known as one. */
  public void command(List<Entry> entries) {
    for (int i = 0; i < entries.size(); i++) {
      command(entries.get(i));
      boolean idFollows = i + 1 < entries.size() && entries.get(i + 1) instanceof Entry.Commanded;
      if (appender.full() && !idFollows) {
        appender.flush();
      }
    }
  }

  public void command(Entry entry) {
    if (entry instanceof Finalize order) {
      // They share a batch, or a change of leader could keep the order and lose its effect.
      appender.addLeavingOpen(order);
      sequencer.raiseVersion(order.version());
      sequencer.addRulesAndOpen();
      return;
    } else if (entry instanceof LimitEntry.Policy policy) {
      sequencer.limitAppender.command(policy);
      return;
    }
    appender.addLeavingOpen(entry);
    if (entry instanceof Entry.Change change) {
      wanted.onLogged(appender.lastPosition(), change.deployment());
      wanted.publish();
      sequencer.limitAppender.behind(change).forEach(appender::addLeavingOpen);
    } else if (entry instanceof Entry.ReduceOnly order) {
      reduceAll = order.standingForAll(reduceAll);
    }
  }
}
