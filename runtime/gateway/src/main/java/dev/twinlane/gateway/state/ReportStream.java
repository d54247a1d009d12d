package dev.twinlane.gateway.state;

import dev.twinlane.api.Reason;
import dev.twinlane.gateway.state.table.Lists;
import dev.twinlane.gateway.state.table.LongMap;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The reports of all strategies, numbered without holes. Each is kept until every lane has it. */
public final class ReportStream {
  /** With so many that some lane has not logged, no new order gets a number. */
  public static final int MOST_KEPT = 100_000;

  private final LongMap<byte[]> kept = new LongMap<>();
  private final Report draft = new Report();

  /** For each day that is over, the number after its last report. */
  private final List<Long> dayEnds = new ArrayList<>();

  private final BooleanSupplier isAtLeast4;
  private final Feed feed;
  private long next;
  private long completeUpToNs;

  record Saved(long next, long completeUpToNs, List<Long> dayEnds, List<Kept> kept) {
    static final Saved EMPTY = new Saved(0, 0, List.of(), List.of());
  }

  record Kept(long sequence, byte[] report) {}

  ReportStream(Saved saved, Feed feed, BooleanSupplier isAtLeast4) {
    this.feed = feed;
    this.isAtLeast4 = isAtLeast4;
    next = saved.next;
    completeUpToNs = saved.completeUpToNs;
    dayEnds.addAll(saved.dayEnds);
    saved.kept.forEach(one -> kept.put(one.sequence, one.report));
  }

  Saved saved() {
    List<Long> sequences = kept.keys();
    List<byte[]> reports = kept.values();
    List<Kept> all =
        Lists.computed(reports.size(), i -> new Kept(sequences.get(i), reports.get(i)));
    return new Saved(next, completeUpToNs, List.copyOf(dayEnds), all);
  }

  public long next() {
    return next;
  }

  /** Returns a time that no later report precedes. */
  public long completeUpToNs() {
    return completeUpToNs;
  }

  public byte @Nullable [] report(long sequence) {
    return kept.get(sequence);
  }

  /** Returns the number of the oldest report that it still has, or else of the next. */
  public long firstKept() {
    return kept.isEmpty() ? next : kept.key(kept.first());
  }

  /** Returns the number after the last report of a day so far. */
  public long endOf(int day) {
    return day <= dayEnds.size() ? dayEnds.get(day - 1) : next;
  }

  public int keptCount() {
    return kept.size();
  }

  public boolean isFull() {
    return kept.size() >= MOST_KEPT;
  }

  /** When something happened, and why, in the words of whoever did it or in none. */
  public record Occasion(long timeNs, Reason reason, Report.Details details) {
    Occasion(long timeNs, String words) {
      this(timeNs, Reason.NONE, new Report.Details("", words));
    }

    public Occasion because(Reason other) {
      return new Occasion(timeNs, other, details);
    }

    /** Returns it for a report that a message only implies, beside the one that it makes. */
    public Occasion implied() {
      return new Occasion(
          timeNs,
          Reason.NONE,
          new Report.Details("", "", details.account(), details.venueOrderId(), "", "", "", ""));
    }
  }

  public void add(
      Report.Type type, Order order, long epoch, long leavesQuantity, Occasion occasion) {
    add(draft(type, order, epoch, leavesQuantity), occasion);
  }

  /** Returns a report to fill in further and {@link #add}. The next call reuses it. */
  public Report draft(Report.Type type, Order order, long epoch, long leavesQuantity) {
    draft.type = type;
    draft.order.copyFrom(order);
    draft.epoch = epoch;
    draft.leavesQuantity = leavesQuantity;
    draft.fillQuantity = 0;
    draft.fillPrice = 0;
    return draft;
  }

  public void add(Report report, Occasion occasion) {
    report.sequence = next;
    // What a strategy decides on a report bears its time, and would count as of an earlier day.
    report.timeNs =
        Math.max(
            occasion.timeNs,
            Math.max(completeUpToNs, isAtLeast4.getAsBoolean() ? feed.turnedNs() : 0));
    report.reason = occasion.reason;
    report.details = isAtLeast4.getAsBoolean() ? printable(occasion.details) : occasion.details;
    kept.put(next++, report.toBytes());
  }

  /** The books keep the venue's names as they came. Its other texts are printable already. */
  private static Report.Details printable(Report.Details raw) {
    if (isPrintable(raw.executionId())
        && isPrintable(raw.account())
        && isPrintable(raw.venueOrderId())
        && isPrintable(raw.refersTo())) {
      return raw;
    }
    return new Report.Details(
        printable(raw.executionId()),
        raw.reason(),
        printable(raw.account()),
        printable(raw.venueOrderId()),
        printable(raw.refersTo()),
        raw.fields(),
        raw.sent(),
        raw.received());
  }

  private static boolean isPrintable(String name) {
    for (int i = 0; i < name.length(); i++) {
      if (name.charAt(i) < ' ') {
        return false;
      }
    }
    return true;
  }

  /** Each control character becomes its picture in Unicode, so that names stay distinct. */
  private static String printable(String name) {
    char[] text = name.toCharArray();
    for (int i = 0; i < text.length; i++) {
      text[i] = text[i] < ' ' ? (char) ('␀' + text[i]) : text[i];
    }
    return new String(text);
  }

  void onCompleteUpTo(long timeNs) {
    completeUpToNs = Math.max(completeUpToNs, timeNs);
  }

  void dropBelow(long sequence) {
    kept.removeBelow(sequence);
  }

  void beginDay(int day) {
    if (day > Sequences.day(next)) {
      dayEnds.add(next);
      next = Sequences.first(day);
    }
  }
}
