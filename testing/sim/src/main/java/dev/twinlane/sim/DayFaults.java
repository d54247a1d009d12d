package dev.twinlane.sim;

import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.fakes.FakeNode;

/** An operator upsets the calendar of a market that has several days. */
final class DayFaults {
  private final Stage stage;

  DayFaults(Stage stage) {
    this.stage = stage;
  }

  Fault early() {
    return new Fault("early close or open", this::ring);
  }

  /** The last day runs its course, so that the mended cluster has something to trade. */
  private boolean ring(FakeNode node, long durationNs) {
    int days = stage.plan.exchange().days();
    Runnable done = stage.begin();
    stage.operator.askExchange(
        new ExchangeControl.GetStatus(false),
        status -> {
          int day = Math.min(status.day(), days - 1);
          stage.operator.askExchange(
              status.closed() ? new ExchangeControl.Open(day + 1) : new ExchangeControl.Close(day),
              answer -> done.run());
        });
    return true;
  }
}
