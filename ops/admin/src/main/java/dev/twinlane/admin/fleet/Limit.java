package dev.twinlane.admin.fleet;

import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Deployment.Limits;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Ticks;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The limits of a strategy that an operator can set, each under its key and in its unit. */
public enum Limit {
  STATE_MB(1 << 20, 1 << 20),
  MAX_AGE_MS(86_400_000, 1_000_000),
  MAX_QUANTITY(Ticks.MAX_SIZE, 1),
  MAX_POSITION(Long.MAX_VALUE / 4, 1),
  MAX_STEPS(Integer.MAX_VALUE, 1),
  MAX_NOTIONAL(Guards.MOST_NOTIONAL, 1),
  PRICE_BAND_BPS(Guards.MOST_BPS, 1),
  MAX_ORDER_RATE(Guards.MOST_A_SECOND, 1),
  RUNAWAY_DENIALS(Guards.MOST_A_SECOND, 1),
  MAX_POSITION_VALUE(2 * Guards.MOST_NOTIONAL, 1),
  MAX_OPEN_ORDERS(Limits.MOST_OPEN_ORDERS, 1);

  public static final long USUAL_STATE_MB = 8;

  private final long most;
  private final long unit;

  Limit(long most, long unit) {
    this.most = most;
    this.unit = unit;
  }

  /** Returns its name in a fleet file and in the API, such as {@code max_age_ms}. */
  public String key() {
    return name().toLowerCase(Locale.ROOT);
  }

  public long most() {
    return most;
  }

  /** Returns all of a deployment's limits, by key. A part of a unit counts as a whole one. */
  public static Map<String, Long> of(Deployment deployment) {
    Map<String, Long> all = new LinkedHashMap<>();
    for (Limit limit : values()) {
      all.put(limit.key(), (limit.in(deployment) + limit.unit - 1) / limit.unit);
    }
    all.remove(MAX_POSITION_VALUE.key(), 0L);
    return all;
  }

  /** Returns a deployment with the limits that are given by key, and its others as they were. */
  public static Deployment apply(Map<String, Long> given, Deployment old) {
    Map<String, Long> shown = of(old);
    List<String> keys = Stream.of(values()).map(Limit::key).toList();
    for (String key : given.keySet()) {
      if (!keys.contains(key)) {
        throw new BadInputException(
            "there is no limit " + key + "; there are " + String.join(", ", keys));
      }
    }
    ToLongFunction<Limit> next = limit -> limit.choose(given.get(limit.key()), shown, old);
    return old.with(
        draft -> {
          draft.stateBytes = next.applyAsLong(STATE_MB);
          draft.limits =
              new Limits(
                      next.applyAsLong(MAX_AGE_MS),
                      next.applyAsLong(MAX_QUANTITY),
                      next.applyAsLong(MAX_POSITION),
                      old.limits().openOrders(),
                      old.limits().outboxIntents(),
                      next.applyAsLong(MAX_STEPS),
                      new Guards(
                          next.applyAsLong(MAX_NOTIONAL),
                          next.applyAsLong(PRICE_BAND_BPS),
                          next.applyAsLong(MAX_ORDER_RATE),
                          next.applyAsLong(RUNAWAY_DENIALS)))
                  .withRoomFor((int) next.applyAsLong(MAX_OPEN_ORDERS));
          draft.maxPositionValue = next.applyAsLong(MAX_POSITION_VALUE);
        });
  }

  /** Completes a new deployment with the usual limits that depend on its other terms. */
  public static Deployment complete(Map<String, Long> given, Deployment first) {
    boolean roomGiven = given.containsKey(MAX_OPEN_ORDERS.key());
    return (roomGiven ? first : first.withUsualRoom()).withUsualPositionLimit();
  }

  private long choose(@Nullable Long given, Map<String, Long> shown, Deployment old) {
    if (given == null || given.equals(shown.get(key()))) {
      return in(old);
    } else if (given < 1 || given > most) {
      throw new BadInputException(key() + " must be from 1 to " + most + ", not " + given);
    }
    return given * unit;
  }

  private long in(Deployment deployment) {
    Limits limits = deployment.limits();
    return switch (this) {
      case STATE_MB -> deployment.stateBytes();
      case MAX_AGE_MS -> limits.maxAgeNs();
      case MAX_QUANTITY -> limits.maxOrderQuantity();
      case MAX_POSITION -> limits.maxPosition();
      case MAX_POSITION_VALUE -> deployment.maxPositionValue();
      case MAX_OPEN_ORDERS -> limits.openOrders();
      case MAX_STEPS -> limits.steps();
      case MAX_NOTIONAL -> limits.guards().maxNotional();
      case PRICE_BAND_BPS -> limits.guards().priceBandBps();
      case MAX_ORDER_RATE -> limits.guards().ordersPerSecond();
      case RUNAWAY_DENIALS -> limits.guards().runawayDenials();
    };
  }
}
