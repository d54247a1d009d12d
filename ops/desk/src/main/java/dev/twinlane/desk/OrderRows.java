package dev.twinlane.desk;

import dev.twinlane.admin.audit.Row;
import dev.twinlane.admin.audit.Selection;
import dev.twinlane.desk.http.Request;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Keeps the newest of a {@link Selection}'s orders, by their causes, for a listing. */
final class OrderRows {
  private static final int MAX_ROWS = 10_000;
  private static final String COLUMNS =
      "causeTime orderId strategy kind symbol side quantity price cause outcome site why market shortSale";
  private static final List<String> SOURCES =
      List.of(
          "cause_time order_id strategy kind symbol side quantity price cause outcome site"
              .split(" "));

  private static final Comparator<Row> AGE =
      Comparator.comparingLong(Row::causeNs)
          .thenComparing(Row::strategy)
          .thenComparingLong(Row::intent);

  private final Selection selection;
  private final int limit;
  private final PriorityQueue<Row> newest = new PriorityQueue<>(AGE);
  private long offered;

  OrderRows(Selection selection, int limit) {
    this.selection = selection;
    this.limit = limit;
  }

  static int limit(Request request) {
    return (int) request.number("limit", 1, MAX_ROWS, 100);
  }

  void add(Row row) {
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
    return listing(selection, newest.stream().sorted(AGE).toList());
  }

  static Listing listing(Selection selection, List<Row> rows) {
    Listing listing = new Listing(COLUMNS, selection.shortcomings());
    int[] places = SOURCES.stream().mapToInt(selection.columns()::indexOf).toArray();
    for (Row row : rows) {
      @Nullable Object[] all = row.cells();
      @Nullable Object[] cells = new @Nullable Object[places.length + 3];
      for (int i = 0; i < places.length; i++) {
        cells[i] = all[places[i]];
      }
      cells[places.length] = row.whyUnsent();
      cells[places.length + 1] = row.isMarketOrder();
      cells[places.length + 2] = row.isShortSale();
      listing.add(cells);
    }
    return listing;
  }
}
