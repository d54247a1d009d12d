package dev.twinlane.sim.check;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.sim.Events.violation;

import dev.twinlane.fakes.fix.FakeFixOrder;
import dev.twinlane.gateway.GatewayControl;
import java.util.HashMap;
import java.util.Map;

/**
 * A gateway that owes an order its own cancel or trim may not leave that order's login idle. Only
 * the time counts in which that login is open, has heard all about the order, and awaits nothing.
 */
public final class DutyCheck {
  private static final long PATIENCE_NS = 500 * MILLISECOND_NS;

  /** A refused cancel goes again after this, which doubles four times. */
  private static final long FIRST_PAUSE_NS = 500 * MILLISECOND_NS;

  private static final int DOUBLINGS = 4;

  /** Nothing is known of a longer time between two statuses. */
  private static final long LONGEST_STEP_NS = 100 * MILLISECOND_NS;

  private final Map<FakeFixOrder, Wait> waits = new HashMap<>();
  private final long throttledNs;

  /** The wait since the venue's last news of an order. */
  private static final class Wait {
    final int news;
    final long nextIncoming;
    long lookedNs;
    long idleNs;

    Wait(FakeFixOrder order) {
      news = newsOf(order);
      nextIncoming = order.session.next;
    }
  }

  /** A request may wait {@code throttledNs} for room in the venue's rate. */
  public DutyCheck(long throttledNs) {
    this.throttledNs = throttledNs;
  }

  /** A gateway whose log is at a time shows the login of an order to which it owes a request. */
  public void onOwed(
      FakeFixOrder order, String why, GatewayControl.LoginStatus login, long timeNs) {
    Wait wait = waits.get(order);
    if (wait == null || wait.news != newsOf(order)) {
      waits.put(order, new Wait(order));
    } else if (login.stage() == GatewayControl.LoginStage.OPEN
        && login.unanswered() == 0
        && login.nextIncoming() >= wait.nextIncoming
        && timeNs > wait.lookedNs) {
      wait.idleNs += Math.min(timeNs - wait.lookedNs, LONGEST_STEP_NS);
      wait.lookedNs = timeNs;
      long pauseNs =
          order.refusals == 0 ? 0 : FIRST_PAUSE_NS << Math.min(order.refusals - 1, DOUBLINGS);
      if (wait.idleNs > PATIENCE_NS + throttledNs + pauseNs) {
        throw violation("P1: the gateway lets", order.first.get(11), "rest, though", why);
      }
    }
  }

  /** Each refusal for the rate pauses the whole login anew. */
  private static int newsOf(FakeFixOrder order) {
    return order.reports.size() + order.refusals + order.session.businessRejects;
  }
}
