package dev.twinlane.desk.board;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.twinlane.admin.client.AgedAnswer;
import dev.twinlane.admin.health.Health.StrategyHealth;
import dev.twinlane.admin.health.RiskHealth;
import dev.twinlane.admin.health.StrategyState;
import dev.twinlane.api.Prices;
import dev.twinlane.engine.orders.Valuation;
import dev.twinlane.wire.Settings;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One strategy, written as an array in the order of {@link #COLUMNS}. Money is in the currency's
 * units. A figure that is not known is null, never zero.
 *
 * @param detail why it is in its state, or empty
 * @param denied the limit that has lately denied it an order, or empty
 * @param reportsLate whether its figures may lack some venue's latest fills
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Row(
    int number,
    String name,
    StrategyState state,
    String detail,
    String denied,
    List<String> restraints,
    List<RiskHealth.Halt> halts,
    int lane,
    int worker,
    String home,
    String emitter,
    String away,
    long epoch,
    boolean standbyReady,
    @Nullable Double standbyLagMs,
    String hashes,
    long agreedPosition,
    long cancelledUnsent,
    long unacknowledged,
    @Nullable Integer openOrders,
    @Nullable Long netShares,
    @Nullable Double longValue,
    @Nullable Double shortValue,
    @Nullable Double dayPnl,
    @Nullable Double pnl,
    boolean reportsLate,
    int unpriced) {
  static final List<String> COLUMNS =
      Arrays.stream(Row.class.getRecordComponents()).map(RecordComponent::getName).toList();

  static Row of(
      StrategyHealth health,
      @Nullable AgedAnswer<Valuation> aged,
      long logTimeNs,
      Settings settings) {
    Valuation value = aged == null ? null : aged.value();
    boolean retired = health.state() == StrategyState.RETIRED;
    return new Row(
        health.number(),
        health.name(),
        health.state(),
        health.detail(),
        !retired && health.risk().isLatelyDenied(logTimeNs) ? health.risk().lastDenial() : "",
        health.risk().restraints(),
        health.risk().halts(),
        health.lane(),
        health.worker(),
        health.home(),
        retired ? "" : health.emitter(),
        health.away(),
        health.epoch(),
        health.standbyReady(),
        health.standbyLagNs() < 0 ? null : Math.round(health.standbyLagNs() / 1e5) / 10.0,
        health.hashes(),
        health.agreedPosition(),
        health.cancelledUnsent(),
        health.unacknowledged(),
        value == null ? null : value.openOrders(),
        value == null ? null : value.netShares(),
        value == null ? null : value.longValue() / Prices.UNIT,
        value == null ? null : value.shortValue() / Prices.UNIT,
        value == null ? null : value.dayPnl() / Prices.UNIT,
        value == null ? null : (value.realizedPnl() + value.unrealizedPnl()) / Prices.UNIT,
        aged != null && aged.isOld(settings),
        value == null ? 0 : value.unpriced());
  }
}
