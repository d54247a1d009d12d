package dev.twinlane.output.markup;

/** The data of an SVG path: any number of lines and boxes, drawn in one style. */
public final class Outline {
  private final StringBuilder data = new StringBuilder();
  private boolean penDown;

  /** Continues the line to a point. A line of one point shows as a dot. */
  public Outline to(double x, double y) {
    data.append(penDown ? 'L' : 'M').append(Element.spell(x)).append(' ').append(Element.spell(y));
    data.append(penDown ? "" : "h0");
    penDown = true;
    return this;
  }

  /** Ends the line, so that the next point starts another. */
  public Outline lift() {
    penDown = false;
    return this;
  }

  public Outline box(double left, double top, double right, double bottom) {
    data.append(
        "M%1$s %2$sH%3$sV%4$sH%1$sz"
            .formatted(
                Element.spell(left),
                Element.spell(top),
                Element.spell(right),
                Element.spell(bottom)));
    return lift();
  }

  public boolean isEmpty() {
    return data.isEmpty();
  }

  String data() {
    return data.toString();
  }
}
