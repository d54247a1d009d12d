package dev.twinlane.node.worker;

import static dev.twinlane.wire.Report.Type.ACCEPTED;
import static dev.twinlane.wire.Report.Type.CANCELLED_UNSENT;
import static dev.twinlane.wire.Report.Unsent.EXPIRED;
import static dev.twinlane.wire.Report.Unsent.REFUSED_AS_LATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.VenueMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The rules of takeover and emitting, one at a time. A lease is 150 ms, and an intent lasts 500.
 */
class EmitterTest {
  private final WorkerRig rig = new WorkerRig();

  @Test
  void holderSendsOnlyWhatIsLeftOnceItsOwnFenceIsAnswered() {
    rig.grantToTwinAheadOfTheStream();
    long old = rig.log.lastPosition();
    long taken = fresh();
    long left = fresh();
    long epoch = rig.grant();
    assertThat(rig.sent).as("sent before any fence was answered").isEmpty();
    rig.fenced(old);
    assertThat(rig.sent).as("sent on the last holder's fence").isEmpty();
    rig.outcome(ACCEPTED, old, taken);
    rig.fenced(epoch);
    assertThat(rig.sent).containsExactly(left);
  }

  @Test
  void venuesAnswerLetsTheHolderStartBehindTheLastIntentTaken() {
    rig.grantToTwinAheadOfTheStream();
    long old = rig.log.lastPosition();
    long passedOver = fresh();
    long taken = fresh();
    long left = fresh();
    long epoch = rig.grant();
    rig.lastTaken(epoch, taken);
    assertThat(rig.sent).as("sent on the answer").containsExactly(left);
    assertThat(rig.cancelled).isEmpty();

    rig.outcome(ACCEPTED, old, taken);
    rig.fenced(epoch);
    assertThat(rig.cancelled).as("cancelled once fenced").containsOnly(passedOver);
    assertThat(rig.sent).containsExactly(left);
  }

  @Test
  void holderThatIsBehindWaitsUntilItHasReadFenced() {
    long epoch = rig.grantAheadOfTheStream(300);
    assertThat(rig.fences).as("fences before it has read its grant").isEmpty();
    long intent = fresh();
    assertThat(rig.fences).containsExactly(epoch);
    rig.lastTaken(epoch, 0);
    assertThat(rig.sent).as("sent before it has caught up").isEmpty();
    rig.fenced(epoch);
    assertThat(rig.sent).containsExactly(intent);
  }

  @Test
  void answerThatTheReplicaCannotPlaceStartsNothing() {
    long pair = rig.tick(WorkerRig.PAIR_PRICE, 0);
    fresh();
    long epoch = rig.grant();
    rig.lastTaken(epoch - 1, 0);
    assertThat(rig.sent).as("sent on the answer of another epoch").isEmpty();
    rig.lastTaken(epoch, pair + 7);
    assertThat(rig.sent).as("sent though history is lost").isEmpty();
    rig.lastTaken(epoch, pair);
    assertThat(rig.sent).as("a leg sent before its first is answered").isEmpty();
  }

  @Test
  void overtakenIntentIsCancelledHoweverFresh() {
    rig.grantToTwinAheadOfTheStream();
    long old = rig.log.lastPosition();
    long passedOver = fresh();
    rig.outcome(ACCEPTED, old, fresh());
    start();
    assertThat(rig.sent).as("sent behind a later intent").isEmpty();
    assertThat(rig.cancelled).containsOnly(passedOver);
  }

  @Test
  void whatAnotherVenueHasTakenOvertakesOnlyAnIntentWithALegThere() {
    rig.log.addTick(rig.world.nowNs(), WorkerRig.FAR_SYMBOL, 3);
    long single = fresh();
    long pair = rig.tick(WorkerRig.FAR_PAIR_PRICE, 0);
    long takenAtTheSecond = pair + 2;
    long epoch = rig.grant();
    rig.answer(
        new VenueMessage.Inherited(0, epoch, new long[] {-1, takenAtTheSecond}, new long[0]));
    rig.fenced(epoch);
    rig.runMs(100);
    assertThat(rig.sent).as("sent to the first venue").containsExactly(single);
    assertThat(rig.cancelled).containsOnly(pair);
  }

  @Test
  void lapsedLeaseHoldsTheQueueWhichThenGoesInLogOrder() {
    start();
    rig.renewing = false;
    rig.runMs(150);
    List<Long> held = List.of(fresh(), fresh(), fresh());
    assertThat(rig.sent).as("sent without a lease").isEmpty();
    rig.renewing = true;
    rig.runMs(50);
    assertThat(rig.sent).as("sent once renewed").containsExactlyElementsOf(held);
  }

  @Test
  void sentIntentIsNeverCancelledHoweverLateItsAnswer() {
    start();
    long id = fresh();
    rig.runMs(2_000);
    assertThat(rig.sent).containsExactly(id);
    assertThat(rig.cancelled).as("cancelled in flight").isEmpty();
  }

  @Test
  void intentOfADayThatHasEndedIsCancelledHoweverFresh() {
    start();
    rig.dayEndedNs = rig.world.nowNs() + rig.exchangeAheadNs;
    rig.runMs(30);
    long yesterdays = rig.tick(1, 40);
    long todays = fresh();
    assertThat(rig.sent).as("sent on the new day").containsExactly(todays);
    assertThat(rig.cancelled).containsOnly(yesterdays);
  }

  @Test
  void staleIntentIsCancelledUntilThatIsReadBack() {
    long epoch = start();
    long id = stale();
    rig.runMs(200);
    assertThat(rig.sent).as("sent though stale").isEmpty();
    assertThat(rig.cancelled).as("proposals").hasSizeGreaterThan(1).containsOnly(id);
    rig.outcome(CANCELLED_UNSENT, epoch, id);
    rig.publish();
    rig.cancelled.clear();
    rig.runMs(200);
    assertThat(rig.cancelled).isEmpty();
  }

  @Test
  void repeatedCancellationGivesTheReasonOfTheLostOne() {
    long epoch = start();
    long refused = fresh();
    rig.answer(new VenueMessage.TooLate(0, epoch, refused));
    long expired = stale();
    rig.cancelled.clear();
    rig.cancelledFor.clear();
    rig.runMs(200);
    assertThat(rig.cancelled).as("repeated").containsOnly(refused, expired);
    assertThat(rig.cancelledFor)
        .isEqualTo(
            rig.cancelled.stream().map(id -> id == refused ? REFUSED_AS_LATE : EXPIRED).toList());
  }

  @Test
  void onlyTheLostCancellationIsRepeatedHoweverLateTheOthersAreReadBack() {
    long epoch = start();
    rig.renewing = false;
    long lost = stale();
    long committed = stale();
    rig.runMs(1_000);
    assertThat(rig.cancelled).as("proposed while nothing commits").containsExactly(lost, committed);
    rig.cancelled.clear();
    rig.confirmCancellation(epoch - 1, lost);
    rig.confirmCancellation(epoch, committed);
    rig.renewing = true;
    rig.runMs(1_000);
    assertThat(rig.cancelled).as("repeated").containsOnly(lost);
  }

  /** One slow ping makes the exchange's time look later than it is, until the next echo. */
  @Test
  void cancelledIntentStaysUnsentEvenIfItLooksFreshAgain() {
    start();
    rig.exchangeAheadNs = 100 * World.MILLISECOND_NS;
    rig.runMs(50);
    long id = rig.tick(1, 500);
    rig.exchangeAheadNs = 0;
    rig.runMs(200);
    assertThat(rig.cancelled).contains(id);
    assertThat(rig.sent).as("sent after its cancellation").isEmpty();
  }

  @Test
  void cancellationCountsThoughNewsOfALaterGrantOvertakesIt() {
    long epoch = start();
    rig.outcome(CANCELLED_UNSENT, epoch, stale());
    rig.grantToTwinAheadOfTheStream();
    assertThat(rig.outcomes).as("outcomes read").containsExactly(CANCELLED_UNSENT);
  }

  @Test
  void linkedLegFollowsTheFirstHoweverLate() {
    start();
    rig.pauseAtNextOrderMs(1_000);
    long first = rig.tick(WorkerRig.PAIR_PRICE, 0);
    rig.runMs(1_500);
    assertThat(rig.sent).as("legs sent").containsExactly(first, first + 1);
    assertThat(rig.cancelled).isEmpty();
  }

  @Test
  void cancellationCarriesItsOwnLinkedLegAndNoOther() {
    start();
    long first = rig.tick(WorkerRig.PAIR_PRICE, 1_000);
    long second = rig.tick(WorkerRig.PAIR_PRICE, 1_000);
    rig.runMs(5);
    assertThat(rig.cancelled).containsOnly(first, second);
    assertThat(rig.cancelledLegs).containsOnly(first + 1, second + 1).hasSameSizeAs(rig.cancelled);
  }

  @Test
  void restartedWorkerNeedsANewGrant() {
    start();
    long id = fresh();
    rig.world.node(WorkerRig.WORKER).restart();
    rig.runMs(1_000);
    assertThat(rig.sent).as("sent under the old grant").containsExactly(id);
    assertThat(rig.cancelled).as("cancelled under the old grant").isEmpty();
    start();
    long next = fresh();
    assertThat(rig.sent).endsWith(next);
  }

  @Test
  void reconnectedWorkerNeedsANewGrant() {
    start();
    rig.world.node(Names.EXCHANGE).pause();
    long lost = fresh();
    rig.world.node(Names.EXCHANGE).crash();
    rig.world.node(Names.EXCHANGE).restart();
    rig.runMs(300);
    long next = fresh();
    assertThat(rig.sent).as("sent past an order that was lost").isEmpty();
    start();
    assertThat(rig.sent).containsExactly(lost, next);
  }

  @Test
  void burstWaitsInTheOutboxUntilTheGatewayHasReadOn() {
    int burst = 5000;
    var limits =
        new Deployment.Limits(60_000_000_000L, 1, 2L * burst, 2 * burst, 2 * burst)
            .with(Guards.DEFAULTS.withRates(2L * burst, 1));
    WorkerRig atAGateway = new WorkerRig(WorkerRig.TOPOLOGY.withGateway(), limits);
    long epoch = atAGateway.grant();
    for (int i = 1; i < burst; i++) {
      atAGateway.log.addTick(atAGateway.world.nowNs(), 1);
    }
    long lastId = atAGateway.tick(1, 0);
    atAGateway.world.runUntil(() -> atAGateway.intent(lastId) != null, 10 * World.SECOND_NS);
    atAGateway.answer(new VenueMessage.Inherited(0, epoch, new long[0], new long[0]));
    atAGateway.runMs(100);
    atAGateway.echoing = false;
    atAGateway.fenced(epoch);
    atAGateway.runMs(100);
    assertThat(atAGateway.sent.size()).as("sent ahead of an echo").isEqualTo(2048);

    atAGateway.echoing = true;
    atAGateway.runMs(100);
    assertThat(atAGateway.sent).hasSize(burst).isSorted().doesNotHaveDuplicates();
  }

  private long start() {
    long epoch = rig.grant();
    rig.fenced(epoch);
    return epoch;
  }

  private long fresh() {
    return rig.tick(1, 0);
  }

  private long stale() {
    return rig.tick(1, 500);
  }
}
