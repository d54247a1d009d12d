package dev.twinlane.cli;

import dev.twinlane.admin.audit.LogDirectories;
import dev.twinlane.admin.audit.Verification;
import dev.twinlane.admin.backup.CopyCheck;
import dev.twinlane.desk.http.TextTable;
import dev.twinlane.log.store.Inspection;
import dev.twinlane.server.Json;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks a log's files. */
@Command(
    name = "verify",
    description = {
      "Checks the checksums, positions and terms of a log's files, and its audit trail.",
      "Given an archive or a worker's data, it also checks the jars, data sets and snapshots that restore needs.",
      "Exit 0: sound. 1: damaged, or some of it is missing.",
      "3: only the last write is torn, as a power loss may leave it."
    })
final class LogVerifyCommand implements Callable<Integer> {
  static final String DIRECTORIES = "A data or archive directory, or one above some.";

  private static final int ONLY_TORN = 3;

  @Parameters(arity = "1..*", paramLabel = "DIR", description = DIRECTORIES)
  List<Path> roots = new ArrayList<>();

  @Option(names = "--json", description = "Prints JSON.")
  boolean json;

  private final PrintStream out;

  private LogVerifyCommand(PrintStream out) {
    this.out = out;
  }

  /** Makes {@code log} and its subcommands. */
  static CommandLine family(PrintStream out, PrintStream err) {
    return new CommandLine(new Log())
        .addSubcommand(new LogDumpCommand(out, err))
        .addSubcommand(new LogVerifyCommand(out));
  }

  @Override
  public Integer call() throws IOException {
    LogDirectories directories = new LogDirectories(roots);
    Verification result = Verification.of(directories).with(CopyCheck.flawsOf(roots, directories));
    if (json) {
      out.print(Json.write(result));
    } else {
      print(result);
    }
    return switch (result.verdict()) {
      case Verification.SOUND -> 0;
      case Verification.TORN -> ONLY_TORN;
      default -> 1;
    };
  }

  private void print(Verification result) {
    TextTable table =
        new TextTable("LANE", "SEGMENTS", "BATCHES", "BYTES", "FIRST", "LAST", "TERM", "VOLUMES");
    for (Verification.Lane lane : result.lanes()) {
      Inspection.Totals log = lane.log();
      table.add(
          lane.lane(),
          log.files(),
          log.batches(),
          log.bytes(),
          log.first(),
          log.last(),
          log.term(),
          lane.volumes());
    }
    table.lines().forEach(out::println);
    for (Inspection.Flaw flaw : result.flaws()) {
      String label = flaw.torn() ? "TORN    " : flaw.missing() ? "MISSING " : "DAMAGED ";
      out.println(
          TextTable.printable(
              label
                  + flaw.file()
                  + (flaw.missing() ? "" : " at byte " + flaw.offset())
                  + ": "
                  + flaw.what()));
    }
    if (result.flaws().isEmpty()) {
      out.println("All is sound.");
    } else if (result.verdict().equals(Verification.INCOMPLETE)) {
      out.println(
          "No file is damaged. Files were removed, the site was declared gone meanwhile, or its"
              + " archive was full. The other site may have what is missing.");
    }
  }

  @Command(
      name = "log",
      description = "Reads a log's files. It needs no cluster, and never writes.")
  static final class Log {}
}
