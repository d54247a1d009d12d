package dev.twinlane.admin.audit;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Cells;
import dev.twinlane.trail.StrategyHistory;
import dev.twinlane.trail.Trail;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;

/**
 * The orders or the fills that a {@link Filter} selects: lane by lane, in the order in which they
 * were logged. Its memory grows with the strategies and their changes, not with the orders.
 */
public final class Selection {
  private static final CSVFormat CSV = CSVFormat.DEFAULT.builder().setRecordSeparator('\n').get();
  private static final List<String> ORDER_COLUMNS =
      List.of(
          ("order_id,strategy,lane,position,ordinal,kind,root_order_id,symbol,side,quantity,price,"
                  + "immediate,cause,cause_time,outcome,outcome_time,epoch,site,change,jar,day")
              .split(","));
  private static final List<String> FILL_COLUMNS =
      List.of(
          "order_id,strategy,lane,fill_position,symbol,side,quantity,price,leaves,time,day,execution_id"
              .split(","));
  private static final int FLUSH_CHARS = 1 << 16;

  /** One report that is selected. Making its cells costs far more than finding it. */
  public final class Row {
    private final LaneReader lane;
    private final long position;
    private final Report report;

    private Row(LaneReader lane, long position, Report report) {
      this.lane = lane;
      this.position = position;
      this.report = report;
    }

    public int lane() {
      return lane.lane;
    }

    /** Returns where its report stands in its lane's log. */
    public long position() {
      return position;
    }

    public String strategy() {
      return register().name(report.order.strategy);
    }

    public long intent() {
      return report.order.id;
    }

    public long causeNs() {
      return report.order.causeTimeNs;
    }

    public long timeNs() {
      return report.timeNs;
    }

    /** Returns why it was cancelled unsent, or null if it was not. */
    public @Nullable String whyUnsent() {
      return report.type == Report.Type.CANCELLED_UNSENT ? Spelling.word(report.unsent()) : null;
    }

    /** Returns them in the order of {@link #columns}. */
    public @Nullable Object[] cells() {
      return filter.isFills()
          ? fill(lane, register(), position, report)
          : order(lane, register(), report);
    }

    private StrategyHistory register() {
      return lane.register(report.order.strategy);
    }
  }

  /** Takes rows, which it may keep. */
  public interface Rows {
    void take(Row row) throws IOException;
  }

  /** The part of a lane from a position on, and how many reports of the exchange it selects. */
  private record Tally(long from, long reports) {}

  private final int clusterId;
  private final List<LaneReader> lanes;
  private final Filter filter;
  private final boolean partial;
  private final long untilNs;
  private final IntFunction<String> symbols;

  Selection(
      int clusterId,
      List<LaneReader> lanes,
      Filter filter,
      IntFunction<String> symbols,
      boolean partial)
      throws IOException {
    this.partial = partial;
    this.clusterId = clusterId;
    this.lanes = lanes;
    this.filter = filter;
    this.symbols = symbols;
    untilNs =
        chosen().stream()
            .mapToLong(lane -> lane.reported.beforeNs())
            .filter(beforeNs -> beforeNs > 0)
            .min()
            .orElse(Long.MAX_VALUE);
    requireWhole();
    for (String name : filter.strategies()) {
      if (lanes.stream().allMatch(lane -> numbers(lane, List.of(name)).length == 0)) {
        throw new BadInputException("the record has no strategy named " + name);
      }
    }
  }

  public List<String> columns() {
    return filter.isFills() ? FILL_COLUMNS : ORDER_COLUMNS;
  }

  /** Says what no site holds. Damage that only reading the rows finds is added then. */
  public List<String> gaps() {
    List<String> gaps = new ArrayList<>();
    for (LaneReader lane : lanes) {
      lane.gaps.forEach(
          gap ->
              gaps.add(
                  "lane " + lane.lane + " lacks positions " + gap.first() + " to " + gap.last()));
    }
    return gaps;
  }

  /** Says why the exchange may hold more than the record does, however whole that is. */
  public List<String> doubts() {
    return lanes.stream().flatMap(lane -> lane.doubt().stream()).toList();
  }

  /**
   * Returns the time before which every lane has all the exchange's reports, if that is known. The
   * rows end there unless they are partial, so a reader that goes on from there misses none. It
   * lies within the filter's times, since another desk may have been further on.
   */
  public Optional<String> until() {
    long endNs = Math.max(filter.fromNs(), Math.min(untilNs, filter.toNs()));
    boolean known =
        chosen().stream()
            .allMatch(lane -> lane.reported.beforeNs() > 0 && lane.reported.position() <= lane.end);
    return known ? Optional.ofNullable(Spelling.time(endNs)) : Optional.empty();
  }

  private List<LaneReader> chosen() {
    return lanes.stream()
        .filter(
            lane -> filter.strategies().isEmpty() || numbers(lane, filter.strategies()).length > 0)
        .toList();
  }

  /** Returns the {@link #gaps} and the {@link #doubts}. */
  public List<String> shortcomings() {
    return Stream.concat(gaps().stream(), doubts().stream()).toList();
  }

  /** Says how far the record goes. */
  public String extent() {
    return lanes.stream()
        .map(lane -> "lane " + lane.lane + " up to position " + lane.end)
        .collect(Collectors.joining(", "));
  }

  /** Writes a header and the rows, in UTF-8. */
  public void writeCsv(OutputStream out) throws IOException {
    StringBuilder text = new StringBuilder();
    CSV.printRecord(text, columns().toArray());
    read(
        row -> {
          @Nullable Object[] cells = row.cells();
          for (int i = 0; i < cells.length; i++) {
            Object cell = cells[i];
            CSV.print(cell instanceof String words ? Cells.text(words) : cell, text, i == 0);
          }
          CSV.println(text);
          if (text.length() >= FLUSH_CHARS) {
            flush(text, out);
          }
        });
    flush(text, out);
  }

  /** Passes on each row. */
  public void read(Rows rows) throws IOException {
    readUntil(rows, lane -> false);
  }

  /** Likewise, but soon leaves a lane of which the reader has had {@code enough}. */
  public void readUntil(Rows rows, IntPredicate enough) throws IOException {
    for (LaneReader lane : chosen()) {
      lane.read(
          query(lane, filter.types(), false),
          visitor(lane, rows),
          (from, tallied) -> !enough.test(lane.lane));
    }
    requireWhole();
  }

  /**
   * Passes on at least the last {@code least} rows of each lane, and returns how many others there
   * are. The log nodes count those, which is far quicker than sending them.
   */
  public long readLast(int least, Rows rows) throws IOException {
    List<Report.Type> ofExchange =
        filter.types().stream().filter(type -> type != Report.Type.CANCELLED_UNSENT).toList();
    long passedOver = 0;
    for (LaneReader lane : chosen()) {
      List<Tally> parts = new ArrayList<>();
      lane.read(
          query(lane, filter.types(), true),
          visitor(lane, rows),
          (from, tallied) -> parts.add(new Tally(from, tallied)));
      if (parts.isEmpty() || ofExchange.isEmpty()) {
        continue;
      }
      // The last part may have counted reports that came after the lane's end was fixed.
      int first = parts.size() - 1;
      for (long sure = 0; sure < least && first > 0; ) {
        sure += parts.get(--first).reports;
      }
      passedOver += parts.subList(0, first).stream().mapToLong(Tally::reports).sum();
      lane.read(query(lane, ofExchange, false).at(parts.get(first).from), visitor(lane, rows));
    }
    requireWhole();
    return passedOver;
  }

  private Trail.Query query(LaneReader lane, List<Report.Type> types, boolean tally) {
    int day = filter.tradingDay();
    return new Trail.Query(
        1,
        numbers(lane, filter.strategies()),
        Math.max(filter.fromNs(), day == 0 ? Long.MIN_VALUE : lane.almanac.openAfterNs(day - 1)),
        Math.min(filter.toNs(), day == 0 ? Long.MAX_VALUE : lane.almanac.openAfterNs(day)),
        types.stream().mapToInt(Trail.Query::bit).sum(),
        filter.byOwnTime(),
        tally);
  }

  private Trail.Visitor visitor(LaneReader lane, Rows rows) {
    Map<Integer, Set<Long>> cancelled = new HashMap<>();
    return (timeNs, buffer, record) -> {
      long position = Records.position(buffer, record);
      Report report = new Report();
      report.readWithDetails(buffer, Records.body(record), Records.bodyLength(buffer, record));
      StrategyHistory register = lane.register(report.order.strategy);
      if (!register.isVoid(position, report)
          && !repeats(report, register, cancelled)
          && (partial || report.timeNs < untilNs)) {
        rows.take(new Row(lane, position, report));
      }
    };
  }

  private void requireWhole() throws IOException {
    List<String> gaps = gaps();
    if (!partial && !gaps.isEmpty()) {
      throw new IOException(
          "INCOMPLETE: the record has gaps ("
              + String.join("; ", gaps.subList(0, Math.min(5, gaps.size())))
              + "). The archive, or the other site, may fill them; a partial export does without");
    }
  }

  private static void flush(StringBuilder text, OutputStream out) throws IOException {
    out.write(text.toString().getBytes(StandardCharsets.UTF_8));
    text.setLength(0);
  }

  /**
   * A cancellation is proposed again only while its intent is in the outbox, so no more than an
   * outbox's worth of others can come between it and its repeat. Twice that is remembered.
   */
  private static boolean repeats(
      Report report, StrategyHistory register, Map<Integer, Set<Long>> seen) {
    if (report.type != Report.Type.CANCELLED_UNSENT) {
      return false;
    }
    Set<Long> recent = seen.computeIfAbsent(report.order.strategy, first -> new LinkedHashSet<>());
    StrategyHistory.Version version = register.versionAt(Long.MAX_VALUE);
    if (version != null && recent.size() > 2L * version.outboxIntents()) {
      recent.remove(recent.iterator().next());
    }
    return !recent.add(report.order.id);
  }

  private @Nullable Object[] order(LaneReader lane, StrategyHistory register, Report report) {
    Order order = report.order;
    StrategyHistory.Grant grant = register.grant(report.epoch);
    StrategyHistory.Version version = register.versionOf(order);
    return new @Nullable Object[] {
      OrderIds.text(register.series(clusterId), lane.lane, order.strategy, order.id),
      register.name(order.strategy),
      lane.lane,
      OrderIds.position(order.id),
      OrderIds.ordinal(order.id),
      Spelling.word(order.kind),
      OrderIds.text(register.series(clusterId), lane.lane, order.strategy, order.rootId),
      symbols.apply(order.symbol),
      Spelling.word(order.side),
      order.quantity,
      Spelling.price(order.price),
      order.immediate,
      Spelling.word(order.cause),
      Spelling.time(order.causeTimeNs),
      Spelling.word(report.type),
      Spelling.time(report.timeNs),
      report.epoch,
      grant == null ? null : grant.site().label(),
      version == null ? null : version.number(),
      version == null ? null : version.jarHash(),
      lane.almanac.dayAt(order.causeTimeNs)
    };
  }

  private @Nullable Object[] fill(
      LaneReader lane, StrategyHistory register, long position, Report report) {
    Order order = report.order;
    return new @Nullable Object[] {
      OrderIds.text(register.series(clusterId), lane.lane, order.strategy, order.rootId),
      register.name(order.strategy),
      lane.lane,
      position,
      symbols.apply(order.symbol),
      Spelling.word(order.side),
      order.side.sign() * report.bought(),
      Spelling.price(report.fillPrice),
      report.leavesQuantity,
      Spelling.time(report.timeNs),
      lane.almanac.dayAt(report.timeNs),
      report.details.executionId()
    };
  }

  private static int[] numbers(LaneReader lane, List<String> names) {
    return lane.registers.entrySet().stream()
        .filter(known -> names.contains(known.getValue().name(known.getKey())))
        .mapToInt(Map.Entry::getKey)
        .toArray();
  }
}
