package dev.twinlane.engine;

import dev.twinlane.api.LongArray;
import dev.twinlane.api.Ring;
import dev.twinlane.api.StateShape;
import java.util.function.LongUnaryOperator;

/**
 * The words that a ring has once another's values are added to it, oldest first: their count, and
 * then in each place the last value that came to lie there.
 */
record ResizedRing(StateShape from, StateShape to) implements Reshaping {
  @Override
  public LongUnaryOperator words(LongArray old, long first, long end) {
    Ring ring = from.asRing(old);
    int count = ring.size();
    return index -> {
      if (index == 0) {
        return count;
      }
      long place = index - 1;
      return place < count ? ring.get((int) (count - 1 - (count - 1 - place) % to.size())) : 0;
    };
  }
}
