package dev.twinlane.backtest;

import dev.twinlane.wire.Order;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/** Charges fills their fees, and sums those by symbol. */
final class FeeLedger {
  private final List<Fee> fees;
  private final List<String> symbols;
  private final BigDecimal[] bySymbol;

  /** For each open order, what each fee with a minimum would have taken so far without that. */
  private final Long2ObjectHashMap<BigDecimal[]> accrued = new Long2ObjectHashMap<>();

  private BigDecimal total = BigDecimal.ZERO;

  FeeLedger(List<Fee> fees, List<String> symbols) {
    this.fees = fees;
    this.symbols = symbols;
    bySymbol = new BigDecimal[symbols.size()];
    Arrays.fill(bySymbol, BigDecimal.ZERO);
  }

  /** Books a fill of an order, and returns what it costs. */
  BigDecimal charge(Order root, Fee.Liquidity liquidity, BigDecimal quantity, BigDecimal value) {
    BigDecimal sum = BigDecimal.ZERO;
    for (int i = 0; i < fees.size(); i++) {
      Fee fee = fees.get(i);
      if (fee.covers(symbols.get(root.symbol), root.side, liquidity)) {
        BigDecimal plain = fee.of(quantity, value);
        sum = sum.add(fee.minimum().signum() == 0 ? plain : withMinimum(root.rootId, i, plain));
      }
    }
    bySymbol[root.symbol] = bySymbol[root.symbol].add(sum);
    total = total.add(sum);
    return sum;
  }

  /** The first fill pays the minimum, and later ones only what the order's sum passes it by. */
  private BigDecimal withMinimum(long rootId, int fee, BigDecimal plain) {
    BigDecimal minimum = fees.get(fee).minimum();
    BigDecimal[] sums = accrued.computeIfAbsent(rootId, id -> new BigDecimal[fees.size()]);
    BigDecimal before = sums[fee];
    sums[fee] = before == null ? plain : before.add(plain);
    return sums[fee].max(minimum).subtract(before == null ? BigDecimal.ZERO : before.max(minimum));
  }

  void onOrderEnded(long rootId) {
    accrued.remove(rootId);
  }

  BigDecimal of(int symbol) {
    return bySymbol[symbol];
  }

  BigDecimal total() {
    return total;
  }

  boolean isEmpty() {
    return fees.isEmpty();
  }
}
