package dev.twinlane.desk;

import dev.twinlane.admin.audit.Audit;
import dev.twinlane.admin.audit.Filter;
import dev.twinlane.admin.audit.Row;
import dev.twinlane.admin.audit.Selection;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Route;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.Mishaps;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The intents that were cancelled unsent, until an operator acknowledges them in the log. */
public final class CancelledRoutes {
  private static final long FIRST_SPAN_NS = 60_000_000_000L;
  private static final int MAX_BODY_BYTES = 4 << 20;

  /**
   * {@code strategy} is a name, or * for all.
   *
   * @param seen by name, each strategy's {@code cancelledUnsent} when the user looked. If it is
   *     given, later intents and other strategies stay listed
   */
  public record Acknowledge(
      String strategy, @Nullable Map<String, Long> seen, int timeoutSeconds) {}

  /**
   * A listing holds until its strategies' counts change. Reading the trail is slow, and pages ask
   * often.
   */
  private record Known(Map<Integer, Mishaps> pending, int limit, boolean oldest, Reply reply) {}

  private final Desk desk;
  private @Nullable Known last;

  CancelledRoutes(Desk desk) {
    this.desk = desk;
  }

  List<Route> routes() {
    return List.of(
        Route.report("/api/unacknowledged", this::list, "strategy", "limit", "oldest", "fresh"),
        Route.action("/api/acknowledge", Acknowledge.class, this::acknowledge)
            .withBodyOfUpTo(MAX_BODY_BYTES));
  }

  private synchronized Reply list(Request request) throws IOException {
    int limit = OrderRows.limit(request);
    Survey survey = desk.views().view(request.flag("fresh")).survey();
    String name = request.text("strategy").isEmpty() ? Entry.Halt.ALL : request.text("strategy");
    boolean oldest = request.flag("oldest");
    Map<Integer, StrategyStatus> statuses = new TreeMap<>();
    pending(survey, name)
        .values()
        .forEach(lane -> lane.forEach(one -> statuses.put(one.strategy(), one)));
    Map<Integer, Mishaps> pending = new TreeMap<>();
    statuses.forEach((strategy, status) -> pending.put(strategy, status.mishaps()));
    boolean sure =
        IntStream.range(0, desk.config().topology().lanes())
            .allMatch(lane -> survey.doubt(lane).isEmpty());
    if (sure
        && last != null
        && last.limit == limit
        && last.oldest == oldest
        && last.pending.equals(pending)) {
      return last.reply;
    }
    long total = pending.values().stream().mapToLong(Mishaps::unacknowledged).sum();
    int wanted = (int) Math.min(limit, total);
    Audit audit = Audit.of(desk.operator(), survey, desk.symbols());
    Map<String, Object> more = new TreeMap<>(Map.of("total", total));
    Listing listing;
    if (oldest || wanted == total) {
      Selection all = select(audit, pending, oldestCauseNs(pending));
      var first = new OldestUnacknowledged(all, statuses, wanted);
      listing = OrderRows.listing(all, first.rows);
      more.put("seen", first.seen);
    } else {
      listing = newest(audit, pending, wanted).listing();
    }
    int listed = listing.parts().size();
    Reply reply =
        listing.reply(
            "orders",
            more,
            "The %s %d of %d that nobody has acknowledged."
                .formatted(oldest ? "first" : "last", listed, total));
    last = reply.good() && listed == wanted ? new Known(pending, limit, oldest, reply) : null;
    return reply;
  }

  /** Looks back ever further, since the oldest may be weeks old and the newest suffice. */
  private static OrderRows newest(Audit audit, Map<Integer, Mishaps> pending, int wanted)
      throws IOException {
    long oldestNs = oldestCauseNs(pending);
    for (long spanNs = FIRST_SPAN_NS; ; spanNs *= 8) {
      long fromNs = Math.max(oldestNs, latestNs(pending) - spanNs);
      OrderRows rows = read(select(audit, pending, fromNs), pending, wanted);
      if (rows.size() == wanted || fromNs == oldestNs) {
        return rows;
      }
    }
  }

  private static Selection select(Audit audit, Map<Integer, Mishaps> pending, long fromNs)
      throws IOException {
    // No intent is cancelled before its cause, but log time may trail a tick's by a moment.
    long toNs = latestNs(pending) + FIRST_SPAN_NS;
    return audit.select(
        new Filter(List.of(Report.Type.CANCELLED_UNSENT), List.of(), fromNs, toNs, 0, false), true);
  }

  private static long latestNs(Map<Integer, Mishaps> pending) {
    return pending.values().stream().mapToLong(Mishaps::lastCancelledNs).max().orElse(0);
  }

  private static long oldestCauseNs(Map<Integer, Mishaps> pending) {
    return pending.values().stream().mapToLong(Mishaps::oldestCauseNs).min().orElse(0);
  }

  /** A strategy's unacknowledged intents are its last in the log. */
  private static OrderRows read(Selection selection, Map<Integer, Mishaps> pending, int wanted)
      throws IOException {
    OrderRows rows = new OrderRows(selection, wanted);
    Map<Integer, Deque<Row>> latest = new HashMap<>();
    selection.read(
        row -> {
          Mishaps mishaps = pending.get(row.strategyNumber());
          if (mishaps != null && row.causeNs() >= mishaps.oldestCauseNs()) {
            Deque<Row> own =
                latest.computeIfAbsent(row.strategyNumber(), any -> new ArrayDeque<>());
            own.add(row);
            if (own.size() > Math.min(wanted, mishaps.unacknowledged())) {
              own.remove();
            }
          }
        });
    latest.values().forEach(own -> own.forEach(rows::add));
    return rows;
  }

  private Reply acknowledge(Acknowledge body, String user) throws IOException {
    Duration timeout = Timeouts.of(body.timeoutSeconds, 30);
    Survey survey = desk.survey();
    survey.requireLeaders(desk.config().topology().lanes());
    long done = 0;
    long left = 0;
    for (Map.Entry<Integer, List<StrategyStatus>> lane :
        pending(survey, body.strategy).entrySet()) {
      List<Entry> entries = new ArrayList<>();
      for (StrategyStatus one : lane.getValue()) {
        long all = one.cancelledUnsent();
        Long seen = body.seen == null ? Long.valueOf(all) : body.seen.get(one.name());
        long count = seen == null ? 0 : Math.max(0, Math.min(all, seen));
        long unseen = one.mishaps().acknowledgedBut(all - count).unacknowledged();
        done += one.mishaps().unacknowledged() - unseen;
        left += unseen;
        entries.add(new Entry.Acknowledge(one.strategy(), count, user));
      }
      desk.operator().command(lane.getKey(), entries, timeout);
    }
    return Reply.message(
        (done == 0 && body.seen != null
                ? "Those intents were acknowledged already."
                : "Acknowledged " + done + " intents.")
            + (left == 0 ? "" : " " + left + " others stay listed."));
  }

  /** Returns, by lane, the strategies of a name that have anything to acknowledge. */
  private Map<Integer, List<StrategyStatus>> pending(Survey survey, String name)
      throws IOException {
    int lanes = desk.config().topology().lanes();
    Map<Integer, List<StrategyStatus>> pending = new TreeMap<>();
    boolean known = name.equals(Entry.Halt.ALL);
    for (int lane = 0; lane < lanes; lane++) {
      List<StrategyStatus> named =
          survey.lane(lane).stream()
              .flatMap(view -> view.strategies().stream())
              .filter(
                  one ->
                      name.equals(Entry.Halt.ALL)
                          || name.equals(one.name())
                          || name.equals(LaneChange.nameIn(one.name())))
              .toList();
      known |= !named.isEmpty();
      pending.put(lane, named.stream().filter(one -> one.mishaps().unacknowledged() > 0).toList());
    }
    if (!known) {
      survey.requireLeaders(lanes);
      throw new BadInputException("no strategy is named " + name);
    }
    return pending;
  }
}
