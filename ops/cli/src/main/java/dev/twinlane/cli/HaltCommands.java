package dev.twinlane.cli;

import dev.twinlane.desk.CancelledRoutes;
import dev.twinlane.desk.HaltRoutes;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.desk.client.HaltCall;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.PendingHalts;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The kill switch. It works while any node is in reach, with or without a desk. */
final class HaltCommands {
  private HaltCommands() {}

  /** One strategy or all. */
  static final class Scope {
    @Parameters(arity = "0..1", paramLabel = "NAME", description = "The strategy.")
    @Nullable String name;

    @Option(names = "--all", description = "Every strategy.")
    boolean all;

    String strategy() {
      if (all == (name != null)) {
        throw new BadInputException("name one strategy, or pass --all");
      }
      return name == null ? Entry.Halt.ALL : name;
    }
  }

  @Command(
      name = "halt",
      sortOptions = false,
      description = {
        "Stops a strategy's orders, or all, at every node in reach. It needs no majority.",
        "Exits with 1 if a node that it did not reach, or the FIX gateway, may still be trading."
      })
  static final class Halt extends DeskAction {
    @Mixin Scope scope = new Scope();

    @Option(names = "--cancel-orders", description = "Has the exchange cancel resting orders too.")
    boolean cancelOrders;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for the log.")
    String reason = "";

    Halt(PrintStream out) {
      super(out, 3);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      HaltRoutes.Halt halt =
          HaltRoutes.Halt.once(
              scope.strategy(), cancelOrders, PendingHalts.fitReason(reason), timeoutSeconds);

      HaltCall call = new HaltCall(signed("/api/halt"), halt, patience());
      return print(HaltRoutes.reply(call.send(api), cancelOrders));
    }
  }

  @Command(
      name = "lift",
      sortOptions = false,
      description = "Ends a halt. Nothing that was held back is sent. It needs a majority.")
  static final class Lift extends DeskAction {
    @Mixin Scope scope = new Scope();

    @Option(
        names = "--halt",
        split = ",",
        paramLabel = "ID",
        description = "Ends only this halt, and leaves the others. status and show give the IDs.")
    @Nullable List<String> halts;

    Lift(PrintStream out) {
      super(out, 30);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(
          api,
          "/api/lift",
          new HaltRoutes.Lift(scope.strategy(), List.of(), halts, timeoutSeconds));
    }
  }

  @Command(
      name = "acknowledge",
      sortOptions = false,
      description = "Takes the intents that were cancelled unsent off the dashboard.")
  static final class Acknowledge extends DeskAction {
    @Mixin Scope scope = new Scope();

    Acknowledge(PrintStream out) {
      super(out, 30);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(
          api,
          "/api/acknowledge",
          new CancelledRoutes.Acknowledge(scope.strategy(), null, timeoutSeconds));
    }
  }
}
