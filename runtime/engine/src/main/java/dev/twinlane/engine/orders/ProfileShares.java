package dev.twinlane.engine.orders;

import dev.twinlane.api.Ticket;
import dev.twinlane.engine.Region;
import dev.twinlane.wire.ManualEntry;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;

/** For each symbol, an amount under each of a few profiles. A slot with no amount is free. */
final class ProfileShares {
  /** A slot has a profile in these low bits, and its amount above them. */
  static final int PROFILE_BITS = Integer.bitCount(Ticket.MAX_PROFILE);

  static final int PROFILE_MASK = (1 << PROFILE_BITS) - 1;
  static final int NO_ROOM = -1;

  private static final int SLOTS = ManualEntry.Held.MOST_A_SYMBOL + 1;

  final Region slots;

  ProfileShares(Region slots) {
    this.slots = slots;
  }

  static long words(int symbols) {
    return (long) symbols * SLOTS;
  }

  /** Returns false if the symbol has no slot left for the profile. */
  boolean add(int symbol, int profile, long amount) {
    long free = -1;
    for (long slot = words(symbol); slot < words(symbol + 1); slot++) {
      if (profile(slot) == profile && amount(slot) != 0) {
        put(slot, profile, amount(slot) + amount);
        return true;
      }
      free = free < 0 && amount(slot) == 0 ? slot : free;
    }
    if (free >= 0) {
      put(free, profile, amount);
    }
    return free >= 0;
  }

  /** Returns the last of a full symbol's profiles that passes a test, or {@link #NO_ROOM}. */
  int lastProfile(int symbol, IntPredicate test) {
    for (long slot = words(symbol + 1) - 1; slot >= words(symbol); slot--) {
      if (test.test(profile(slot))) {
        return profile(slot);
      }
    }
    return NO_ROOM;
  }

  /** Returns the amounts that are not 0, by profile. */
  Map<Integer, Long> of(int symbol) {
    Map<Integer, Long> amounts = new LinkedHashMap<>();
    for (long slot = words(symbol); slot < words(symbol + 1); slot++) {
      if (amount(slot) != 0) {
        amounts.put(profile(slot), amount(slot));
      }
    }
    return amounts;
  }

  /** Replaces a symbol's amounts, with as many as fit. */
  void set(int symbol, Map<Integer, Long> amounts) {
    clear(symbol);
    amounts.forEach(
        (profile, amount) -> {
          if (amount != 0) {
            add(symbol, profile, amount);
          }
        });
  }

  /** Changes the amount of every slot in turn, also of those that are free. */
  void replaceAll(int symbol, LongUnaryOperator change) {
    for (long slot = words(symbol); slot < words(symbol + 1); slot++) {
      put(slot, profile(slot), change.applyAsLong(amount(slot)));
    }
  }

  void clear(int symbol) {
    for (long slot = words(symbol); slot < words(symbol + 1); slot++) {
      slots.update(slot, 0);
    }
  }

  private int profile(long slot) {
    return (int) slots.get(slot) & PROFILE_MASK;
  }

  private long amount(long slot) {
    return slots.get(slot) >> PROFILE_BITS;
  }

  private void put(long slot, int profile, long amount) {
    slots.update(slot, amount << PROFILE_BITS | profile);
  }
}
