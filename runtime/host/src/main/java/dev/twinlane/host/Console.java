package dev.twinlane.host;

import java.io.PrintStream;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;

/**
 * A process's output. Its own thread prints, so a stalled terminal or pipe never stalls an agent;
 * lines that find the queue full are counted and dropped.
 */
public final class Console implements AutoCloseable {
  static final int QUEUE_LINES = 8192;
  private static final int MAX_MESSAGE_CHARS = 2000;
  private static final long CLOSE_WAIT_MS = 1000;
  private static final Pattern CONTROLS = Pattern.compile("\\p{Cntrl}+");
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private record Line(long timeMs, String source, String level, String message) {}

  private final BlockingQueue<Line> lines = new ArrayBlockingQueue<>(QUEUE_LINES);
  private final AtomicLong dropped = new AtomicLong();
  private final PrintStream out;
  private final Thread printer;

  public Console(PrintStream out) {
    this.out = out;
    printer = new Thread(this::printUntilClosed, "console");
    printer.setDaemon(true);
    printer.start();
  }

  public void note(String source, String message) {
    note(System.currentTimeMillis(), source, message);
  }

  /** Prints a note on something that happened a moment ago. */
  void note(long timeMs, String source, String message) {
    offer(new Line(timeMs, source, "note", message));
  }

  public void alarm(String source, String message) {
    offer(new Line(System.currentTimeMillis(), source, "ALARM", message));
  }

  /** Returns the line that this class would print now, for a caller that prints it itself. */
  public static String format(String source, String level, String message) {
    return format(new Line(System.currentTimeMillis(), source, level, message));
  }

  /** Prints what is queued, but gives up on an output that is stalled. */
  @Override
  public void close() {
    printer.interrupt();
    Threads.join(printer, CLOSE_WAIT_MS);
  }

  private void offer(Line line) {
    if (!lines.offer(line)) {
      dropped.incrementAndGet();
    }
  }

  private void printUntilClosed() {
    try {
      while (true) {
        print(lines.take());
      }
    } catch (InterruptedException closed) {
      for (Line line = lines.poll(); line != null; line = lines.poll()) {
        print(line);
      }
    }
  }

  private void print(Line line) {
    out.println(format(line));
    long lost = lines.isEmpty() ? dropped.getAndSet(0) : 0;
    if (lost > 0) {
      out.println(format("console", "ALARM", lost + " lines were dropped: the output is too slow"));
    }
  }

  /** Messages may quote a peer or a strategy, so each is kept to one line of bounded length. */
  private static String format(Line line) {
    String message = line.message;
    if (message.length() > MAX_MESSAGE_CHARS) {
      message = message.substring(0, MAX_MESSAGE_CHARS) + "...";
    }
    String time = TIME.format(Instant.ofEpochMilli(line.timeMs));
    return String.join(
        " ", time, line.source, line.level + ":", CONTROLS.matcher(message).replaceAll(" "));
  }
}
