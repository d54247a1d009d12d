package dev.twinlane.sim;

import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.io.Agent;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The operator's way to whatever turns the trading day, in the simulated exchange's terms. */
interface VenueLine extends Agent {
  /** Repeats a request until it is answered. */
  void ask(ExchangeControl request, Consumer<ExchangeControl.Status> done);

  /** Asks for a new {@link #status}, unless that is under way. */
  void refresh();

  ExchangeControl.@Nullable Status status();

  /** Returns the last status of each member of the gateway that gave one in its present life. */
  default Map<String, GatewayControl.Status> gateways() {
    return Map.of();
  }

  /** Forgets those statuses, and any that is on its way. */
  default void forgetGateways() {}

  /** Vouches for the disk of one of {@link #gateways}. */
  default void vouch(String endpoint) {}

  /** Raises the version of the gateway's log, if there is one. */
  default void raiseVersion(int version, Runnable done) {
    done.run();
  }

  void onStopped(String node);
}
