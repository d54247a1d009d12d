package dev.twinlane.desk;

import dev.twinlane.admin.audit.Selection;
import dev.twinlane.desk.http.Request;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Keeps the newest of a {@link Selection}'s orders, by their causes, for a listing. */
final class OrderRows {
  private static final int MAX_ROWS = 10_000;
  private static final String COLUMNS =
      "causeTime orderId strategy kind symbol side quantity price cause outcome site";
  private static final List<String> SOURCES =
      List.of(
          "cause_time order_id strategy kind symbol side quantity price cause outcome site"
              .split(" "));

  private final Selection selection;
  private final int limit;
  private final int[] places;
  private final Comparator<@Nullable Object[]> age;
  private final PriorityQueue<@Nullable Object[]> newest;
  private long offered;

  OrderRows(Selection selection, int limit) {
    this.selection = selection;
    this.limit = limit;
    places = SOURCES.stream().mapToInt(selection.columns()::indexOf).toArray();
    // Times are all as long, and so sort as text. IDs order the intents of one cause.
    age =
        Comparator.comparing(this::causeTime).thenComparing(row -> String.valueOf(row[places[1]]));
    newest = new PriorityQueue<>(age);
  }

  static int limit(Request request) {
    return (int) request.number("limit", 1, MAX_ROWS, 100);
  }

  private String causeTime(@Nullable Object[] row) {
    return String.valueOf(row[places[0]]);
  }

  boolean isOlder(@Nullable Object[] row, long causeNs) {
    return Instant.parse(causeTime(row)).isBefore(Instant.EPOCH.plusNanos(causeNs));
  }

  String strategy(@Nullable Object[] row) {
    return String.valueOf(row[places[2]]);
  }

  void add(@Nullable Object[] row) {
    newest.add(row);
    if (++offered > limit) {
      newest.remove();
    }
  }

  long offered() {
    return offered;
  }

  int size() {
    return newest.size();
  }

  Listing listing() {
    Listing listing = new Listing(COLUMNS, selection.shortcomings());
    newest.stream()
        .sorted(age)
        .forEach(row -> listing.add(Arrays.stream(places).mapToObj(place -> row[place]).toArray()));
    return listing;
  }
}
