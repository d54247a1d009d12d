package dev.twinlane.evidence.report;

import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.evidence.Stages;
import dev.twinlane.output.Spelling;
import dev.twinlane.output.markup.Plot;
import dev.twinlane.output.markup.Scale;
import java.util.Map;

/** Plots the stages end to end, as means, since percentiles do not add up. */
final class StagesPlot {
  private static final int ROW_PX = 26;
  private static final int LEFT = 150;
  private static final int PANEL_PX = (Plot.WIDTH - LEFT) / 2;
  private static final int VALUE_PX = 100;

  private final JsonNode stages;
  private final JsonNode whole;
  private final Plot plot;

  private StagesPlot(JsonNode report) {
    stages = report.path("stages_us");
    whole = report.path("traced_us");
    String title =
        "%s: tick to order by stage, over %s traced orders"
            .formatted(report.path("name").asText(), Spelling.count(whole.path("count").asLong()));
    plot = new Plot(title, Plot.TOP + (stages.size() + 1) * ROW_PX + 12);
  }

  static Plot of(JsonNode report) {
    StagesPlot stages = new StagesPlot(report);
    stages.drawNames();
    stages.drawPanel("Mean of all", "mean", "blue", LEFT);
    stages.drawPanel("Mean of the slowest 1%", "tail_mean", "orange", LEFT + PANEL_PX);
    return stages.plot;
  }

  private void drawNames() {
    int row = 0;
    for (Map.Entry<String, JsonNode> stage : stages.properties()) {
      plot.text("end", LEFT - 10, middle(row++), Plot.fit(stage.getKey(), LEFT - 20));
      plot.line("line grid", 16, top(row), Plot.WIDTH - 16, top(row));
    }
    plot.text("end strong", LEFT - 10, middle(row), Stages.WHOLE);
  }

  private void drawPanel(String heading, String field, String colour, int left) {
    double wholeUs = whole.path(field).asDouble();
    Scale x = Scale.linear(Math.max(1, wholeUs), left, left + PANEL_PX - VALUE_PX);
    plot.text("strong", left, Plot.TOP - 12, heading);
    int row = 0;
    double doneUs = 0;
    for (JsonNode stage : stages) {
      double micros = stage.path(field).asDouble();
      drawBar(colour, x, row++, doneUs, micros);
      doneUs += micros;
    }
    drawBar("gray", x, row, 0, wholeUs);
  }

  private void drawBar(String colour, Scale x, int row, double fromUs, double micros) {
    double right = Math.max(x.px(fromUs) + 1, x.px(fromUs + micros));
    plot.box(colour, x.px(fromUs), middle(row) - 8, right, middle(row) + 8);
    plot.text("start", right + 6, middle(row), Spelling.count(Math.round(micros)) + " µs");
  }

  private static double top(int row) {
    return Plot.TOP + row * ROW_PX;
  }

  private static double middle(int row) {
    return top(row) + ROW_PX / 2.0;
  }
}
