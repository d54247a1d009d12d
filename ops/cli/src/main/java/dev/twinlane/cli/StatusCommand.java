package dev.twinlane.cli;

import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.desk.http.Response;
import dev.twinlane.desk.http.TextTable;
import dev.twinlane.host.Failures;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows a cluster's state. */
@Command(
    name = "status",
    description =
        "Shows a cluster's state. Exit 0 when every strategy is trading and has a ready standby.")
final class StatusCommand extends DeskCommand {
  private static final long PERIOD_NS = 1_000_000_000L;
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  @Option(
      names = "--watch",
      description = "Shows it again every second until Ctrl-C. With --json, as one line each.")
  boolean watch;

  StatusCommand(PrintStream out) {
    super(out, 3);
  }

  @Override
  protected int run(ApiClients api) throws IOException {
    if (!watch) {
      return show(api, "/api/status", "fresh", true);
    }
    while (!out.checkError() && !Thread.currentThread().isInterrupted()) {
      long startNs = System.nanoTime();
      String frame = frame(api);
      out.println(!json && CommandLine.Help.Ansi.AUTO.enabled() ? CLEAR_SCREEN + frame : frame);
      LockSupport.parkNanos(startNs + PERIOD_NS - System.nanoTime());
    }
    return 0;
  }

  /** The desk is chosen anew each time, so the watch outlives a site. */
  private String frame(ApiClients api) throws IOException {
    String time = TextTable.time(System.currentTimeMillis());
    try {
      String target = json ? "/api/status?fresh=true" : target("/api/status", "fresh", true);
      String text = api.best().ask(target, null, patience()).text();
      return json ? text : time + "\n" + text;
    } catch (IOException | UncheckedIOException e) {
      String reason = Failures.reason(e);
      return json
          ? Response.json(new Response.Problem(reason)).text()
          : time + ": NO STATUS: " + reason + "\n";
    }
  }
}
