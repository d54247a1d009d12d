package dev.twinlane.cli;

import dev.twinlane.admin.audit.EntryView;
import dev.twinlane.admin.audit.LogDirectories;
import dev.twinlane.admin.audit.LogListing;
import dev.twinlane.desk.http.TextTable;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.Json;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints a log's entries. */
@Command(
    name = "dump",
    sortOptions = false,
    description = {
      "Prints the committed entries in a log's files, one a line.",
      "Exit 1 if some in the range are missing or damaged."
    })
final class LogDumpCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "DIR", description = LogVerifyCommand.DIRECTORIES)
  List<Path> roots = new ArrayList<>();

  @Option(
      names = "--lane",
      paramLabel = "N",
      description = "Only this lane (default: each in turn).")
  @Nullable Integer lane;

  @Option(names = "--from", paramLabel = "POSITION", description = "The first position.")
  @Nullable Long from;

  @Option(names = "--to", paramLabel = "POSITION", description = "The last position.")
  @Nullable Long to;

  @Option(
      names = "--type",
      split = ",",
      paramLabel = "TYPE",
      description = "Only these types, such as tick, report, grant or change.")
  List<String> types = new ArrayList<>();

  @Option(
      names = "--trail",
      description = "Reads the audit trail, which outlasts the log. It lists no ticks or reports.")
  boolean trail;

  @Option(names = "--json", description = "Prints one JSON object a line.")
  boolean json;

  private final PrintStream out;
  private final PrintStream err;

  LogDumpCommand(PrintStream out, PrintStream err) {
    this.out = out;
    this.err = err;
  }

  @Override
  public Integer call() throws IOException {
    Ranges.check("--from", from == null ? 1 : from, 1, Long.MAX_VALUE);
    Ranges.check("--to", to == null ? Long.MAX_VALUE : to, from == null ? 1 : from, Long.MAX_VALUE);
    LogDirectories directories = new LogDirectories(roots);
    if (lane != null && !directories.lanes().containsKey(lane)) {
      throw new BadInputException("--lane: only " + directories.lanes().keySet() + " are here");
    }
    LogListing listing =
        new LogListing(
            directories, types, from == null ? 0 : from, to == null ? Long.MAX_VALUE : to);
    List<String> problems = new ArrayList<>();
    try (OutputStream lines = new BufferedOutputStream(new CheckedOutput(out), 1 << 16)) {
      for (int each : directories.lanes().keySet()) {
        if (lane == null || lane == each) {
          LogListing.Entries printed = entry -> print(entry, lines);
          problems.addAll(trail ? listing.listTrail(each, printed) : listing.list(each, printed));
        }
      }
    }
    problems.forEach(problem -> err.println("twinlane: " + problem));
    return problems.isEmpty() ? 0 : 1;
  }

  private void print(Map<String, Object> entry, OutputStream lines) throws IOException {
    lines.write(json ? Json.compact(entry) : text(entry).getBytes(StandardCharsets.UTF_8));
    lines.write('\n');
  }

  private static String text(Map<String, Object> entry) {
    return String.format(
            Locale.ROOT,
            "lane %s %12s term %s %-14s %s",
            entry.get("lane"),
            entry.get("position"),
            entry.getOrDefault("term", "-"),
            entry.get("type"),
            TextTable.printable(EntryView.details(entry)))
        .stripTrailing();
  }
}
