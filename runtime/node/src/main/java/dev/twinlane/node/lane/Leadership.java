package dev.twinlane.node.lane;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Link;
import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.lane.grant.GrantEvents;
import dev.twinlane.node.lane.grant.Granter;
import dev.twinlane.node.lane.grant.LeaseTraffic;
import dev.twinlane.node.lane.grant.Leases;
import dev.twinlane.node.lane.grant.WorkerHealth;
import dev.twinlane.node.lane.halt.HaltAppender;
import dev.twinlane.node.lane.limits.LimitAppender;
import dev.twinlane.node.lane.sequence.Appender;
import dev.twinlane.node.lane.sequence.HashThinner;
import dev.twinlane.node.lane.sequence.Inputs;
import dev.twinlane.node.lane.sequence.Sequencer;
import dev.twinlane.node.lane.sequence.SignalAppender;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.AuditEntry;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Settings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** All that a lane's leader does beyond replication, for one term. */
final class Leadership {
  private static final int HASHES_TAG = Entry.CODEC.tagOf(Entry.Hashes.class);
  private static final int HELD_TAG = Entry.CODEC.tagOf(Entry.SnapshotsHeld.class);
  private static final int OUTCOME_TAG = Entry.CODEC.tagOf(ChangeEntry.Outcome.class);
  private static final int UNANSWERED_TAG = Entry.CODEC.tagOf(Entry.Unanswered.class);
  private static final int DENIED_TAG = Entry.CODEC.tagOf(AuditEntry.Denied.class);
  private static final int REBOOKED_TAG = Entry.CODEC.tagOf(AuditEntry.Rebooked.class);
  private static final int USAGE_TAG = Entry.CODEC.tagOf(LimitEntry.Usage.class);
  private static final int HALT_TAG = Entry.CODEC.tagOf(Entry.Halt.class);

  private final LaneState state;
  private final Appender appender;
  private final Sequencer sequencer;
  private final GrantEvents grantEvents;
  private final HashThinner thinner;
  private final Leases leases;
  private final Granter granter;
  private final SiteReturn siteReturn;
  private final MoveFinisher moveFinisher;
  private final HaltAppender halts;
  private final SignalAppender signals;

  /** By site and strategy, the last snapshots whose unanswered intents this term has logged. */
  private final Map<Map.Entry<Site, Integer>, Entry.SnapshotsHeld> named = new HashMap<>();

  private final Map<Map.Entry<Site, Integer>, AuditEntry.Denied> denied = new HashMap<>();

  /** By strategy, the last of this term. */
  private final Map<Integer, AuditEntry.Rebooked> rebooked = new HashMap<>();

  /** By strategy, how far the last outcome of this term reaches. */
  private final Map<Integer, Long> outcomesThrough = new HashMap<>();

  private @Nullable Link commander;
  private long commandPosition;
  private AdminMessage.Answer verdict = AdminMessage.Answer.DONE;

  /** The state must reflect the whole log. */
  Leadership(
      ReplicatedLog log,
      LaneState state,
      Site here,
      LeaseTraffic traffic,
      Inputs inputs,
      Settings settings,
      GrantEvents.Output output,
      long nowNs) {
    this.state = state;
    grantEvents = new GrantEvents(output);
    appender = new Appender(log, settings);
    WorkerHealth health = traffic.health;
    sequencer = new Sequencer(state, health, appender, inputs, settings);
    thinner = new HashThinner(state);
    leases =
        new Leases(
            log, state, health, appender, settings, traffic::route, log.inheritedNs(), nowNs);
    leases.confirmRecent(nowNs);
    granter = new Granter(state, traffic.choice, leases, appender, settings, grantEvents);
    siteReturn = new SiteReturn(log, state, appender, here, settings);
    halts = new HaltAppender(state, appender);
    signals = new SignalAppender(state, appender);
    moveFinisher = new MoveFinisher(state, health, appender, settings);
  }

  boolean current() {
    return appender.current();
  }

  /** Logs a checked proposal if there is room. Workers repeat those that are lost. */
  void propose(DirectBuffer buffer, int offset, int length) {
    if (Codec.tag(buffer, offset) == HALT_TAG) {
      halts.propose((Entry.Halt) Entry.CODEC.decode(buffer, offset, length));
    } else if (Codec.tag(buffer, offset) == HASHES_TAG) {
      Entry.Hashes due = thinner.thin((Entry.Hashes) Entry.CODEC.decode(buffer, offset, length));
      if (!due.hashes().isEmpty() && appender.hasRoom()) {
        appender.add(due);
      }
    } else if (Codec.tag(buffer, offset) == USAGE_TAG) {
      limitAppender().propose((LimitEntry.Usage) Entry.CODEC.decode(buffer, offset, length));
    } else if (Codec.tag(buffer, offset) == OUTCOME_TAG) {
      propose((ChangeEntry.Outcome) Entry.CODEC.decode(buffer, offset, length));
    } else if (Codec.tag(buffer, offset) == UNANSWERED_TAG) {
      propose((Entry.Unanswered) Entry.CODEC.decode(buffer, offset, length));
    } else if (Codec.tag(buffer, offset) == DENIED_TAG) {
      propose((AuditEntry.Denied) Entry.CODEC.decode(buffer, offset, length));
    } else if (Codec.tag(buffer, offset) == REBOOKED_TAG) {
      propose((AuditEntry.Rebooked) Entry.CODEC.decode(buffer, offset, length));
    } else if (appender.hasRoom() && !wastesReserve(buffer, offset, length)) {
      if (Codec.tag(buffer, offset) == Report.TAG) {
        sequencer.addCancellation(buffer, offset, length);
      } else {
        appender.add(buffer, offset, length);
      }
    }
  }

  /**
   * Logs a change's outcome. Both twins propose it until it commits, and the first one counts until
   * the twins have agreed. It is logged even if nothing is pending here, since the other site may
   * have gone on from an older release's summary.
   */
  private void propose(ChangeEntry.Outcome outcome) {
    StrategyRecord strategy = state.find(outcome.strategy());
    if (strategy == null || !appender.hasRoom()) {
      return;
    }
    long wanted = strategy.changes.outcomeWantedAt();
    long change = wanted == 0 ? strategy.changes.position() : wanted;
    if (outcome.through() >= change
        && outcomesThrough.getOrDefault(outcome.strategy(), 0L) < change) {
      outcomesThrough.put(outcome.strategy(), outcome.through());
      appender.add(outcome);
    }
  }

  /** A worker whose log node is full or slow repeats the entry, which would use up the reserve. */
  private void propose(AuditEntry.Denied counts) {
    if (appender.hasRoom()
        && !counts.equals(denied.put(Map.entry(counts.site(), counts.strategy()), counts))) {
      appender.add(counts);
    }
  }

  /** Both twins propose each, and the next only once that is committed. */
  private void propose(AuditEntry.Rebooked next) {
    if (appender.hasRoom() && next.isAfter(rebooked.get(next.strategy()))) {
      rebooked.put(next.strategy(), next);
      appender.add(next);
    }
  }

  /**
   * Logs the entry once in a term, since it may be long and the worker repeats it until it commits.
   */
  private void propose(Entry.Unanswered waiting) {
    Entry.SnapshotsHeld held = waiting.held();
    if (appender.hasRoom()) {
      if (!held.equals(named.put(Map.entry(held.site(), held.strategy()), held))) {
        appender.add(waiting);
      }
      byte[] bytes = Entry.CODEC.toBytes(held);
      propose(new UnsafeBuffer(bytes), 0, bytes.length);
    }
  }

  /**
   * Returns whether a proposal should be dropped to save the disk's last room. Cancellations are
   * proposed again when leases resume. A worker whose log node is full repeats snapshots that are
   * already logged.
   */
  private boolean wastesReserve(DirectBuffer buffer, int offset, int length) {
    if (Codec.tag(buffer, offset) == Report.TAG) {
      return appender.resting();
    } else if (appender.roomForTicks() > 0 || Codec.tag(buffer, offset) != HELD_TAG) {
      return false;
    }
    var held = (Entry.SnapshotsHeld) Entry.CODEC.decode(buffer, offset, length);
    StrategyRecord strategy = state.find(held.strategy());
    return strategy != null && held.equals(strategy.held(held.site(), held.worker()));
  }

  LimitAppender limitAppender() {
    return sequencer.limitAppender;
  }

  SignalAppender signals() {
    return signals;
  }

  Leases leases() {
    return leases;
  }

  /** Returns whether a command could be checked against the state and logged now. */
  boolean takesCommands() {
    return commander == null && current() && appender.hasRoom() && limitAppender().isSettled();
  }

  /**
   * Logs checked commands, and answers on {@code link} once they are committed. With nothing to log
   * it waits for the next entry, so that the answer still proves that this is the leader.
   */
  void command(List<Entry> entries, Link link) {
    List<Entry.Deploy> deploys = new ArrayList<>();
    List<Entry> others = new ArrayList<>();
    List<Entry.Halt> ownHalts = new ArrayList<>();
    for (Entry entry : entries) {
      if (entry instanceof Entry.Deploy deploy) {
        deploys.add(deploy);
      } else if (entry instanceof Entry.Halt halt) {
        ownHalts.add(halt);
      } else {
        others.add(entry);
      }
    }
    if (!others.isEmpty() && others.get(0) instanceof LaneChange.Arrive arrive) {
      sequencer.commands.arrive(entries, arrive.baggage(), halts.haltOfAll());
    } else {
      sequencer.commands.deploy(deploys, halts.haltOfAll(), ownHalts.toArray(Entry.Halt[]::new));
      sequencer.commands.command(others);
    }
    if (others.stream().anyMatch(LaneChange.class::isInstance)) {
      signals.onLaneChange();
    }
    answerAt(appender.lastPosition() + (entries.isEmpty() ? 1 : 0), link, AdminMessage.Answer.DONE);
  }

  /**
   * Refuses a command once the next entry is committed. Until then this may be a deposed leader,
   * which has judged by a state that is out of date.
   */
  void refuse(String reason, Link link) {
    answerAt(appender.lastPosition() + 1, link, new AdminMessage.Answer(reason, false));
  }

  void onSyncEnded() {
    appender.flush();
  }

  void onReleased() {
    granter.wake();
  }

  long poll(long nowNs) {
    if (commander != null && state.position >= commandPosition) {
      answer(verdict);
    }
    signals.poll();
    siteReturn.poll(nowNs);
    moveFinisher.poll(nowNs);
    thinner.setDiskLow(appender.diskIsLow());
    sequencer.poll(nowNs);
    long deadlineNs = Math.min(leases.poll(nowNs), granter.poll(nowNs));
    deadlineNs = Math.min(deadlineNs, limitAppender().poll(nowNs));
    deadlineNs = Math.min(deadlineNs, appender.flushUnlessSyncing(nowNs));
    grantEvents.poll(nowNs);
    return deadlineNs;
  }

  void end() {
    sequencer.stop();
    signals.end();
    grantEvents.tell();
    answer(new AdminMessage.Answer("the lane changed leaders before the command committed", true));
  }

  private void answerAt(long position, Link link, AdminMessage.Answer answer) {
    commander = link;
    commandPosition = position;
    verdict = answer;
  }

  private void answer(AdminMessage.Answer answer) {
    AdminMessage.CODEC.send(commander, answer);
    commander = null;
  }
}
