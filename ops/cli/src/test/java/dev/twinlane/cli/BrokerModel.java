package dev.twinlane.cli;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** What brokers hold of one share for one strategy, in each listing and account. */
final class BrokerModel {
  private final Set<String> booked = new HashSet<>();
  private Map<String, Long> held = new TreeMap<>();
  private Map<String, Long> atClose = Map.of();

  /** Books the rows of an export of fills that are new, and returns the holdings that they grew. */
  Set<String> book(List<String> export) {
    List<String> columns = List.of(export.get(0).split(",", -1));
    Set<String> grown = new HashSet<>();
    for (String line : export.subList(1, export.size())) {
      UnaryOperator<String> cell = name -> line.split(",", -1)[columns.indexOf(name)];
      if (booked.add(line)) {
        String key = cell.apply("symbol") + " " + cell.apply("account");
        long sign = cell.apply("side").equals("buy") ? 1 : -1;
        if (sign * held.merge(key, sign * Long.parseLong(cell.apply("quantity")), Long::sum) > 0) {
          grown.add(key);
        }
      }
    }
    return grown;
  }

  void close() {
    atClose = Map.copyOf(held);
  }

  /** Splits every holding, in place of any earlier split of the night. */
  void split(long newShares, long oldShares) {
    held = new TreeMap<>(atClose);
    held.replaceAll((key, shares) -> shares * newShares / oldShares);
  }

  long sharesOf(String listing) {
    return held.entrySet().stream()
        .filter(one -> one.getKey().startsWith(listing + " "))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  Map<String, Long> holdings() {
    return held;
  }
}
