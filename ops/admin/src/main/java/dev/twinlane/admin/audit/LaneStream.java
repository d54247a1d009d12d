package dev.twinlane.admin.audit;

import dev.twinlane.io.BadInputException;
import dev.twinlane.trail.StrategyHistory;
import dev.twinlane.trail.Trail;
import dev.twinlane.trail.TrailMessage;
import dev.twinlane.wire.AuditEntry;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One lane of an {@link OrderStream}. It reads the desk's {@link LiveLane} where that holds its
 * place, and otherwise either site's trail. The lane's rare entries are read from the start and
 * ahead of the reports, since a row needs its strategy's name, version and grants.
 */
final class LaneStream {
  /** The files trail the log by a moment, and each look at them lists their directories. */
  private static final long LOOK_AGAIN_NS = 50_000_000;

  private static final int[] ALL_STRATEGIES = {};
  private static final int REBOOKED_TAG = Entry.CODEC.tagOf(AuditEntry.Rebooked.class);

  private final LiveLane live;
  private final IntPredicate led;
  private final Cursor.Place place;
  private final Set<String> strategies;
  private final Trail.Query wanted;
  private final LaneIndex index;
  private final SymbolHistory symbols;
  private final Repeats repeats = new Repeats();
  private final EitherTrail trail;
  private final boolean wantsAdjustments;

  /** Those that were read ahead of the reports, by their positions. */
  private final NavigableMap<Long, AuditEntry.Rebooked> rebookings = new TreeMap<>();

  /** The index has all entries before this position. */
  private long indexedTo = 1;

  /** The cancellations from this position on have been shown to {@link #repeats}. */
  private long cancellationsFrom;

  private long firstDeployedAt = Long.MAX_VALUE;
  private int lineage;
  private boolean started;
  private boolean reached;
  private long reachedNs;
  private long withinLogNs;
  private long lookAtNs;

  LaneStream(
      OrderStream.Cluster cluster,
      int lane,
      Cursor.Place place,
      Filter filter,
      SymbolHistory symbols) {
    this.symbols = symbols;
    this.place = place;
    live = cluster.lanes().get(lane);
    trail = new EitherTrail(lane, live.sources());
    led = cluster.led();
    index = new LaneIndex(cluster.id(), lane, cluster.symbols());
    strategies = Set.copyOf(filter.strategies());
    int types = filter.types().stream().mapToInt(Trail.Query::bit).sum();
    wanted =
        new Trail.Query(
            1, ALL_STRATEGIES, filter.fromNs(), filter.toNs(), types, filter.byOwnTime());
    cancellationsFrom = place.position;
    wantsAdjustments = filter.adjustments();
  }

  /** Throws if the lane has been out of reach for a while, or its log ends before the cursor. */
  void watch(long nowNs) throws IOException {
    if (!started) {
      started = true;
      reachedNs = nowNs;
      withinLogNs = nowNs;
      lookAtNs = nowNs;
    }
    LiveLane.Window window = live.window();
    reached = window.next() > 0 && led.test(index.lane);
    if (reached && place.position == 0) {
      place.position = window.next();
      cancellationsFrom = place.position;
    }
    reachedNs = reached ? nowNs : reachedNs;
    withinLogNs = !reached || place.position <= live.logEnd() ? nowNs : withinLogNs;
    if (nowNs - reachedNs > OrderStream.PATIENCE_NS) {
      String cause = window.failure().isEmpty() ? "" : " (" + window.failure() + ")";
      throw new IOException("lane " + index.lane + " has no leader in reach" + cause);
    } else if (nowNs - withinLogNs > 2 * OrderStream.PATIENCE_NS) {
      throw new BadInputException(
          "the cursor is beyond the log: it names position %d of lane %d, which ends at %d"
              .formatted(place.position, index.lane, live.logEnd() - 1));
    }
  }

  boolean isReached() {
    return reached;
  }

  /** Reads a bounded part, and returns whether it got any further. */
  boolean step(Selection.Rows rows, long nowNs) throws IOException {
    long next = Math.min(indexedTo, place.position);
    TrailMessage.Tail tail = live.from(next);
    if (tail != null && !needsLogTimes(tail)) {
      take(tail, rows);
      return true;
    } else if ((tail == null && next >= live.window().first()) || nowNs - lookAtNs < 0) {
      return false;
    }
    boolean moved = indexedTo <= place.position ? readEntries() : readReports(rows);
    lookAtNs = moved ? nowNs : nowNs + LOOK_AGAIN_NS;
    return moved;
  }

  /**
   * An adjustment is selected by when it was logged, as in an export. Only the files have that
   * time, which matters if it was booked before the time that is wanted.
   */
  private boolean needsLogTimes(TrailMessage.Tail tail) {
    DirectBuffer records = new UnsafeBuffer(tail.records());
    for (int at = 0;
        wantsAdjustments && at < records.capacity();
        at += Records.length(records, at)) {
      if (Records.tag(records, at) == REBOOKED_TAG
          && Records.position(records, at) >= Math.max(indexedTo, place.position)
          && ((AuditEntry.Rebooked) Records.entry(records, at)).timeNs() < wanted.fromNs()) {
        return true;
      }
    }
    return false;
  }

  private void take(TrailMessage.Tail tail, Selection.Rows rows) throws IOException {
    DirectBuffer records = new UnsafeBuffer(tail.records());
    for (int at = 0; at < records.capacity(); at += Records.length(records, at)) {
      long position = Records.position(records, at);
      if (Records.tag(records, at) == Report.TAG) {
        Report report = Selection.report(records, at);
        offer(position, 0, report, rows);
        for (int leg = 0; leg < report.legs(Records.bodyLength(records, at)); leg++) {
          Report linked = Selection.report(records, at);
          linked.order.read(records, Records.body(at) + Report.legAt(leg));
          offer(position, leg + 1, linked, rows);
        }
      } else if (position >= indexedTo) {
        onEntry(0, records, at);
      }
    }
    indexedTo = Math.max(indexedTo, tail.next());
    offerAdjustmentsBefore(tail.next(), rows);
    if (tail.next() > place.position) {
      moveTo(tail.next(), 0);
    }
  }

  private boolean readEntries() throws IOException {
    Trail.Step step = trail.read(LaneReader.REGISTERS.at(indexedTo), true, this::onEntry);
    if (!step.held() && indexedTo > step.end()) {
      return false;
    } else if (!step.held() && step.next() > place.position) {
      throw lost(place.position);
    }
    indexedTo = step.next();
    return true;
  }

  private boolean readReports(Selection.Rows rows) throws IOException {
    if (wanted.types() == 0) {
      offerAdjustmentsBefore(indexedTo, rows);
      moveTo(indexedTo, 0);
      return true;
    }
    long from = place.position;
    Trail.Step step =
        trail.read(
            wanted.at(from),
            true,
            new Trail.Visitor() {
              private long previous;
              private int leg;

              @Override
              public void visit(long timeNs, DirectBuffer buffer, int record) throws IOException {
                long position = Records.position(buffer, record);
                leg = position == previous ? leg + 1 : 0;
                previous = position;
                if (position < indexedTo) {
                  offer(position, leg, Selection.report(buffer, record), rows);
                }
              }
            });
    if (step.held()) {
      long next = Math.min(step.next(), indexedTo);
      offerAdjustmentsBefore(next, rows);
      moveTo(next, 0);
    } else if (from <= step.end()) {
      throw lost(from);
    }
    return step.held();
  }

  private void onEntry(long timeNs, DirectBuffer buffer, int record) {
    long position = Records.position(buffer, record);
    Entry entry = Records.entry(buffer, record);
    index.add(position, timeNs, entry);
    symbols.add(entry, wantsAdjustments && position >= index.rebookedFrom);
    if (wantsAdjustments
        && entry instanceof AuditEntry.Rebooked rebooked
        && repeats.admits(rebooked)
        && position >= place.position
        && Adjustment.selectedAtNs(rebooked, timeNs) >= wanted.fromNs()) {
      rebookings.put(position, rebooked);
    }
    if (entry instanceof Entry.Deploy deploy && position < firstDeployedAt) {
      firstDeployedAt = position;
      lineage = index.series(deploy.deployment().strategy());
    }
  }

  private void offerAdjustmentsBefore(long end, Selection.Rows rows) throws IOException {
    while (!rebookings.isEmpty() && rebookings.firstKey() < end) {
      long position = rebookings.firstKey();
      AuditEntry.Rebooked entry = rebookings.pollFirstEntry().getValue();
      if (isChosen(entry.strategy())) {
        List<Adjustment> all = Adjustment.in(entry, index);
        for (int row = position == place.position ? place.rows : 0; row < all.size(); row++) {
          moveTo(position, row + 1);
          rows.takeAdjustment(all.get(row));
        }
      }
    }
  }

  private boolean isChosen(int strategy) {
    return strategies.isEmpty() || strategies.contains(index.history(strategy).name(strategy));
  }

  private void offer(long position, int leg, Report report, Selection.Rows rows)
      throws IOException {
    if (position < place.position || (wanted.types() & Trail.Query.bit(report.type)) == 0) {
      return;
    }
    offerAdjustmentsBefore(position, rows);
    requireSameLog();
    int strategy = report.order.strategy;
    StrategyHistory history = index.history(strategy);
    if (history.versionAt(position) == null) {
      throw new BadInputException(
          "neither site keeps the deployment of strategy %d of lane %d"
              .formatted(strategy, index.lane));
    } else if (!wanted.isInTime(report) || !isChosen(strategy)) {
      return;
    }
    if (report.type == Report.Type.CANCELLED_UNSENT) {
      recallCancellations(OrderIds.position(report.order.id));
    }
    if (repeats.admits(position, report, history)
        && (position > place.position || leg >= place.rows)) {
      moveTo(position, leg + 1);
      rows.take(new Row(index, position, report));
    }
  }

  /** A cancellation may repeat one that the reader had before its cursor. */
  private void recallCancellations(long intentPosition) throws IOException {
    long first = Math.max(1, intentPosition);
    int type = Trail.Query.bit(Report.Type.CANCELLED_UNSENT);
    for (long next = first; next < cancellationsFrom; ) {
      Trail.Step step =
          trail.read(
              new Trail.Query(next, ALL_STRATEGIES, Long.MIN_VALUE, Long.MAX_VALUE, type, false),
              false,
              (timeNs, buffer, record) -> {
                long position = Records.position(buffer, record);
                Report report = Selection.report(buffer, record);
                if (position < cancellationsFrom) {
                  repeats.admits(position, report, index.history(report.order.strategy));
                }
              });
      if (!step.held() && next > step.end()) {
        throw new IOException("the files of lane " + index.lane + " are behind its log");
      }
      next = step.next();
    }
    cancellationsFrom = Math.min(cancellationsFrom, first);
  }

  private void moveTo(long position, int rows) {
    requireSameLog();
    place.position = position;
    place.rows = rows;
    place.lineage = firstDeployedAt < position ? lineage : 0;
  }

  private void requireSameLog() {
    if (place.lineage != 0 && (firstDeployedAt >= place.position || place.lineage != lineage)) {
      throw new BadInputException(
          "the cursor is of another log: lane " + index.lane + " began anew, or its start is lost");
    }
  }

  private BadInputException lost(long position) {
    return new BadInputException(
        "the cursor is beyond what is kept: neither site has position %d of lane %d"
            .formatted(position, index.lane));
  }
}
