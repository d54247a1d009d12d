package dev.twinlane.engine.former;

import static dev.twinlane.engine.former.LinkedLegs.FILLED;
import static dev.twinlane.engine.former.LinkedLegs.ROUNDING;
import static dev.twinlane.engine.former.LinkedLegs.SHARES;
import static dev.twinlane.engine.former.LinkedLegs.SYMBOL;

import dev.twinlane.engine.orders.Positions;

/**
 * Each step that evens {@link GuessedGroups} out rounds to whole shares, and that adds up. So the
 * positions have the last word on whether a book is flat.
 */
record FlatBooks(LinkedLegs rows, Positions positions, int symbols) {
  /**
   * Clears the ended groups whose symbols are held in their ratio. If the strategy holds another
   * symbol too, a naked leg may only seem to be covered by shares that hedge that one. Then a group
   * must also be no more uneven than rounding leaves one, unless an operator has {@code stated}
   * what is held.
   */
  void clear(boolean stated) {
    int heldSymbols = -1;
    for (int first = 0; first < rows.size(); ) {
      boolean flat = rows.hasEnded(first) && isHeldInRatio(first);
      if (flat && !stated && !isWithinRounding(first)) {
        heldSymbols = heldSymbols < 0 ? countHeldSymbols() : heldSymbols;
        flat = heldSymbols == countHeldLegs(first);
      }
      if (!flat) {
        first = rows.endOfGroup(first);
      } else if (hasFillsOfAnOpenGroup(first)) {
        return; // That group's end brings the next look.
      } else if (rows.isCarrier(first)) {
        for (int end = rows.endOfGroup(first); first < end; first++) {
          rows.set(first, FILLED, 0);
        }
      } else {
        rows.removeGroup(first);
      }
    }
  }

  /** Returns whether each leg's position is within half a share of what the smallest asks for. */
  private boolean isHeldInRatio(int first) {
    int end = rows.endOfGroup(first);
    int smallest = first;
    for (int row = first; row < end; row++) {
      smallest = rows.quantity(row) < rows.quantity(smallest) ? row : smallest;
    }
    for (int row = first; row < end; row++) {
      double due =
          (double) held(smallest)
              * (double) rows.get(row, SHARES)
              / (double) rows.get(smallest, SHARES);
      // Legs in one symbol have no position each.
      if (Math.abs((double) held(row) - due) > 0.5
          || rows.legIn(first, rows.get(row, SYMBOL)) != row) {
        return false;
      }
    }
    return true;
  }

  private boolean isWithinRounding(int first) {
    double most = rows.mostFilled(first);
    boolean underAShare = true;
    for (int row = first, end = rows.endOfGroup(first); row < end; row++) {
      underAShare &= (most - rows.leastFilled(first)) * (double) rows.quantity(row) < 1 - ROUNDING;
    }
    return underAShare || most - rows.leastFilled(first) <= ROUNDING;
  }

  /** Such fills are in the positions, and their own hedge may yet come. */
  private boolean hasFillsOfAnOpenGroup(int first) {
    for (int row = 0; row < rows.size(); row++) {
      if (rows.get(row, FILLED) != 0
          && rows.legIn(first, rows.get(row, SYMBOL)) >= 0
          && !rows.hasEnded(rows.firstOfGroup(row))) {
        return true;
      }
    }
    return false;
  }

  private int countHeldSymbols() {
    int count = 0;
    for (int symbol = 0; symbol < symbols; symbol++) {
      count += positions.held(symbol) == 0 ? 0 : 1;
    }
    return count;
  }

  private int countHeldLegs(int first) {
    int count = 0;
    for (int row = first, end = rows.endOfGroup(first); row < end; row++) {
      count += held(row) == 0 ? 0 : 1;
    }
    return count;
  }

  private long held(int row) {
    return positions.held((int) rows.get(row, SYMBOL));
  }
}
