package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that stays without an answer holds up nothing that need not wait for it. */
class PendingRequestTest extends ScriptedOrder {
  private void leaveACancelPending(String order) {
    report(rig.place(Order.Kind.CANCEL, order, 0), "150=6|39=6|14=0|151=100|");
  }

  private void setDown(String name, boolean down) {
    rig.session(name).refusal = down ? "down" : "";
    rig.venue.call(venue -> venue.session(name).disconnect());
    rig.await(() -> down != (rig.login(name).stage() == GatewayControl.LoginStage.OPEN));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrderOnAnotherLoginIsCancelled(boolean loginIsLost) {
    accept();
    setDown(login, true);
    String second = rig.place(Order.Kind.NEW, "", 100);
    report(second, "150=0|39=0|14=0|151=100|");
    setDown(login, false);
    leaveACancelPending(second);
    if (loginIsLost) {
      setDown(otherLogin, true);
    }
    rig.save(Order.Kind.CANCEL, id, 0);
    rig.world.runFor(500 * MS);
    assertThatItIsCancelled(id);
  }

  @Test
  void theGatewaysOwnRejectionIsReported() {
    accept();
    String ended = rig.place(Order.Kind.NEW, "", 100);
    report(ended, "150=4|39=4|14=0|151=0|");
    leaveACancelPending(id);
    String replace = rig.save(Order.Kind.REPLACE, ended, 50);
    rig.world.runFor(100 * MS);
    assertThat(rig.lane.outcomes).containsEntry(replace, Report.Type.REJECTED);
  }

  @Test
  void aHedgeDoesNotWaitToLeaveASlowLogin() {
    accept();
    leaveACancelPending(id);
    rig.world.network().slowOneWay(Rig.VENUE, rig.login(login).holder() + ".log", 150 * MS);
    rig.world.runFor(3 * SECOND);
    String hedge = rig.save(Order.Kind.NEW, "", 100);
    rig.world.runFor(500 * MS);
    assertThat(last().get(11)).isEqualTo(hedge);
  }

  @Test
  void theCloseCancelsAnOrderWhoseReplaceStaysPending() {
    accept();
    String replace = rig.place(Order.Kind.REPLACE, id, 50);
    report(replace, "150=E|39=E|14=0|151=100|");
    rig.command(new GatewayControl.Close(1));
    for (int cancels = 1; cancels <= 3; cancels++) {
      rig.world.runFor(3 * SECOND);
      assertThatItIsCancelled(cancels == 2 ? id : replace);
      refuse(last(), "39=E|102=3|");
      rig.world.runFor(400 * MS);
      assertThat(rig.session(login).heard("F")).hasSize(cancels);
    }
  }

  @Test
  void itIsAskedAfterAgainOnceItsOrderHasEnded() {
    accept();
    String replace = rig.place(Order.Kind.REPLACE, id, 50);
    rig.await(() -> rig.session(login).heard("H").size() == 1);
    report(replace, "150=I|39=E|14=0|151=100|");
    report("150=C|39=C|14=0|151=0|");
    rig.await(() -> rig.session(login).heard("H").size() == 2);
    report(replace, "150=I|39=C|14=0|151=0|");
    assertThat(rig.lane.outcomes).containsEntry(replace, Report.Type.REJECTED);
  }
}
