package dev.twinlane.evidence;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the lab's ITCH feeds sent and what that cost each handler, from {@code feed.csv}. */
public final class FeedFigures {
  /** A message that leaves the lab more than this after its time counts as late. */
  public static final long LATE_NS = 1_000_000;

  private record Sent(Span span, long messages, long lateMessages, long worstLateNs) {}

  private final List<Sent> rows = new ArrayList<>();
  private long busyNs;

  /** The messages that were sent during the readings that {@link #busyNs} sums. */
  private double meteredMessages;

  private FeedFigures() {}

  static void writeTo(ObjectNode report, Path directory, Span window) throws IOException {
    if (!Files.exists(directory.resolve(MeterTable.FEED.file))) {
      return;
    }
    Map<String, FeedFigures> byHandler = new TreeMap<>();
    MeterTable.FEED.read(
        directory,
        row ->
            byHandler
                .computeIfAbsent(row.text("handler"), any -> new FeedFigures())
                .rows
                .add(
                    new Sent(
                        spanOf(row),
                        row.number("messages"),
                        row.number("late_messages"),
                        row.number("worst_late_ns"))));
    MeterTable.BUSY.read(
        directory,
        row -> {
          FeedFigures handler = byHandler.get(row.text("thread"));
          Span reading = spanOf(row);
          if (handler != null
              && window.contains(reading.fromNs())
              && window.contains(reading.toNs())) {
            handler.busyNs += row.number("busy_ns");
            handler.meteredMessages += handler.messagesIn(reading);
          }
        });
    ObjectNode handlers = report.putObject("feed_handlers");
    byHandler.forEach((name, figures) -> figures.describe(handlers.putObject(name), window));
  }

  private void describe(ObjectNode handler, Span window) {
    double seconds = (double) (window.toNs() - window.fromNs()) / 1e9;
    List<Sent> measured = rows.stream().filter(row -> shareIn(row.span, window) > 0).toList();
    long messages = measured.stream().mapToLong(Sent::messages).sum();
    long late = measured.stream().mapToLong(Sent::lateMessages).sum();
    handler.put("messages_per_second", Math.round(messagesIn(window) / seconds));
    handler.put("sent_late_share", (double) late / (double) Math.max(1, messages));
    handler.put(
        "sent_late_max_us", measured.stream().mapToLong(Sent::worstLateNs).max().orElse(0) / 1000);
    if (meteredMessages >= 1) {
      handler.put("cpu_ns_per_message", Math.round((double) busyNs / meteredMessages));
    }
  }

  private double messagesIn(Span span) {
    return rows.stream().mapToDouble(row -> (double) row.messages * shareIn(row.span, span)).sum();
  }

  private static double shareIn(Span part, Span span) {
    long commonNs = Math.min(part.toNs(), span.toNs()) - Math.max(part.fromNs(), span.fromNs());
    return commonNs <= 0 ? 0 : (double) commonNs / (double) (part.toNs() - part.fromNs());
  }

  private static Span spanOf(Row row) {
    return new Span(row.number("from_ns"), row.number("to_ns"));
  }
}
