package dev.twinlane.harness;

import dev.twinlane.api.Prices;
import dev.twinlane.api.Side;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Measures;
import dev.twinlane.wire.RiskGroup;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * The limits of a group whose only member is the strategy under test. Each call takes effect at
 * once.
 */
public final class GroupLimits {
  private final ToIntFunction<String> symbols;
  private final Consumer<List<Entry>> log;
  private final Map<Integer, Long> shares = new TreeMap<>();
  private final Set<Integer> restricted = new TreeSet<>();
  private boolean stopped;
  private int selfTradeGroup = LimitEntry.Binding.FIRM;

  GroupLimits(ToIntFunction<String> symbols, Consumer<List<Entry>> log) {
    this.symbols = symbols;
    this.log = log;
  }

  /** Limits what long and short positions may be worth together, in whole units of currency. */
  public GroupLimits maxGross(long money) {
    return bound(money, Prices.UNIT, Measures.GROSS);
  }

  public GroupLimits maxNet(long money) {
    return bound(money, Prices.UNIT, Measures.net(Side.BUY), Measures.net(Side.SELL));
  }

  public GroupLimits maxPosition(String symbol, long quantity) {
    int id = symbols.applyAsInt(symbol);
    return bound(quantity, 1, Measures.position(id, Side.BUY), Measures.position(id, Side.SELL));
  }

  /** Puts a symbol on the restricted list, or takes it off. */
  public GroupLimits restrict(String symbol, boolean on) {
    if (on) {
      restricted.add(symbols.applyAsInt(symbol));
    } else {
      restricted.remove(symbols.applyAsInt(symbol));
    }
    return apply();
  }

  /** Stops the group as its limit on the day's loss would, or resumes it. */
  public GroupLimits stopForLoss(boolean on) {
    stopped = on;
    return apply();
  }

  /** Lets the strategy's later orders cross each other. */
  public GroupLimits allowSelfTrades() {
    selfTradeGroup = 0;
    return apply();
  }

  private GroupLimits bound(long limit, long unit, int... measures) {
    if (limit < 0 || limit > RiskGroup.MOST) {
      throw new IllegalArgumentException("a limit must be from 0 to " + RiskGroup.MOST);
    }
    Arrays.stream(measures).forEach(measure -> shares.put(measure, limit * unit));
    return apply();
  }

  private GroupLimits apply() {
    log.accept(
        List.of(
            new LimitEntry.Binding(
                0,
                1,
                selfTradeGroup,
                true,
                stopped,
                List.copyOf(restricted),
                List.copyOf(shares.keySet()),
                false),
            new LimitEntry.Share(0, shares)));
    return this;
  }
}
