package dev.twinlane.engine.insight;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The latest lines that a strategy has logged. It takes no memory until the first. */
public final class StrategyLog {
  private static final int LINES = 256;
  private static final int MOST_CHARS = 500;
  private static final String PLACE = "{}";

  /** One line, with the log position and log time of the event that wrote it. */
  public record Line(long position, long timeNs, String text) {}

  /** A line as it was given. Its numbers are put in only when someone reads it. */
  private static final class Slot {
    long position;
    long timeNs;
    String text = "";
    int numbers;
    long first;
    long second;
  }

  private final List<Slot> ring = new ArrayList<>();
  private long count;
  private boolean muted;
  private @Nullable Consumer<Line> follower;

  /** Adds a line, in which the first {@code numbers} of the two count. */
  public void add(long position, long timeNs, String text, int numbers, long first, long second) {
    if (muted) {
      return;
    }
    String kept = text.length() > MOST_CHARS ? text.substring(0, MOST_CHARS) : text;
    if (ring.size() < LINES) {
      ring.add(new Slot());
    }
    Slot slot = ring.get((int) (count++ % LINES));
    slot.position = position;
    slot.timeNs = timeNs;
    slot.text = kept;
    slot.numbers = numbers;
    slot.first = first;
    slot.second = second;
    if (follower != null) {
      follower.accept(line(slot));
    }
  }

  /** Drops what is added while a callback runs for the second time. */
  public void mute(boolean muted) {
    this.muted = muted;
  }

  /** Returns the lines that it keeps, the oldest first. */
  public List<Line> lines() {
    return LongStream.range(count - ring.size(), count)
        .mapToObj(i -> line(ring.get((int) (i % LINES))))
        .toList();
  }

  /** Hands over the lines that it keeps, and then each later one as it is written. */
  public void follow(Consumer<Line> reader) {
    lines().forEach(reader);
    follower = reader;
  }

  /** Puts an earlier log's lines before its own. */
  public void continueFrom(StrategyLog earlier) {
    List<Line> own = lines();
    ring.clear();
    ring.addAll(earlier.ring);
    count = earlier.count;
    follower = earlier.follower;
    own.forEach(line -> add(line.position, line.timeNs, line.text, 0, 0, 0));
  }

  private static Line line(Slot slot) {
    String text = slot.numbers > 0 ? fill(slot.text, slot.first) : slot.text;
    text = slot.numbers > 1 ? fill(text, slot.second) : text;
    return new Line(slot.position, slot.timeNs, text.replaceAll("\\p{C}", " "));
  }

  private static String fill(String text, long number) {
    int at = text.indexOf(PLACE);
    return at < 0
        ? text + " " + number
        : text.substring(0, at) + number + text.substring(at + PLACE.length());
  }
}
