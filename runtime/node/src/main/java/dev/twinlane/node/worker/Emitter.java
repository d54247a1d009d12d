package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.orders.Outbox;
import dev.twinlane.io.Environment;
import dev.twinlane.node.venue.Venue;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Staleness;
import dev.twinlane.wire.Submission;
import dev.twinlane.wire.VenueMessage;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Sends one strategy's intents under one grant. It never outlives the grant, the exchange
 * connection or the replica, so what it remembers of this epoch is complete.
 */
final class Emitter {
  /** A replica that reads its grant this long after the control link told of it is behind. */
  private static final long BEHIND_NS = 100_000_000L;

  /**
   * On a crowded link, each strategy may still send so many intents each time the gateway has read
   * on. So a burst waits in its outbox, where it holds up no other strategy.
   */
  private static final int SHARE_OF_A_CROWDED_LINK = 16;

  /** What all of a worker's emitters share. */
  record Means(Environment environment, Venue venue, Lease lease, Proposer proposer) {}

  /** What becomes of an intent. While one waits, so do all behind it. */
  private enum Step {
    SEND,
    /** An earlier emitter has sent it, and its outcome is still to come. */
    SKIP,
    CANCEL,
    /** It is a later leg, which the cancellation of the first covers. */
    CANCEL_WITH_FIRST,
    AWAIT_LEASE,
    AWAIT_ECHO,
    AWAIT_LIFTING,
    AWAIT_ROOM,
    /** A halt holds this leg, but the first is sent. Once that is answered, it stands alone. */
    AWAIT_ANSWER
  }

  private final Means means;
  private Replica replica;
  private final long epoch;
  private final Submission submission = new Submission();
  private final Report cancellation = new Report();
  private final Order oldest = new Order();
  private final Order reread = new Order();
  private final Order leg = new Order();
  private final Cancellations cancellations = new Cancellations();

  private final long grantedNs;

  /** Whether the replica was level with the log when it read its grant. */
  private boolean level;

  private boolean fenceSent;

  /** The highest ID that the venue took before the fence, or -1 until it has said so. */
  private long answeredId = -1;

  /**
   * Whether it has started on the venue's direct answer, and has not yet read its {@code FENCED} in
   * the log.
   */
  private boolean resumed;

  private VenueMessage.@Nullable Inherited inherited;

  /**
   * When the gateway let it trade. A halt at the gateway does not revoke a fence that is still on
   * its way, so the emitter waits for a lease that was asked for after this time. That lease proves
   * that the worker has missed no confirmed halt.
   */
  private long inheritedNs = Long.MIN_VALUE;

  /** Every intent up to this one was either sent or cancelled, and is never looked at again. */
  private long decidedId;

  private boolean lastCancelled;
  private long sentLately;
  private long sentLatelyAtRead;

  /** The last decided intent that was a single order or a group's first leg. */
  private long lastFirstId;

  /**
   * The intents that the venue refused as too late, and whose cancellation is still to be proposed.
   */
  private final LongArrayQueue tooLate = new LongArrayQueue();

  Emitter(Means means, Replica replica, long epoch) {
    this.means = means;
    this.replica = replica;
    this.epoch = epoch;
    grantedNs = means.environment.nowNs();
    submission.epoch = epoch;
    cancellation.epoch = epoch;
    cancellation.type = Report.Type.CANCELLED_UNSENT;
  }

  /** Goes on with the new replica after a change of the strategy. */
  void follow(Replica next) {
    replica = next;
  }

  /** Returns whether it knows which intents no earlier emitter got to the exchange. */
  boolean live() {
    return replica.epoch() == epoch
        && (resumed || replica.fencedEpoch() == epoch)
        && (inherited != null || !means.venue.isGateway());
  }

  /** Returns its epoch while it is live on the venue's direct answer alone, and otherwise 0. */
  long earlyEpoch() {
    return resumed ? epoch : 0;
  }

  /** Keeps the venue's answer for the next {@link #emit}, since the replica may be busy now. */
  void onAnswer(VenueMessage.Answer answer) {
    if (answer.epoch() != epoch) {
      return;
    }
    if (answer instanceof VenueMessage.LastTaken last) {
      answeredId = last.id();
    } else if (answer instanceof VenueMessage.Inherited earlier) {
      inherited = earlier;
      inheritedNs = means.environment.nowNs();
    } else if (answer instanceof VenueMessage.TooLate late) {
      tooLate.addLong(late.id());
    }
  }

  /**
   * Does all that it can now. Returns false if it must be asked again without being woken.
   *
   * @param heldBelow of the intents from entries below this position, only cancels may be sent
   * @param halted whether later intents must wait. The log has yet to say where the halt stands, or
   *     the replica has read of its lifting before the control link has
   */
  boolean emit(long heldBelow, boolean halted) {
    while (!tooLate.isEmpty()) {
      long id = tooLate.pollLong();
      proposeCancellation(id, Report.Unsent.REFUSED_AS_LATE);
      lastCancelled |= id == lastFirstId;
    }
    if (!fenceSent && replica.epoch() == epoch) {
      level |= means.environment.nowNs() - grantedNs < BEHIND_NS;
      if (!means.lease.valid()) {
        return false;
      }
      fenceSent = true;
      declareOutbox();
      means.venue.fence(
          replica.strategy(), epoch, replica.deployment().series(), replica.deployment().name());
    }
    if (!live() && level && answeredId >= 0) {
      resume();
    } else if (resumed && replica.fencedEpoch() == epoch) {
      cancelPassedOver();
    }
    Outbox outbox = replica.outbox();
    Order order = submission.order;
    while (live() && outbox.next(decidedId, order)) {
      Step step = decide(order, heldBelow, halted);
      switch (step) {
        case SEND -> send();
        case CANCEL -> proposeCancellation(order.id, whyCancelled(order, heldBelow));
        case SKIP, CANCEL_WITH_FIRST -> {}
        case AWAIT_LIFTING -> {
          return true; // A new standing wakes the slot.
        }
        case AWAIT_LEASE, AWAIT_ECHO, AWAIT_ROOM, AWAIT_ANSWER -> {
          return false;
        }
      }
      lastCancelled = step != Step.SEND && step != Step.SKIP;
      decidedId = order.id;
      lastFirstId = order.linked ? lastFirstId : order.id;
    }
    return true;
  }

  private void declareOutbox() {
    for (long id = 0; means.venue.isGateway() && replica.outbox().next(id, leg); id = leg.id) {
      means.venue.declare(epoch, leg);
    }
  }

  /**
   * Resumes after the last intent that the venue says it took, one commit before the log confirms
   * that. The venue takes intents in order, so it took no later one, and the fence keeps the old
   * emitter from sending any.
   *
   * <p>It waits for the log in three cases: that intent is unknown here, which means that history
   * was lost; the next intent is a later leg, whose fate depends on the answer to the first; or the
   * replica is behind.
   */
  private void resume() {
    Outbox outbox = replica.outbox();
    Order order = submission.order;
    boolean known =
        answeredId == outbox.lastTakenId()
            || (outbox.next(answeredId - 1, order) && order.id == answeredId);
    if (known && !(outbox.next(answeredId, order) && order.linked)) {
      resumed = true;
      decidedId = answeredId;
    }
  }

  /**
   * Cancels the skipped intents that are still in the outbox. All earlier answers have been read by
   * now, so the venue never took them.
   */
  private void cancelPassedOver() {
    resumed = false;
    Order order = submission.order;
    for (long id = 0; replica.outbox().next(id, order) && order.id <= answeredId; id = order.id) {
      if (!order.linked) {
        proposeCancellation(order.id, Report.Unsent.PASSED_OVER);
      }
    }
  }

  /** Says what to do with the next intent of the outbox. It changes nothing. */
  private Step decide(Order order, long heldBelow, boolean halted) {
    if (!means.lease.valid() || means.lease.askedNs() < inheritedNs) {
      return Step.AWAIT_LEASE;
    } else if (!means.venue.echoing()) {
      return Step.AWAIT_ECHO;
    } else if (inherited != null && inherited.awaits(order)) {
      return Step.SKIP;
    }
    boolean stoppable = order.kind != Order.Kind.CANCEL;
    boolean held = isHeld(order, heldBelow);
    if (halted && stoppable && !held) {
      return Step.AWAIT_LIFTING;
    } else if (!order.linked) {
      if (held || overtaken(order) || stale(order)) {
        return Step.CANCEL;
      }
      return means.venue.isCrowded() && sentLately() >= SHARE_OF_A_CROWDED_LINK
          ? Step.AWAIT_ROOM
          : Step.SEND;
    } else if (lastCancelled) {
      return Step.CANCEL_WITH_FIRST;
    }
    return held ? Step.AWAIT_ANSWER : Step.SEND;
  }

  /**
   * Returns whether the venue has already taken a later intent. Suppose that an earlier emitter
   * cancels intent 1, sends intent 2, and loses its grant before the cancellation is logged. That
   * is then void, so intent 1 is still in the outbox here. Sending it now would put it behind
   * intent 2, against P3. At a gateway this is checked for each leg, against the last intent that
   * its venue took.
   */
  private boolean overtaken(Order order) {
    if (inherited == null) {
      return order.id < replica.outbox().lastTakenId();
    }
    boolean overtaken = inherited.overtakes(order);
    for (long id = order.id; replica.outbox().next(id, leg) && leg.linked; id = leg.id) {
      overtaken |= inherited.overtakes(leg);
    }
    return overtaken;
  }

  /**
   * Seals the order with a checksum from a second read of the outbox, so that the venue refuses an
   * order that was corrupted on its way.
   */
  private void send() {
    if (!replica.outbox().next(decidedId, reread)) {
      return; // The replica is damaged, and its outbox shows nothing more.
    }
    submission.seal(reread);
    sentLately = sentLately() + 1;
    sentLatelyAtRead = means.venue.intentsRead();
    means.venue.send(submission);
    if (submission.order.cause == Order.Cause.TICK) {
      means.environment.orderSent(ageNs(submission.order));
    }
  }

  /** Returns how many intents it has sent since the gateway was last known to read on. */
  private long sentLately() {
    return sentLatelyAtRead == means.venue.intentsRead() ? sentLately : 0;
  }

  /** A cancellation is committed, though the replica may be far from reading it. */
  void onCancelled(long underEpoch, long id) {
    if (underEpoch == epoch) {
      cancellations.onCommitted(id);
    }
  }

  /** Proposes again each cancellation that was lost on its way to the log. */
  void repeatCancellations() {
    long id;
    while ((id = cancellations.nextLost(means.lease.askedNs())) != 0) {
      proposeCancellation(id, cancellations.forget(id));
    }
  }

  private boolean stale(Order order) {
    long arrivalNs = means.venue.clock().latestArrivalNs(means.environment.nowNs());
    return Staleness.isStale(order, arrivalNs, means.venue.dayEndedNs());
  }

  /** Returns how old an intent that is sent now should be when it reaches the venue. */
  private long ageNs(Order order) {
    return means.venue.arrivalTimeNs(means.environment.nowNs()) - order.causeTimeNs;
  }

  private Report.Unsent whyCancelled(Order order, long heldBelow) {
    if (isHeld(order, heldBelow)) {
      return Report.Unsent.HALTED;
    }
    return overtaken(order) ? Report.Unsent.PASSED_OVER : Report.Unsent.EXPIRED;
  }

  private static boolean isHeld(Order order, long heldBelow) {
    return order.kind != Order.Kind.CANCEL && OrderIds.position(order.id) < heldBelow;
  }

  private void proposeCancellation(long id, Report.Unsent reason) {
    if (replica.outbox().next(id - 1, cancellation.order) && cancellation.order.id == id) {
      long nowNs = means.environment.nowNs();
      replica.outbox().next(0, oldest);
      cancellation.sequence = oldest.id;
      cancellation.setUnsent(reason);
      cancellation.timeNs = means.venue.arrivalTimeNs(nowNs);
      means.proposer.propose(cancellation, replica.outbox());
      cancellations.onProposed(id, reason, nowNs);
    }
  }
}
