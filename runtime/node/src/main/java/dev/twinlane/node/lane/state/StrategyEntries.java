package dev.twinlane.node.lane.state;

import dev.twinlane.io.About;
import dev.twinlane.node.admin.SignalMessage;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Crossing;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.EntryKinds;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.PeakLoad;
import dev.twinlane.wire.Report;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the entries that concern single strategies to their records in a {@link LaneState}. */
final class StrategyEntries {
  private final LaneState state;
  private final LaneState.Listener listener;

  StrategyEntries(LaneState state, LaneState.Listener listener) {
    this.state = state;
    this.listener = listener;
  }

  void apply(Entry entry) {
    if (entry instanceof Entry.Grant grant) {
      change(
          grant.strategy(),
          strategy -> {
            strategy.right = strategy.right.granted(state.position, grant);
            strategy.repeatable.clear();
            strategy.whyGranted = grant.reason();
          });
    } else if (entry instanceof Entry.Recall recall) {
      changeRight(recall.strategy(), recall.epoch(), GrantState::withRecall);
    } else if (entry instanceof Entry.Release release) {
      changeRight(release.strategy(), release.epoch(), GrantState::withRelease);
    } else if (entry instanceof Entry.SnapshotsHeld held) {
      change(
          held.strategy(),
          strategy -> {
            strategy.hold(held);
            strategy.endAdoptionIfHeld(held.site(), state.position);
            strategy.forgetFilesBefore(state.neededFrom(strategy));
          });
    } else if (entry instanceof Entry.TrustAlone order) {
      change(order.strategy(), strategy -> strategy.trustAlone(order.site(), state.position));
    } else if (entry instanceof Entry.LoneStateCopied news) {
      change(
          news.strategy(), strategy -> strategy.mishaps = strategy.mishaps.withLoneStateCopied());
    } else if (entry instanceof PeakLoad peak) {
      change(peak.strategy(), strategy -> strategy.note(peak));
    } else if (entry instanceof LaneChange step) {
      cross(step);
    } else if (entry instanceof Entry.Abandon order) {
      change(order.strategy(), strategy -> strategy.agreement = strategy.agreement.abandoned());
    } else if (entry instanceof Entry.Move move) {
      change(move.strategy(), strategy -> strategy.move(move.worker(), state.position));
    } else if (entry instanceof Entry.Moved moved) {
      change(moved.strategy(), strategy -> strategy.moved(moved.since()));
    } else if (entry instanceof Entry.Change order) {
      keepJars(order);
      change(
          order.deployment().strategy(),
          strategy ->
              strategy.revise(
                  strategy.changes.with(order, state.position, strategy.current(), state.version()),
                  state.position));
      listener.onPassing(order);
    } else if (entry instanceof ChangeEntry.Outcome outcome) {
      change(
          outcome.strategy(),
          strategy ->
              strategy.revise(strategy.changes.with(outcome, strategy.current()), state.position));
    } else if (entry instanceof Entry.Acknowledge seen) {
      change(
          seen.strategy(),
          strategy ->
              strategy.mishaps =
                  strategy.mishaps.acknowledgedBut(strategy.right.cancellations() - seen.count()));
    } else if (entry instanceof Entry.Rebuild order) {
      change(
          order.strategy(),
          strategy ->
              agree(strategy, strategy.agreement.rebuilding(state.position, Suspension.ASKED)));
    } else if (entry instanceof ChangeEntry.Adopt order) {
      change(
          order.strategy(),
          strategy -> {
            strategy.adopt(order.site(), state.position);
            agree(strategy, strategy.agreement.adopting());
          });
    } else if (entry instanceof Entry.Recheck order) {
      change(
          order.strategy(),
          strategy ->
              agree(strategy, strategy.agreement.rechecking(state.position, order.rebuild())));
    } else if (entry instanceof Entry.Hashes hashes) {
      for (Entry.Hash hash : hashes.hashes()) {
        compare(state.find(hash.strategy()), hashes, hash);
      }
    } else {
      throw EntryKinds.unhandled(entry, LaneState.class);
    }
  }

  private void cross(LaneChange step) {
    if (step instanceof LaneChange.Leave leave) {
      change(
          leave.strategy(),
          strategy ->
              strategy.crossing =
                  leave.lane() == strategy.deployment.lane()
                      ? strategy.crossing.calledOff()
                      : strategy.crossing.leaving(leave.lane(), state.position));
    } else if (step instanceof LaneChange.Left left) {
      change(
          left.strategy(),
          strategy -> strategy.crossing = strategy.crossing.left(left.successor()));
    } else if (step instanceof LaneChange.LateReport late) {
      change(late.strategy(), strategy -> take(late, strategy));
    } else if (step instanceof LaneChange.PassedOn news) {
      change(
          news.strategy(),
          strategy -> strategy.lateReports = strategy.lateReports.withPassedOn(news.count()));
    } else if (step instanceof LaneChange.CarriedSources sources) {
      state.signals.takeOver(
          sources.signals().stream().map(batch -> batch.forStrategy(sources.successor())).toList());
    } else if (step instanceof LaneChange.Arrive arrive) {
      int number = arrive.successor().strategy();
      arrive.baggage().signals().forEach(batch -> state.signals.apply(batch.forStrategy(number)));
      state.manualKeys.takeOver(number, arrive.baggage().manualKeys(), state.timeNs);
      change(
          number,
          strategy -> {
            strategy.crossing =
                Crossing.arrivedFrom(
                    Optional.of(arrive.predecessor())
                        .filter(any -> state.version() >= LaneChange.FOLLOWED_SINCE));
            if (strategy.hold.standsOnlyBy(arrive.baggage().haltsLifted())) {
              strategy.hold = HaltState.NONE;
            }
            strategy.changes =
                ChangeHistory.none(
                    strategy.deployedAt, arrive.operator(), arrive.baggage().formerCode());
          });
    }
  }

  private void take(LaneChange.LateReport late, StrategyRecord strategy) {
    if (late.number() == strategy.lateReports.taken() + 1) {
      strategy.lateReports = strategy.lateReports.withTaken();
      if (strategy.crossing.isFrozen()) {
        state.onReportAfterLeaving(strategy, Report.fromBytes(late.report()));
      }
    }
  }

  private void keepJars(Entry.Change order) {
    StrategyRecord strategy = state.find(order.deployment().strategy());
    if (strategy != null) {
      Stream.of(strategy.current(), order.deployment())
          .filter(version -> !version.retired())
          .forEach(version -> state.changedJars.add(version.jarHash()));
    }
  }

  private void compare(@Nullable StrategyRecord strategy, Entry.Hashes hashes, Entry.Hash hash) {
    if (strategy != null
        && hash.rebuild() == strategy.agreement.rebuild()
        && !strategy.isAdopting(hashes.site().other())) {
      Agreement before = strategy.agreement;
      var published = new Agreement.Published(hashes.site(), hashes.checkpoint(), hash.hash());
      boolean alone =
          state.gone == hashes.site().other()
              || strategy.trustedAlone(hashes.site())
              || strategy.isAdopting(hashes.site());
      agree(strategy, strategy.agreement.with(state.position, published, alone, state.version()));
      if (!before.settled() && state.version() >= SignalMessage.Signalled.DISPUTES_SINCE) {
        strategy.disputedSignals = state.signals.count(strategy.number());
      }
      if (strategy.agreement.rebuild() != before.rebuild()) {
        strategy.mishaps = strategy.mishaps.withMismatch(state.timeNs);
      }
      if (strategy.agreement.agreed() > before.agreed() && !strategy.isAdopting(hashes.site())) {
        strategy.changes = strategy.changes.onAgreed(hashes.checkpoint(), state.position);
      }
      // A hash that only waits for its twin's is no news to a worker.
      if (!strategy.agreement.sameVerdict(before)) {
        listener.onChanged(strategy);
      }
    }
  }

  private void agree(StrategyRecord strategy, Agreement agreement) {
    String reason = agreement.suspended();
    if (!reason.isEmpty() && !reason.equals(strategy.agreement.suspended())) {
      listener.onAlarm(
          About.numbered(strategy.number()),
          "strategy " + strategy.deployment.name() + " is suspended: " + reason);
    }
    strategy.agreement = agreement;
  }

  private void changeRight(int number, long epoch, UnaryOperator<GrantState> change) {
    change(
        number,
        strategy ->
            strategy.right =
                strategy.right.epoch() == epoch ? change.apply(strategy.right) : strategy.right);
  }

  private void change(int number, Consumer<StrategyRecord> change) {
    StrategyRecord strategy = state.find(number);
    if (strategy != null) {
      change.accept(strategy);
      listener.onChanged(strategy);
    }
  }
}
