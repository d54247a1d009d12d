package dev.twinlane.evidence;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.twinlane.io.BadInputException;
import dev.twinlane.output.Spelling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;

/** Breaks tick-to-order down by stage, from the traced orders in {@code stages.csv}. */
public final class Stages {
  static final String FILE = "stages.csv";
  public static final String WHOLE = "whole path";
  public static final List<String> HEADINGS = List.of("p50", "p99", "p99.9", "mean", "slowest 1%");

  private static final String CAUSE_TIME = "cause_time_ns";
  private static final String UNIT = "_ns";

  private final Span window;
  private final Map<String, LongArrayList> nanosByColumn = new LinkedHashMap<>();
  private final LongArrayList causesNs = new LongArrayList();
  private final LongArrayList totalsNs = new LongArrayList();

  private Stages(Span window) {
    this.window = window;
  }

  /**
   * No promise rests on these files, so one that is absent or malformed costs only these figures.
   */
  static void writeTo(ObjectNode report, Path directory, Span window) throws IOException {
    report.putNull("stages_us").putNull("traced_us").putNull("stages_problem");
    report.putNull("busy_cores").putNull("collections_us").putNull("slow_orders");
    Stages stages = new Stages(window);
    try {
      if (Files.exists(directory.resolve(FILE))) {
        Row.read(directory, FILE, stages::findStages, stages::add);
      }
      if (!stages.totalsNs.isEmpty()) {
        stages.writeFigures(report);
      }
      if (Files.exists(directory.resolve(MeterTable.BUSY.file))) {
        BusyTime.writeTo(report, directory, window);
        FeedFigures.writeTo(report, directory, window);
        List<String> names = stages.nanosByColumn.keySet().stream().map(Stages::name).toList();
        new SlowOrders(directory, window).writeTo(report, stages.traced(), names);
      }
    } catch (BadInputException e) {
      report.put("stages_problem", e.getMessage());
    }
  }

  /** Spells a stage's figures as whole microseconds, in the order of {@link #HEADINGS}. */
  public static List<String> cells(JsonNode stage) {
    return Stream.of("p50", "p99", "p999", "mean", "tail_mean")
        .map(field -> Spelling.count(Math.round(stage.path(field).asDouble())))
        .toList();
  }

  private List<String> findStages(List<String> header) {
    header.stream()
        .filter(column -> column.endsWith(UNIT) && !column.equals(CAUSE_TIME))
        .forEach(column -> nanosByColumn.put(column, new LongArrayList()));
    if (nanosByColumn.isEmpty()) {
      throw new BadInputException(FILE + " needs a column named like feed" + UNIT);
    }
    return Stream.concat(Stream.of(CAUSE_TIME), nanosByColumn.keySet().stream()).toList();
  }

  private void add(Row row) {
    if (window.contains(row.number(CAUSE_TIME))) {
      long totalNs = 0;
      for (Map.Entry<String, LongArrayList> stage : nanosByColumn.entrySet()) {
        long nanos = row.number(stage.getKey());
        stage.getValue().addLong(nanos);
        totalNs += nanos;
      }
      totalsNs.addLong(totalNs);
      causesNs.addLong(row.number(CAUSE_TIME));
    }
  }

  private static String name(String column) {
    return column.substring(0, column.length() - UNIT.length());
  }

  private List<SlowOrders.Traced> traced() {
    int count = totalsNs.size();
    String[] worst = new String[count];
    long[] excessNs = new long[count];
    Arrays.fill(excessNs, Long.MIN_VALUE);
    nanosByColumn.forEach(
        (column, nanos) -> {
          long medianNs =
              Arrays.stream(nanos.toLongArray()).sorted().skip(count / 2).findFirst().orElse(0);
          String stage = name(column);
          for (int i = 0; i < count; i++) {
            if (nanos.getLong(i) - medianNs > excessNs[i]) {
              excessNs[i] = nanos.getLong(i) - medianNs;
              worst[i] = stage;
            }
          }
        });
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                new SlowOrders.Traced(
                    new Span(causesNs.getLong(i), causesNs.getLong(i) + totalsNs.getLong(i)),
                    worst[i]))
        .toList();
  }

  private void writeFigures(ObjectNode report) {
    int count = totalsNs.size();
    int[] tail =
        IntStream.range(0, count)
            .boxed()
            .sorted(Comparator.comparingLong(totalsNs::getLong).reversed())
            .limit((count + 99) / 100)
            .mapToInt(Integer::intValue)
            .toArray();
    ObjectNode stages = report.putObject("stages_us");
    nanosByColumn.forEach(
        (column, nanos) -> describe(stages.putObject(name(column)), nanos.toLongArray(), tail));
    describe(report.putObject("traced_us").put("count", count), totalsNs.toLongArray(), tail);
  }

  private static void describe(ObjectNode into, long[] nanos, int[] tail) {
    Latencies all = new Latencies();
    Arrays.stream(nanos).forEach(all::add);
    into.put("p50", all.micros(500))
        .put("p99", all.micros(990))
        .put("p999", all.micros(999))
        .put("mean", meanMicros(nanos))
        .put("tail_mean", meanMicros(Arrays.stream(tail).mapToLong(i -> nanos[i]).toArray()));
  }

  private static double meanMicros(long[] nanos) {
    return Latencies.toMicros(
        Math.round(Arrays.stream(nanos).asDoubleStream().average().orElseThrow()));
  }
}
