package dev.twinlane.cli;

import dev.twinlane.desk.ExposureRoutes;
import dev.twinlane.desk.client.ApiClients;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that find what the firm is exposed to, and let strategies only shrink it. */
final class ExposureCommands {
  private ExposureCommands() {}

  @Command(
      name = "reduce-only",
      sortOptions = false,
      description = "Lets a strategy, or all, send only hedges and orders that shrink a position.")
  static final class ReduceOnly extends DeskAction {
    @Mixin HaltCommands.Scope scope = new HaltCommands.Scope();

    @Option(names = "--cancel-orders", description = "Cancels the open orders too.")
    boolean cancelOrders;

    @Option(names = "--undo", description = "Lets it trade freely again.")
    boolean undo;

    ReduceOnly(PrintStream out) {
      super(out, 30);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(
          api,
          "/api/reduce-only",
          new ExposureRoutes.ReduceOnly(
              scope.strategy(), !undo, cancelOrders, List.of(), timeoutSeconds));
    }
  }

  @Command(name = "exposure", description = "Lists the positions by symbol, over all strategies.")
  static final class Exposure extends ListCommands.OfStrategies {
    Exposure(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return list(api, "/api/exposure");
    }
  }

  @Command(name = "unhedged", description = "Lists the linked groups in which a leg ended short.")
  static final class Unhedged extends ListCommands.OfStrategies {
    Unhedged(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return list(api, "/api/unhedged");
    }
  }
}
