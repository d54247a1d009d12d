package dev.twinlane.desk;

import dev.twinlane.admin.client.Appraisal;
import dev.twinlane.admin.health.Health.StrategyHealth;
import dev.twinlane.admin.health.StatusText;
import dev.twinlane.desk.http.Refusal;
import dev.twinlane.engine.orders.Inventory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every strategy's positions and open orders, gathered at most once for each {@link View}. */
final class Stocktaking {
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  /**
   * Some strategies, and what is known of them.
   *
   * @param gaps what is missing, and why
   */
  record Stock(
      List<StrategyHealth> strategies, Map<Integer, Inventory> inventories, List<String> gaps) {}

  private record Taken(View view, Map<Integer, Inventory> inventories) {}

  private final Desk desk;
  private @Nullable Taken last;

  Stocktaking(Desk desk) {
    this.desk = desk;
  }

  /** Returns one strategy, or with an empty name all. */
  Stock of(String name, boolean fresh) {
    Taken taken = take(desk.lookout().view(fresh));
    List<StrategyHealth> chosen =
        taken.view.health().strategies().stream()
            .filter(one -> name.isEmpty() || one.name().equals(name))
            .toList();
    List<String> gaps = new ArrayList<>();
    for (int lane = 0; lane < desk.config().topology().lanes(); lane++) {
      int here = lane;
      boolean concerned = name.isEmpty() || chosen.stream().allMatch(one -> one.lane() == here);
      if (concerned) {
        taken.view.survey().doubt(lane).ifPresent(gaps::add);
      }
    }
    if (chosen.isEmpty() && !name.isEmpty() && gaps.isEmpty()) {
      throw new Refusal(404, "no strategy is named " + name);
    }
    List<StrategyHealth> missing =
        chosen.stream().filter(one -> !taken.inventories.containsKey(one.number())).toList();
    if (!missing.isEmpty()) {
      gaps.add("no replica in reach has caught up with " + StatusText.names(missing));
    }
    List<StrategyHealth> disputed =
        chosen.stream().filter(one -> one.hashes().equals("differ")).toList();
    if (!disputed.isEmpty()) {
      gaps.add(
          "the replicas differ, and these may be the wrong one's: " + StatusText.names(disputed));
    }
    return new Stock(chosen, taken.inventories, gaps);
  }

  private synchronized Taken take(View view) {
    if (last == null || last.view.askedNs() - view.askedNs() < 0) {
      last = new Taken(view, Appraisal.inventories(desk.operator(), view.survey(), PATIENCE));
    }
    return last;
  }
}
