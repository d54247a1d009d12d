package dev.twinlane.desk;

import dev.twinlane.admin.client.AgedAnswer;
import dev.twinlane.admin.client.PositionSurvey;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.Health.StrategyHealth;
import dev.twinlane.admin.health.StatusText;
import dev.twinlane.admin.health.StrategyState;
import dev.twinlane.desk.http.Refusal;
import dev.twinlane.engine.orders.Inventory;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Every strategy's positions and open orders, gathered at most once for each {@link View}. */
final class InventoryCache {
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  /** About what a position or an open order takes on the heap. */
  private static final int ROW_BYTES = 80;

  private static final long ROWS_KEPT = Runtime.getRuntime().maxMemory() / 32 / ROW_BYTES;

  /**
   * Some strategies, and what is known of them.
   *
   * @param books in the order of their numbers
   * @param marks the prices that all strategies that are not behind knew at that moment
   * @param ageMs how far the oldest of them is behind the exchange's clock
   * @param stateAgeMs how long ago the nodes were asked for the strategies' states
   * @param gaps what is missing, and why
   */
  record Stock(
      List<StrategyHealth> strategies,
      Map<Integer, Book> books,
      Marks marks,
      long ageMs,
      long stateAgeMs,
      List<String> gaps) {}

  private record Taken(View view, Map<Integer, AgedAnswer<Book>> books, Marks marks, long atNs) {}

  private final Desk desk;

  private @Nullable Taken last;

  InventoryCache(Desk desk) {
    this.desk = desk;
  }

  /** Returns one strategy, or with an empty name all. */
  Stock of(String name, boolean fresh) {
    Taken taken = take(desk.views().view(fresh));
    List<StrategyHealth> chosen =
        taken.view.health().strategies().stream()
            .filter(one -> name.isEmpty() || one.name().equals(name))
            .toList();
    // The workers know their own strategies, though no log node may be there to list them.
    List<AgedAnswer<Book>> aged =
        taken.books.values().stream()
            .filter(one -> name.isEmpty() || one.value().name().equals(name))
            .toList();
    Map<Integer, Book> books = new TreeMap<>();
    aged.forEach(one -> books.put(one.value().valuation().strategy(), one.value()));
    Survey survey = taken.view.survey();
    Topology topology = desk.config().topology();
    List<String> gaps = new ArrayList<>();
    long oldestNs = 0;
    for (int lane = 0; lane < topology.lanes(); lane++) {
      int here = lane;
      boolean held = books.values().stream().anyMatch(one -> one.lane() == here);
      if (name.isEmpty()
          || held
          || (books.isEmpty() && chosen.stream().allMatch(one -> one.lane() == here))) {
        survey.doubt(lane).ifPresent(gaps::add);
      }
      List<AgedAnswer<Book>> inLane =
          aged.stream().filter(one -> one.value().lane() == here).toList();
      long ageNs = inLane.stream().mapToLong(AgedAnswer::ageNs).max().orElse(0);
      oldestNs = Math.max(oldestNs, ageNs);
      if (held && !survey.hasLeader(lane)) {
        gaps.add(
            String.format(
                Locale.ROOT,
                "the rows of lane %d are the workers' last view, %.1f s old",
                lane,
                ageNs / 1e9));
      } else {
        gaps.addAll(behind(inLane, topology.settings()));
      }
    }
    if (chosen.isEmpty() && !name.isEmpty() && gaps.isEmpty()) {
      throw new Refusal(404, "no strategy is named " + name);
    }
    List<StrategyHealth> missing =
        chosen.stream()
            .filter(one -> !taken.books.containsKey(one.number()) && !isSuperseded(one, taken))
            .toList();
    if (!missing.isEmpty()) {
      gaps.add("no replica in reach has caught up with " + StatusText.names(missing));
    }
    List<StrategyHealth> disputed =
        chosen.stream().filter(one -> one.hashes().equals("differ")).toList();
    if (!disputed.isEmpty()) {
      gaps.add(
          "the replicas differ, and these may be the wrong one's: " + StatusText.names(disputed));
    }
    long ageMs = (oldestNs + System.nanoTime() - taken.atNs) / 1_000_000;
    return new Stock(chosen, books, taken.marks, ageMs, taken.view.ageMs(), gaps);
  }

  private static boolean isSuperseded(StrategyHealth strategy, Taken taken) {
    String name = LaneChange.nameIn(strategy.name());
    return strategy.state() != StrategyState.RETIRED
        && !name.equals(strategy.name())
        && taken.books.values().stream().anyMatch(one -> one.value().name().equals(name));
  }

  private static List<String> behind(List<AgedAnswer<Book>> all, Settings settings) {
    List<AgedAnswer<Book>> old = all.stream().filter(one -> one.isOld(settings)).toList();
    String names = Alert.some(old.stream().map(one -> one.value().name()).sorted().toList(), ", ");
    return old.stream()
        .max(Comparator.comparingLong(AgedAnswer::ageNs))
        .map(oldest -> oldest.gaps(settings, names))
        .orElse(List.of());
  }

  private synchronized Taken take(View view) {
    if (last == null || last.view.askedNs() - view.askedNs() < 0) {
      Settings settings = desk.config().topology().settings();
      Marks marks = new Marks();
      AtomicLong rows = new AtomicLong();
      Map<Integer, AgedAnswer<Book>> all =
          PositionSurvey.inventories(
              desk.operator(),
              view.survey(),
              PATIENCE,
              (answer, worker) -> {
                Inventory one = answer.value();
                if (!answer.isOld(settings)) {
                  marks.add(one);
                }
                int own = one.positions().size() + one.orders().size();
                return Book.of(one, worker, own == 0 || rows.addAndGet(own) <= ROWS_KEPT);
              });
      last = new Taken(view, all, marks, System.nanoTime());
    }
    return last;
  }
}
