package dev.twinlane.engine.insight;

import dev.twinlane.engine.NamedState;
import dev.twinlane.io.BadInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Values of a replica's declared state, all from one log position. It reads a bounded part, since
 * the strategy waits meanwhile. The zeros of arrays and tables are left out.
 *
 * @param rest for each piece that has more, the cell from which to go on
 */
public record StateDump(List<Value> values, Map<String, Long> rest) {
  private static final int MOST_VALUES = 1_000;
  private static final int MOST_CELLS = 1 << 16;

  /** A place such as {@code highs[3]}, and its number as Java prints it. */
  public record Value(String place, String number) {}

  /**
   * Reads one piece from a cell on, or with an empty name the start of every piece. Throws {@link
   * BadInputException} if there is no such piece.
   */
  public static StateDump of(List<NamedState> state, String name, long from) {
    List<NamedState> chosen =
        state.stream()
            .filter(piece -> name.isEmpty() || piece.name().equals(name))
            .limit(MOST_VALUES)
            .toList();
    if (chosen.isEmpty() && !name.isEmpty()) {
      List<String> names = state.stream().map(NamedState::name).limit(20).toList();
      throw new BadInputException("it has no state named " + name + "; its names include " + names);
    }
    StateDump dump = new StateDump(new ArrayList<>(), new TreeMap<>());
    for (int i = 0; i < chosen.size(); i++) {
      int room = (MOST_VALUES - dump.values.size()) / (chosen.size() - i);
      dump.read(chosen.get(i), from, MOST_CELLS / chosen.size(), room);
    }
    if (name.isEmpty()) {
      state.stream()
          .skip(MOST_VALUES)
          .limit(MOST_VALUES)
          .forEach(piece -> dump.rest.put(piece.name(), 0L));
    }
    return dump;
  }

  private void read(NamedState piece, long from, int mostCells, int mostValues) {
    int full = values.size() + mostValues;
    long cells = piece.cells();
    BiConsumer<String, Number> taker =
        (place, number) -> values.add(new Value(piece.name() + place, number.toString()));
    long cell = from;
    for (; cell < cells && cell - from < mostCells && values.size() < full; cell++) {
      piece.visitUnlessZero(cell, taker);
    }
    if (cell < cells) {
      rest.put(piece.name(), cell);
    }
  }
}
