package dev.twinlane.output.markup;

import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;

/** A table in a page. It shows only its first rows, so that the page stays small. */
public final class Sheet {
  private static final int MAX_ROWS = 100;

  /** The cells of one row, added from left to right. */
  public static final class Cells {
    private final Element row;

    private Cells(Element row) {
      this.row = row;
    }

    public Cells text(String text) {
      row.add("td").text(text);
      return this;
    }

    public Cells number(String text) {
      row.add("td", "number").text(text);
      return this;
    }

    /** Adds a number in front of a bar that fills a share of the cell. */
    public Cells bar(String text, double share) {
      row.add("td", "number bar")
          .set("style", "--share:" + Math.round(100 * share) + "%")
          .text(text);
      return this;
    }
  }

  private Sheet() {}

  /** Adds a table with a row for each item, unless there is none. */
  public static <T> void add(
      Element parent,
      List<String> texts,
      List<String> numbers,
      List<T> items,
      BiConsumer<T, Cells> row) {
    if (items.isEmpty()) {
      return;
    }
    Element table = parent.add("div", "sheet").add("table");
    Element header = table.add("tr");
    texts.forEach(heading -> header.add("th").text(heading));
    numbers.forEach(heading -> header.add("th", "number").text(heading));
    items.stream().limit(MAX_ROWS).forEach(item -> row.accept(item, new Cells(table.add("tr"))));
    if (items.size() > MAX_ROWS) {
      parent
          .add("p", "note")
          .text(
              String.format(
                  Locale.ROOT, "These are the first %d of %,d rows.", MAX_ROWS, items.size()));
    }
  }
}
