package dev.twinlane.wire;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The instruments that operators have listed or changed in a running cluster. They stand above the
 * configured ones. The gateway keeps the table in its log, and the simulated exchange beside its
 * journal. A lane's log has each strategy's part, in its {@link Deployment}.
 *
 * @param instruments by their symbols' numbers
 */
public record SymbolTable(Map<Integer, Instrument> instruments) {
  public static final SymbolTable EMPTY = new SymbolTable(Map.of());
  public static final int MOST_SYMBOLS = 8192;

  /** Stands for the last closed day while the market is open. */
  public static final int MARKET_OPEN = -1;

  /**
   * What a venue tells of its table.
   *
   * @param changes those after the revision that the asker has
   * @param closedDay the trading day that has closed, 0 before the first, or {@link #MARKET_OPEN}
   */
  public record News(SymbolTable changes, int closedDay) {}

  /** Counts its changes. */
  public long revision() {
    return instruments.values().stream().mapToLong(one -> one.lineage().revision()).max().orElse(0);
  }

  public SymbolTable after(long known) {
    Map<Integer, Instrument> newer = new TreeMap<>();
    instruments.forEach(
        (symbol, one) -> {
          if (one.lineage().revision() > known) {
            newer.put(symbol, one);
          }
        });
    return new SymbolTable(newer);
  }

  /** Returns, by symbol, the splits of the night before a trading day. */
  public Map<Integer, Lineage.Split> splitsBefore(int day) {
    Map<Integer, Lineage.Split> splits = new TreeMap<>();
    instruments.forEach((symbol, one) -> splits.put(symbol, one.lineage().split()));
    splits.values().removeIf(split -> split.day() != day - 1 || split.equals(Lineage.Split.NONE));
    return splits;
  }

  public SymbolTable plus(SymbolTable changes) {
    Map<Integer, Instrument> all = new TreeMap<>(instruments);
    changes.instruments.forEach((symbol, one) -> all.merge(symbol, one, Instrument::unlessOlder));
    return new SymbolTable(all);
  }

  public SymbolTable plus(int symbol, Instrument instrument) {
    return plus(new SymbolTable(Map.of(symbol, instrument)));
  }

  /** Returns its symbols in the order in which they were changed. */
  public List<Map.Entry<Integer, Instrument>> inOrder() {
    return instruments.entrySet().stream()
        .sorted(Comparator.comparingLong(one -> one.getValue().lineage().revision()))
        .toList();
  }

  /** Returns why a venue cannot take all of some changes, or empty. */
  public String refusal(SymbolTable changes, int closedDay) {
    SymbolTable table = this;
    for (Map.Entry<Integer, Instrument> one : changes.inOrder()) {
      String refusal = table.refusal(one.getKey(), one.getValue(), closedDay);
      if (!refusal.isEmpty()) {
        return refusal;
      }
      table = table.plus(one.getKey(), one.getValue());
    }
    return "";
  }

  /** Returns why a venue cannot take a change, or empty. A repeat is taken, to no effect. */
  public String refusal(int symbol, Instrument next, int closedDay) {
    Instrument before = instruments.get(symbol);
    Lineage.Split split = next.lineage().split();
    if (next.equals(before)) {
      return "";
    } else if (symbol < 0 || symbol >= Ticks.MAX_SYMBOLS) {
      return "no symbol can have the number " + symbol;
    } else if (next.lineage().revision() != revision() + 1) {
      return "somebody changed a symbol meanwhile; look at twinlane symbols, and try again";
    } else if (before == null && instruments.size() >= MOST_SYMBOLS) {
      return "commands can list or change " + MOST_SYMBOLS + " symbols; configure any more";
    }
    boolean splits = !split.equals(before == null ? Lineage.Split.NONE : before.lineage().split());
    return splits && split.day() != closedDay ? "the market has opened meanwhile" : "";
  }
}
