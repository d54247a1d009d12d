package dev.twinlane.output.markup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.DoubleFunction;

/**
 * An SVG drawing with a title and a legend, in pixels from its top left. Styles are classes of
 * {@code plot.css}. It paints its own background, so it reads on a page of any colour.
 */
public final class Plot {
  public static final int WIDTH = 900;

  /** Where the space below the title and the legend begins. */
  public static final int TOP = 64;

  private static final int MARGIN = 16;
  private static final int LEGEND_Y = 46;

  /** A little more than the mean width of a letter, as the reader's font is unknown. */
  private static final double LETTER_PX = 6.8;

  final Element svg = new Element("svg");
  private double legendX = MARGIN;

  public Plot(String title, int height) {
    svg.set("xmlns", "http://www.w3.org/2000/svg")
        .set("class", "plot")
        .set("role", "img")
        .set("aria-label", title)
        .set("width", WIDTH)
        .set("height", height)
        .set("viewBox", "0 0 " + WIDTH + " " + height);
    svg.add("style").text(Page.styleSheet("plot.css"));
    svg.add("rect", "paper").set("width", WIDTH).set("height", height).set("rx", 6);
    text("heading", MARGIN, 22, fit(title, (WIDTH - 2 * MARGIN) * 0.8));
  }

  /** Shortens a text to what fits in a width. */
  public static String fit(String text, double widthPx) {
    int letters = (int) (widthPx / LETTER_PX);
    if (text.codePointCount(0, text.length()) <= letters) {
      return text;
    }
    return letters < 2 ? "" : text.substring(0, text.offsetByCodePoints(0, letters - 1)) + "…";
  }

  /** Writes a text whose middle is at the height {@code y}. */
  public void text(String style, double x, double y, String text) {
    svg.add("text", style).set("x", x).set("y", y + 4).text(text);
  }

  public void draw(String style, Outline outline) {
    if (!outline.isEmpty()) {
      svg.add("path", style).set("d", outline.data());
    }
  }

  public void line(String style, double fromX, double fromY, double toX, double toY) {
    draw(style, new Outline().to(fromX, fromY).to(toX, toY));
  }

  public void box(String style, double left, double top, double right, double bottom) {
    draw(style, new Outline().box(left, top, right, bottom));
  }

  /** Adds an entry to the legend, with a sample that is a line if the style draws lines. */
  public void legend(String style, String label) {
    if (style.contains("line")) {
      line(style, legendX, LEGEND_Y, legendX + 16, LEGEND_Y);
    } else {
      box(style, legendX + 4, LEGEND_Y - 6, legendX + 16, LEGEND_Y + 6);
    }
    text("label", legendX + 21, LEGEND_Y, label);
    legendX += 36 + label.length() * LETTER_PX;
  }

  /** Draws upright grid lines from {@code top} to {@code bottom}, with labels below. */
  public void xAxis(
      Scale x, List<Double> ticks, DoubleFunction<String> label, double top, double bottom) {
    Outline grid = new Outline();
    for (double tick : ticks) {
      grid.lift().to(x.px(tick), top).to(x.px(tick), bottom + 4);
      text("label middle", x.px(tick), bottom + 15, label.apply(tick));
    }
    draw("line grid", grid);
  }

  /** Draws level grid lines across {@code x}, with labels to their left. */
  public void yAxis(Scale y, List<Double> ticks, DoubleFunction<String> label, Scale x) {
    Outline grid = new Outline();
    for (double tick : ticks) {
      grid.lift().to(x.lowPx(), y.px(tick)).to(x.highPx(), y.px(tick));
      text("label end", x.lowPx() - 8, y.px(tick), label.apply(tick));
    }
    draw("line grid", grid);
  }

  public void write(Path file) throws IOException {
    Files.writeString(file, svg.markup());
  }
}
