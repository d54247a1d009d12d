package dev.twinlane.admin.audit;

import dev.twinlane.admin.audit.LaneReader.Steps;
import dev.twinlane.io.BadInputException;
import dev.twinlane.output.CsvWriter;
import dev.twinlane.output.Spelling;
import dev.twinlane.trail.Trail;
import dev.twinlane.wire.AuditEntry;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The orders or the fills that a {@link Filter} selects: lane by lane, in the order in which they
 * were logged. Its memory grows with the strategies and their changes, not with the orders.
 */
public final class Selection {
  /** Takes rows, which it may keep. */
  public interface Rows {
    void take(Row row) throws IOException;

    /** Only a stream that has asked for adjustments calls it. */
    default void takeAdjustment(Adjustment row) throws IOException {}
  }

  /** The part of a lane from a position on, and how many reports of the exchange it selects. */
  private record Tally(long from, long reports) {}

  private final List<LaneReader> lanes;
  private final Filter filter;
  private final List<String> columns;
  private final boolean partial;
  private final long untilNs;

  Selection(List<LaneReader> lanes, Filter filter, boolean partial) throws IOException {

    this.partial = partial;

    this.lanes = lanes;
    this.filter = filter;
    columns = filter.isOfDenials() ? DenialCounts.COLUMNS : filter.table().columns();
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
    return columns;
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
    CsvWriter csv = new CsvWriter(out);
    csv.write(columns().toArray());
    if (filter.isOfDenials()) {
      writeDenials(csv);
    } else if (filter.adjustments()) {
      writeAdjustments(csv);
    } else {
      read(row -> csv.write(row.cells()));
    }
    csv.flush();
  }

  private void writeDenials(CsvWriter csv) throws IOException {
    for (LaneReader lane : chosen()) {
      Trail.Query times = query(lane, List.of(), false);
      long endNs = isUncut() ? times.toNs() : Math.min(times.toNs(), untilNs);
      DenialCounts counts = new DenialCounts();
      lane.read(
          LaneReader.REGISTERS,
          (timeNs, buffer, record) -> {
            if (Records.entry(buffer, record) instanceof AuditEntry.Denied denied) {
              counts.scout(denied);
            }
          });
      lane.read(
          LaneReader.REGISTERS,
          (timeNs, buffer, record) -> {
            if (Records.entry(buffer, record) instanceof AuditEntry.Denied denied) {
              String name = lane.index.history(denied.strategy()).name(denied.strategy());
              Map<String, Long> news = counts.news(denied);
              if (timeNs >= times.fromNs()
                  && timeNs < endNs
                  && (filter.strategies().isEmpty() || filter.strategies().contains(name))) {
                for (Map.Entry<String, Long> cause : news.entrySet()) {
                  csv.write(
                      new @Nullable Object[] {
                        name,
                        lane.lane,
                        Records.position(buffer, record),
                        Spelling.time(timeNs),
                        cause.getKey(),
                        cause.getValue()
                      });
                }
              }
            }
          });
    }
    requireWhole();
  }

  private void writeAdjustments(CsvWriter csv) throws IOException {
    for (LaneReader lane : chosen()) {
      Trail.Query times = query(lane, List.of(), false);
      long endNs = isUncut() ? times.toNs() : Math.min(times.toNs(), untilNs);
      Repeats repeats = new Repeats();
      lane.read(
          LaneReader.REGISTERS,
          (timeNs, buffer, record) -> {
            if (Records.entry(buffer, record) instanceof AuditEntry.Rebooked entry
                && repeats.admits(entry)
                && Adjustment.selectedAtNs(entry, timeNs) >= times.fromNs()
                && Adjustment.selectedAtNs(entry, timeNs) < endNs
                && (filter.strategies().isEmpty()
                    || Arrays.binarySearch(times.strategies(), entry.strategy()) >= 0)) {
              for (Adjustment row : Adjustment.in(entry, lane.index)) {
                csv.write(row.cells());
              }
            }
          });
    }
    requireWhole();
  }

  /** Passes on each row. */
  public void read(Rows rows) throws IOException {
    readUntil(rows, lane -> false);
  }

  /** Likewise, but soon leaves a lane of which the reader has had {@code enough}. */
  public void readUntil(Rows rows, IntPredicate enough) throws IOException {
    for (LaneReader lane : chosen()) {
      Steps steps = (from, tallied) -> !enough.test(lane.lane);
      if (filter.tradingDay() == 0) {
        lane.read(query(lane, filter.types(), false), visitor(lane, rows), steps);
      } else if (filter.table() == Table.FILLS) {
        readFillsOfDay(lane, rows, steps);
      } else {
        readOrdersOfDay(lane, rows, steps);
      }
    }
    requireWhole();
  }

  /** Those of its opening auction may come at any time after the last close. */
  private void readFillsOfDay(LaneReader lane, Rows rows, Steps steps) throws IOException {
    int day = filter.tradingDay();
    Trail.Query open = query(lane, filter.types(), false);
    long fromNs =
        Math.max(filter.fromNs(), Math.min(open.fromNs(), lane.index.dayIndex.closeBeforeNs(day)));
    lane.read(
        new Trail.Query(1, open.strategies(), fromNs, open.toNs(), open.types(), false),
        visitor(
            lane,
            row -> {
              if (row.isBookedOn(day)) {
                rows.take(row);
              }
            }),
        steps);
  }

  /** Up to the day's eve, the times of the causes let the log nodes pass over nearly all. */
  private void readOrdersOfDay(LaneReader lane, Rows rows, Steps steps) throws IOException {
    int day = filter.tradingDay();
    long eve = lane.index.dayIndex.eveOf(day);
    Trail.Query byCause = query(lane, filter.types(), false);
    Trail.Visitor ofDay =
        visitor(
            lane,
            row -> {
              if (row.isOfAnOrderOf(day)) {
                rows.take(row);
              }
            });
    lane.read(
        byCause,
        (timeNs, buffer, record) -> {
          if (Records.position(buffer, record) < eve) {
            ofDay.visit(timeNs, buffer, record);
          }
        },
        (from, tallied) -> from < eve && steps.onStep(from, tallied));
    lane.read(
        new Trail.Query(
            eve, byCause.strategies(), filter.fromNs(), byCause.toNs(), byCause.types(), false),
        ofDay,
        steps);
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
        Math.max(
            filter.fromNs(), day <= 1 ? Long.MIN_VALUE : lane.index.dayIndex.openAfterNs(day - 1)),
        Math.min(filter.toNs(), day == 0 ? Long.MAX_VALUE : lane.index.dayIndex.openAfterNs(day)),
        types.stream().mapToInt(Trail.Query::bit).sum(),
        filter.byOwnTime(),
        tally);
  }

  private Trail.Visitor visitor(LaneReader lane, Rows rows) {
    Repeats repeats = new Repeats();
    return (timeNs, buffer, record) -> {
      long position = Records.position(buffer, record);
      Report report = report(buffer, record);
      if (repeats.admits(position, report, lane.index.history(report.order.strategy))
          && (isUncut() || report.timeNs < untilNs)) {
        rows.take(new Row(lane.index, position, report));
      }
    };
  }

  static Report report(DirectBuffer buffer, int record) {
    Report report = new Report();
    report.readWithDetails(buffer, Records.body(record), Records.bodyLength(buffer, record));
    return report;
  }

  /** A reader that goes on from {@link #until} would get later rows twice. */
  private boolean isUncut() {
    return partial && !filter.byOwnTime();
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

  private static int[] numbers(LaneReader lane, List<String> names) {
    return lane.index.histories.entrySet().stream()
        .filter(known -> names.contains(known.getValue().name(known.getKey())))
        .mapToInt(Map.Entry::getKey)
        .sorted()
        .toArray();
  }
}
