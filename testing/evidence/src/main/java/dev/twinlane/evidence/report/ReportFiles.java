package dev.twinlane.evidence.report;

import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.evidence.Judgement;
import dev.twinlane.evidence.Measurements;
import dev.twinlane.evidence.WaitFigures;
import dev.twinlane.output.markup.Plot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the files of the report that are meant for a person. */
public final class ReportFiles {
  static final String PAGE = "report.html";

  private static final String LATENCY = "latency.svg";
  private static final String PERCENTILES = "percentiles.svg";
  private static final String STAGES = "stages.svg";

  public static final List<String> NAMES =
      List.of(PAGE, LATENCY, PERCENTILES, STAGES, WaitFigures.FILE);

  private ReportFiles() {}

  /** Evidence that could not be read has no {@code measured}, and gets only its verdicts. */
  public static void write(
      Path directory, Judgement judgement, JsonNode report, @Nullable Measurements measured)
      throws IOException {
    for (String name : NAMES) {
      Files.deleteIfExists(directory.resolve(name));
    }
    ReportPage page = new ReportPage(report, judgement);
    if (measured != null) {
      measured.figures().writeTable(directory);
      TimeAxis time = new TimeAxis(measured.run(), measured.emitters().moves());
      Plot latency = LatencyPlot.of(measured, time);
      Plot percentiles = PercentilePlot.of(measured);
      latency.write(directory.resolve(LATENCY));
      percentiles.write(directory.resolve(PERCENTILES));
      page.addHeadlines();
      page.addLatency(latency, percentiles, measured.run().faults());
      if (report.hasNonNull("stages_us")) {
        Plot stages = StagesPlot.of(report);
        stages.write(directory.resolve(STAGES));
        page.addStages(stages);
      }
      page.addEmitters(EmitterPlot.of(measured.emitters(), time), measured.emitters().moves());
      page.addProcesses();
    }
    page.write(directory.resolve(PAGE));
  }
}
