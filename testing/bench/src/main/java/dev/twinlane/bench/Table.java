package dev.twinlane.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prints a series as narrowly as it can: only the columns that have a value. */
final class Table {
  private final List<Figure> columns;
  private final List<List<String>> rows = new ArrayList<>();

  private Table(Series series) {
    columns = Stream.of(Figure.values()).filter(figure -> series.worst(figure) != null).toList();
  }

  static String of(Series series) {
    Table table = new Table(series);
    table.addCells("", figure -> figure.heading, "steal");
    for (int i = 0; i < series.runs().size(); i++) {
      Outcome run = series.runs().get(i);
      table.add(
          (i + 1) + " " + run.verdict(), run.figures()::get, "" + Math.round(run.stealSeconds()));
    }
    table.add("median", series::median, "");
    table.add("worst", series::worst, "");
    long passed = series.runs().stream().filter(Outcome::passed).count();
    return series.name()
        + ": "
        + passed
        + " of "
        + series.runs().size()
        + " passed\n"
        + table.aligned();
  }

  private void add(String label, Function<Figure, @Nullable Double> values, String steal) {
    addCells(label, figure -> figure.format(values.apply(figure)), steal);
  }

  private void addCells(String label, Function<Figure, String> cells, String steal) {
    List<String> row = new ArrayList<>(List.of(label));
    columns.stream().map(cells).forEach(row::add);
    row.add(steal);
    rows.add(row);
  }

  private String aligned() {
    StringBuilder text = new StringBuilder();
    for (List<String> row : rows) {
      List<String> cells = new ArrayList<>();
      for (int column = 0; column < row.size(); column++) {
        cells.add(" ".repeat(width(column) - row.get(column).length()) + row.get(column));
      }
      text.append(String.join(" ", cells).stripTrailing()).append('\n');
    }
    return text.toString();
  }

  private int width(int column) {
    return rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow();
  }
}
