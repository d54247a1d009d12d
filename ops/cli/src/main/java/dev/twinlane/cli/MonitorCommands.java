package dev.twinlane.cli;

import dev.twinlane.desk.client.ApiClients;
import java.io.IOException;
import java.io.PrintStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What is wrong now, and what led to it. */
final class MonitorCommands {
  private MonitorCommands() {}

  @Command(
      name = "alerts",
      description = "Lists the raised alerts. Exits with 1 if one is critical or a warning.")
  static final class Alerts extends DeskCommand {
    Alerts(PrintStream out) {
      super(out, 5);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return show(api, "/api/alerts");
    }
  }

  @Command(
      name = "events",
      description = "Shows the latest elections, grants, pauses and alarms, each with its cause.")
  static final class Events extends DeskCommand {
    @Option(names = "--limit", paramLabel = "N", description = "How many (default 50).")
    int limit = 50;

    @Option(names = "--strategy", paramLabel = "NAME", description = "Only those that concern it.")
    String strategy = "";

    Events(PrintStream out) {
      super(out, 5);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return show(api, "/api/events", "limit", String.valueOf(limit), "strategy", strategy);
    }
  }
}
