package dev.twinlane.replay;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.Replayer;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.SavedState;
import dev.twinlane.engine.SubscribedSymbols;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.io.BadInputException;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.ReplicaEntries;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Candidate} beside the replay of a live strategy, record by record. It gets all that
 * the log tells the live one, at the same positions, but only reports of orders that it has too.
 */
final class Shadow {
  private static final int CHANGE_TAG = Entry.CODEC.tagOf(Entry.Change.class);

  private final Origin origin;
  private final ReplayGroup live;
  private final Candidate candidate;
  private final Comparison comparison;
  private final ShadowVenue venue =
      new ShadowVenue(this::instrument, symbolId -> liveReplica().session(symbolId));
  private final List<Order> liveIntents = new ArrayList<>();
  private final List<Order> liveUnsent = new ArrayList<>();
  private final List<Order> ownIntents = new ArrayList<>();
  private final Report report = new Report();
  private @Nullable Running running;

  private record Running(Replica replica, Replayer replayer, ShadowOrders orders) {}

  Shadow(Origin origin, ReplayGroup live, Candidate candidate, Comparison comparison) {
    this.origin = origin;
    this.live = live;
    this.candidate = candidate;
    this.comparison = comparison;
  }

  /** Starts the candidate as if it had been deployed in the live one's place. */
  void startAtOrigin() {
    Replica original = origin.replica();
    if (origin.isSnapshot() || original.deployment().data().containsKey(SavedState.DATA_SET)) {
      takeOver(original.position());
      return;
    }
    Deployment own = candidate.inPlaceOf(original.deployment());
    Artifacts artifacts = artifacts(own, original.deployment());
    Replica replica =
        Replica.start(own, original.position(), artifacts.code().get(), artifacts.data());
    if (!replica.fault().isEmpty()) {
      throw new BadInputException(own.className() + " does not start: " + replica.fault());
    }
    replica.checkParametersBeyond(original.deployment());
    start(replica, "as if it had been deployed in place of " + own.name());
  }

  /** Starts the candidate on a copy of the live state, as an upgrade at this position would. */
  void takeOver(long position) {
    Deployment former = liveReplica().deployment();
    Deployment own = candidate.inPlaceOf(former);
    own.checkFollows(former);
    Artifacts old = origin.code().apply(former);
    Artifacts artifacts = artifacts(own, former);
    // A change would only say that the class cannot be used, and not why.
    Strategy unused = artifacts.code().get();
    Memory state = liveReplica().memory().duplicate();
    // The upgrade needs a position, and shares it with the last record.
    Replica copy = Replica.resume(former, position - 1, old.code().get(), old.data(), state);
    Replica.Rehearsal trial = copy.rehearse(Entry.Change.Action.UPGRADE, own, artifacts);
    if (!trial.problem().isEmpty()) {
      throw new BadInputException("the upgrade of " + own.name() + " fails: " + trial.problem());
    }
    Entry.Change upgrade = new Entry.Change(Entry.Change.Action.UPGRADE, former, 0, "");
    start(
        change(copy, replayer(copy), upgrade, position), "on a copy of the state of " + own.name());
  }

  private void start(Replica replica, String how) {
    running = new Running(replica, replayer(replica), new ShadowOrders(replica, venue, comparison));
    comparison.onStart(replica, how);
    live.watch(
        new Replayer.Listener() {
          @Override
          public void onIntent(Replica source, Order order) {
            liveIntents.add(copy(order));
          }

          @Override
          public void onOutcome(Replica source, Order order, Report.Type outcome) {
            if (outcome == Report.Type.CANCELLED_UNSENT) {
              liveUnsent.add(copy(order));
            }
          }
        });
  }

  /** Returns the candidate's replica, once it has started. */
  Optional<Replica> replica() {
    return Optional.ofNullable(running).map(Running::replica);
  }

  Replica liveReplica() {
    return live.members().iterator().next().replica();
  }

  /** Follows a record that the live replica has just been given. */
  void apply(DirectBuffer records, int at) {
    venue.apply(records, at);
    Running now = running;
    if (now == null) {
      return;
    }
    int tag = Records.tag(records, at);
    long position = Records.position(records, at);
    if (tag == Report.TAG) {
      now.replayer.advanceTo(position);
      report.read(records, Records.body(at), Records.bodyLength(records, at));
      if (report.order.strategy == now.replica.strategy()) {
        applyLiveReport(now);
      }
    } else if (tag == CHANGE_TAG
        && ReplicaEntries.addressee(records, at) == now.replica.strategy()) {
      Entry.Change change = (Entry.Change) Records.entry(records, at);
      Replica next = change(now.replica, now.replayer, change, position);
      now = new Running(next, replayer(next), now.orders);
      running = now;
    } else {
      now.replayer.apply(records, at);
    }
    liveUnsent.clear();
    compareIntents(now);
    for (Report answer = venue.nextReport(); answer != null; answer = venue.nextReport()) {
      answer.epoch = now.replica.epoch();
      now.replayer.applyBetweenRecords(answer);
      compareIntents(now);
    }
  }

  private void applyLiveReport(Running now) {
    if (report.type == Report.Type.FENCED) {
      now.replayer.applyBetweenRecords(report);
    } else if (report.type == Report.Type.CANCELLED_UNSENT) {
      // The shadow may have some legs of the group and lack its first.
      for (Order unsent : liveUnsent) {
        report.order.copyFrom(unsent);
        passOnReport(now);
      }
    } else {
      passOnReport(now);
    }
  }

  private void passOnReport(Running now) {
    if (now.orders.translate(report)) {
      now.replayer.applyBetweenRecords(report);
      now.orders.onBooked(report.order, now.replica);
    }
  }

  private void compareIntents(Running now) {
    if (!liveIntents.isEmpty() || !ownIntents.isEmpty()) {
      now.orders.compare(liveIntents, liveReplica(), ownIntents, now.replica);
      liveIntents.clear();
      ownIntents.clear();
    }
  }

  /** Applies a change of the live strategy, but keeps the candidate's code and terms. */
  private Replica change(Replica replica, Replayer replayer, Entry.Change change, long position) {
    Deployment own = candidate.inPlaceOf(change.deployment());
    Entry entry = new Entry.Change(change.action(), own, change.number(), change.operator());
    ExpandableArrayBuffer record = new ExpandableArrayBuffer();
    Records.putHeader(record, 0, position, Entry.CODEC.encode(entry, record, Records.body(0)));
    replayer.apply(record, 0);
    return replica.stoppedBy().isEmpty()
        ? replica
        : ReplayGroup.revise(replica, artifacts(own, change.deployment()));
  }

  private Artifacts artifacts(Deployment own, Deployment ofLive) {
    return candidate.artifacts(own, origin.code().apply(ofLive));
  }

  private Replayer replayer(Replica replica) {
    return new Replayer(
        List.of(replica),
        new Replayer.Listener() {
          @Override
          public void onIntent(Replica source, Order order) {
            ownIntents.add(copy(order));
          }

          @Override
          public void onOutcome(Replica source, Order order, Report.Type outcome) {
            // A leg that only the shadow has shares the fate of its group.
            if (outcome == Report.Type.CANCELLED_UNSENT) {
              venue.withdraw(order.id);
            }
          }
        });
  }

  private @Nullable Instrument instrument(int symbolId) {
    SubscribedSymbols symbols = (running == null ? liveReplica() : running.replica).subscription();
    int symbol = symbols.symbol(symbolId);
    return symbol < 0 ? null : symbols.instrument(symbol);
  }

  static Order copy(Order order) {
    Order copy = new Order();
    copy.copyFrom(order);
    return copy;
  }
}
