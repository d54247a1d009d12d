package dev.twinlane.desk.board;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.Health.StrategyHealth;
import dev.twinlane.api.Prices;
import dev.twinlane.engine.orders.Valuation;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One strategy, written as an array in the order of {@link #COLUMNS}. Money is in the currency's
 * units. A figure that is not known is null, never zero.
 *
 * @param detail why it is in its state, or empty
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Row(
    int number,
    String name,
    String state,
    String detail,
    int lane,
    int worker,
    String home,
    String emitter,
    long epoch,
    boolean standbyReady,
    @Nullable Double standbyLagMs,
    String hashes,
    long agreedPosition,
    @Nullable Integer openOrders,
    @Nullable Long netShares,
    @Nullable Double longValue,
    @Nullable Double shortValue,
    @Nullable Double dayPnl,
    @Nullable Double pnl,
    int unpriced) {
  static final List<String> COLUMNS =
      Arrays.stream(Row.class.getRecordComponents()).map(RecordComponent::getName).toList();

  private record State(String word, String detail) {}

  /**
   * Describes a strategy.
   *
   * @param cutOff whether its lane may have a leader that the desk cannot reach
   * @param problem its replica's fault or contradiction, or empty
   */
  static Row of(StrategyHealth health, boolean cutOff, String problem, @Nullable Valuation value) {
    State state = state(health, cutOff, problem);
    return new Row(
        health.number(),
        health.name(),
        state.word,
        state.detail,
        health.lane(),
        health.worker(),
        health.home(),
        health.emitter(),
        health.epoch(),
        health.standbyReady(),
        health.standbyLagNs() < 0 ? null : Math.round(health.standbyLagNs() / 1e5) / 10.0,
        health.hashes(),
        health.agreedPosition(),
        value == null ? null : value.openOrders(),
        value == null ? null : value.netShares(),
        value == null ? null : Prices.toDouble(value.longValue()),
        value == null ? null : Prices.toDouble(value.shortValue()),
        value == null ? null : Prices.toDouble(value.dayPnl()),
        value == null ? null : Prices.toDouble(value.realizedPnl() + value.unrealizedPnl()),
        value == null ? 0 : value.unpriced());
  }

  private static State state(StrategyHealth health, boolean cutOff, String problem) {
    String halt = health.risk().halt();
    if (cutOff && !health.stopped().equals("retired")) {
      return new State("unknown", halt.isEmpty() ? "its lane has no leader in reach" : halt);
    } else if (!health.stopped().isEmpty()) {
      return new State(health.stopped(), halt);
    } else if (health.waiting().startsWith(Health.SUSPENDED)) {
      return new State("suspended", health.waiting().substring(Health.SUSPENDED.length()));
    } else if (!problem.isEmpty()) {
      return new State("faulted", problem);
    }
    return new State(
        health.trading() ? "trading" : "waiting", halt.isEmpty() ? health.waiting() : halt);
  }
}
