package dev.twinlane.engine.orders;

import dev.twinlane.api.Ticket;
import dev.twinlane.engine.Region;
import dev.twinlane.wire.ManualEntry;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;

/**
 * For each symbol, an amount under each of a few {@link AccountKey}s. A slot with no amount is
 * free.
 */
final class ProfileShares {
  /** A slot has a profile in these low bits, and its amount above them. */
  static final int PROFILE_BITS = Integer.bitCount(Ticket.MAX_PROFILE);

  static final int PROFILE_MASK = (1 << PROFILE_BITS) - 1;
  static final int NO_ROOM = -1;

  private static final int SLOTS = ManualEntry.Held.MOST_A_SYMBOL + 1;

  final Region slots;

  /** For each slot, half a word with what its {@link AccountKey} has above the profile. */
  final Region codes;

  ProfileShares(Region slots, Region codes) {
    this.slots = slots;
    this.codes = codes;
  }

  static long words(int symbols) {
    return (long) symbols * SLOTS;
  }

  static long codeWords(int symbols) {
    return words(symbols) / 2;
  }

  /** Returns false if the symbol has no slot left for the key. */
  boolean add(int symbol, int key, long amount) {
    long free = -1;
    for (long slot = words(symbol); slot < words(symbol + 1); slot++) {
      if (amount(slot) != 0 && key(slot) == key) {
        put(slot, key, amount(slot) + amount);
        return true;
      }
      free = free < 0 && amount(slot) == 0 ? slot : free;
    }
    if (free >= 0) {
      put(free, key, amount);
    }
    return free >= 0;
  }

  /** Moves what lies under one key to another. */
  void rekey(int symbol, int from, int to) {
    for (long slot = words(symbol); slot < words(symbol + 1); slot++) {
      long amount = amount(slot);
      if (amount != 0 && key(slot) == from) {
        put(slot, 0, 0);
        add(symbol, to, amount);
      }
    }
  }

  /** Returns the last of a symbol's keys that passes a test, or {@link #NO_ROOM}. */
  int lastKey(int symbol, IntPredicate test) {
    for (long slot = words(symbol + 1) - 1; slot >= words(symbol); slot--) {
      if (amount(slot) != 0 && test.test(key(slot))) {
        return key(slot);
      }
    }
    return NO_ROOM;
  }

  /** Returns the amounts that are not 0, by key. */
  Map<Integer, Long> of(int symbol) {
    Map<Integer, Long> amounts = new LinkedHashMap<>();
    for (long slot = words(symbol); slot < words(symbol + 1); slot++) {
      if (amount(slot) != 0) {
        amounts.put(key(slot), amount(slot));
      }
    }
    return amounts;
  }

  /** Replaces a symbol's amounts, with as many as fit. */
  void set(int symbol, Map<Integer, Long> amounts) {
    clear(symbol);
    amounts.forEach(
        (key, amount) -> {
          if (amount != 0) {
            add(symbol, key, amount);
          }
        });
  }

  /** Changes the amount of every slot in turn, also of those that are free. */
  void replaceAll(int symbol, LongUnaryOperator change) {
    for (long slot = words(symbol); slot < words(symbol + 1); slot++) {
      put(slot, key(slot), change.applyAsLong(amount(slot)));
    }
  }

  void clear(int symbol) {
    for (long slot = words(symbol); slot < words(symbol + 1); slot++) {
      slots.update(slot, 0);
    }
    for (long word = codeWords(symbol); word < codeWords(symbol + 1); word++) {
      codes.update(word, 0);
    }
  }

  private int key(long slot) {
    int code = (int) (codes.get(slot / 2) >>> shift(slot));
    return code << PROFILE_BITS | ((int) slots.get(slot) & PROFILE_MASK);
  }

  private long amount(long slot) {
    return slots.get(slot) >> PROFILE_BITS;
  }

  private void put(long slot, int key, long amount) {
    slots.update(slot, amount << PROFILE_BITS | (key & PROFILE_MASK));
    long other = codes.get(slot / 2) & ~(0xffff_ffffL << shift(slot));
    codes.update(slot / 2, other | (long) (key >>> PROFILE_BITS) << shift(slot));
  }

  private static int shift(long slot) {
    return (int) (slot % 2) * Integer.SIZE;
  }
}
