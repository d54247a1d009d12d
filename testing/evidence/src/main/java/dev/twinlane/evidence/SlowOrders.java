package dev.twinlane.evidence;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.twinlane.io.Names;
import dev.twinlane.output.Spelling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Blames each slow order on what it met, by {@code disturbances.csv}. */
final class SlowOrders {
  private static final long[] LIMITS_US = {3000, 3500, 4000, 5000, 7000, 10_000, 20_000};
  private static final List<String> KINDS =
      Stream.of(Disturbance.values()).map(Spelling::of).toList();
  private static final String REST = "rest";

  /** A shorter pause explains no slow order. */
  private static final long NOTICED_NS = 200_000;

  /** A traced order's time on its way, and the stage that was furthest over its median. */
  record Traced(Span way, String worstStage) {}

  private record Blamed(long waitNs, String cause, String stage) {}

  private final Map<Disturbance, NavigableMap<Long, Span>> byStart =
      new EnumMap<>(Disturbance.class);
  private final Latencies collections = new Latencies();

  /** Reads the file. */
  SlowOrders(Path directory, Span window) throws IOException {
    Map<Disturbance, List<Span>> spans = new EnumMap<>(Disturbance.class);
    MeterTable.DISTURBANCES.read(directory, row -> add(row, window, spans));
    spans.forEach(
        (kind, some) -> {
          NavigableMap<Long, Span> joined = new TreeMap<>();
          Span.union(some).forEach(span -> joined.put(span.fromNs(), span));
          byStart.put(kind, joined);
        });
  }

  private void add(Row row, Span window, Map<Disturbance, List<Span>> spans) {
    Span span = new Span(row.number("from_ns"), row.number("to_ns"));
    String process = row.text("process");
    Disturbance noted = Disturbance.values()[KINDS.indexOf(row.choice("kind", KINDS))];
    Disturbance kind = BusyTime.isOfLab(process) ? Disturbance.LAB : noted;
    if (Names.isDesk(process)) {
      return;
    }
    if (kind == Disturbance.COLLECTION && window.overlaps(span)) {
      collections.add(span.toNs() - span.fromNs());
    }
    // While both sites run, no order waits for the witness.
    if (span.toNs() - span.fromNs() >= NOTICED_NS && !process.equals(Names.WITNESS)) {
      spans.computeIfAbsent(kind, any -> new ArrayList<>()).add(span);
    }
  }

  void writeTo(ObjectNode report, List<Traced> orders, Collection<String> stages) {
    collections.describe(report.putObject("collections_us"));
    List<Blamed> all = orders.stream().map(this::blame).toList();
    ArrayNode rows = report.putArray("slow_orders");
    for (long limitUs : orders.isEmpty() ? new long[0] : LIMITS_US) {
      Predicate<Blamed> slow = order -> order.waitNs > limitUs * 1000;
      ObjectNode row = rows.addObject().put("over_us", limitUs).put("share", share(all, slow));
      ObjectNode byCause = row.putObject("by_cause");
      Stream.concat(KINDS.stream(), Stream.of(REST))
          .forEach(cause -> byCause.put(cause, share(all, slow.and(o -> o.cause.equals(cause)))));
      ObjectNode byStage = row.putObject("by_stage");
      stages.forEach(stage -> byStage.put(stage, share(all, slow.and(o -> o.stage.equals(stage)))));
    }
  }

  private Blamed blame(Traced order) {
    String cause =
        byStart.entrySet().stream()
            .filter(kind -> meets(order.way, kind.getValue()))
            .map(kind -> Spelling.of(kind.getKey()))
            .findFirst()
            .orElse(REST);
    return new Blamed(order.way.toNs() - order.way.fromNs(), cause, order.worstStage);
  }

  private static boolean meets(Span way, NavigableMap<Long, Span> spans) {
    Map.Entry<Long, Span> last = spans.lowerEntry(way.toNs());
    return last != null && last.getValue().overlaps(way);
  }

  private static double share(List<Blamed> all, Predicate<Blamed> which) {
    return (double) all.stream().filter(which).count() / all.size();
  }
}
