package dev.twinlane.evidence;

import dev.twinlane.evidence.report.ReportFiles;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Writes the evidence of a run, and judges it. */
public final class Evidence {
  private Evidence() {}

  /** Returns the names of all the files that make up the evidence. */
  public static List<String> files() {
    return Stream.of(
            Arrays.stream(Table.values()).map(table -> table.file).toList(),
            Arrays.stream(MeterTable.values()).map(table -> table.file).toList(),
            List.of(Json.RUN, Json.REPORT, Stages.FILE),
            ReportFiles.NAMES)
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Replays the log, and writes all the evidence but {@code exchange.csv} into {@code directory}.
   * Strategies that do not fit in memory together take turns.
   */
  public static void write(Run run, Path directory, LaneSupply lanes) throws IOException {
    new Recorder(run, directory, lanes).write();
    if (run.conditions().fix()) {
      Causes.addToExchangeRecord(directory);
    }
  }

  /**
   * Judges the promises from the files in a directory alone, and writes the report. Missing, empty
   * or malformed evidence breaks every promise.
   *
   * @throws BadInputException if there is no such directory
   */
  public static Judgement judge(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new BadInputException(directory + ": no such directory");
    }
    return new Checker(directory).judge();
  }
}
