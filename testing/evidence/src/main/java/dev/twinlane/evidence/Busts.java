package dev.twinlane.evidence;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The shares of fills that a FIX venue has taken back. */
public final class Busts {
  /** {@code shares} are all that one order had lost by then. */
  private record Bust(String strategy, String symbol, long timeNs, long shares) {}

  private final List<Bust> busts = new ArrayList<>();
  private final Map<String, Long> firstFills = new HashMap<>();
  private final Map<String, Long> takenBack = new HashMap<>();

  Busts(Path directory, Conditions run) throws IOException {
    if (run.fix()) {
      Row.readSome(directory, Table.BOOK, this::onChange);
    }
  }

  /** Returns whether one order of a replace's strategy and symbol had lost so many before it. */
  public boolean explain(Arrival replace, long shares) {
    return busts.stream()
        .filter(bust -> bust.strategy.equals(replace.strategy().name()))
        .filter(bust -> bust.symbol.equals(replace.row().text("symbol")))
        .anyMatch(bust -> bust.timeNs <= replace.timeNs() && bust.shares >= shares);
  }

  private void onChange(Row row) {
    String order = row.text("order_id");
    long bought = row.number("bought");
    if (bought != 0 && (firstFills.computeIfAbsent(order, any -> bought) > 0) != (bought > 0)) {
      long shares = takenBack.merge(order, Math.abs(bought), Long::sum);
      busts.add(new Bust(row.text("strategy"), row.text("symbol"), row.number("time_ns"), shares));
    }
  }
}
