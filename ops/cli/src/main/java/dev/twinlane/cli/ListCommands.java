package dev.twinlane.cli;

import dev.twinlane.desk.AccessRoutes;
import dev.twinlane.desk.client.ActionHistory;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.io.PrintStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that print a table. Each exits with 1 if part of it may be missing. */
final class ListCommands {
  private static final int TIMEOUT_SECONDS = 30;

  private ListCommands() {}

  /** A table of all strategies' rows, or of one's. */
  abstract static class OfStrategies extends DeskCommand {
    @Parameters(arity = "0..1", paramLabel = "STRATEGY", description = "Only this one.")
    String strategy = "";

    OfStrategies(PrintStream out) {
      super(out, TIMEOUT_SECONDS);
    }

    final int list(ApiClients api, String path) throws IOException {
      return show(api, path, "strategy", strategy, "fresh", true);
    }
  }

  @Command(
      name = "strategies",
      description = "Lists each strategy's state, emitter, standby and profit.")
  static final class Strategies extends OfStrategies {
    Strategies(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return list(api, "/api/strategies");
    }
  }

  @Command(name = "positions", description = "Lists positions, with their cost and profit.")
  static final class Positions extends OfStrategies {
    Positions(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return list(api, "/api/positions");
    }
  }

  @Command(
      name = "orders",
      description = "Lists the open orders, or the recent ones with their outcomes.")
  static final class Orders extends OfStrategies {
    @Option(
        names = "--recent",
        description = "Lists the requests of the last minute, with their outcomes.")
    boolean recent;

    @Mixin Window window = new Window();

    Orders(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      if (recent) {
        return window.list(this, api, "", 60);
      } else if (window.seconds != null || window.limit != null) {
        throw new BadInputException("--seconds and --limit go with --recent");
      }
      return list(api, "/api/open-orders");
    }
  }

  @Command(
      name = "cancelled",
      description = "Lists the intents of the last 15 minutes that were cancelled unsent.")
  static final class Cancelled extends OfStrategies {
    @Mixin Window window = new Window();

    @Option(
        names = "--unacknowledged",
        description = "Lists those that nobody has acknowledged, however old.")
    boolean unacknowledged;

    Cancelled(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      if (!unacknowledged) {
        return window.list(this, api, "cancelled-unsent", 900);
      } else if (window.seconds != null) {
        throw new BadInputException("--seconds does not go with --unacknowledged");
      }
      return show(
          api,
          "/api/unacknowledged",
          "strategy",
          strategy,
          "limit",
          Objects.toString(window.limit, ""),
          "fresh",
          true);
    }
  }

  /** How much of the past to list. */
  static final class Window {
    @Option(names = "--seconds", paramLabel = "N", description = "How far to look back.")
    @Nullable Integer seconds;

    @Option(
        names = "--limit",
        paramLabel = "N",
        description = "How many of the newest to show (default: 100).")
    @Nullable Integer limit;

    int list(OfStrategies command, ApiClients api, String outcome, int usualSeconds)
        throws IOException {
      return command.show(
          api,
          "/api/orders",
          "strategy",
          command.strategy,
          "outcome",
          outcome,
          "seconds",
          Objects.requireNonNullElse(seconds, usualSeconds),
          "limit",
          Objects.toString(limit, ""));
    }
  }

  @Command(name = "actions", description = "Lists who did what, the newest first.")
  static final class Actions extends DeskCommand {
    @Option(
        names = "--limit",
        paramLabel = "N",
        description = "How many (default: ${DEFAULT-VALUE}).")
    int limit = 50;

    Actions(PrintStream out) {
      super(out, 3);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      Ranges.check("--limit", limit, 1, AccessRoutes.MAX_ACTIONS);
      return print(ActionHistory.gather(api, limit, timeout()).reply());
    }
  }
}
