package dev.twinlane.engine.orders;

import dev.twinlane.api.Ticket;
import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.Region;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.VenueSymbols;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongToDoubleFunction;
import java.util.stream.LongStream;

/**
 * In which of a venue's accounts a position lies. It adds fills up by their orders' profiles, and
 * learns from each flatten which profiles share an account. Shares that no fill explains, such as
 * an operator's, are taken to lie where they leave the least to close.
 */
public final class Accounts {
  /** The fills of further profiles in one symbol count as unexplained. */
  private static final int SLOTS = 8;

  /** A slot has a profile in these low bits, and its shares above them. */
  private static final int PROFILE_BITS = Integer.bitCount(Ticket.MAX_PROFILE);

  private static final int PROFILE_MASK = (1 << PROFILE_BITS) - 1;
  private static final int PROFILES = Ticket.MAX_PROFILE;
  private static final int PER_WORD = Long.SIZE / PROFILE_BITS;
  private static final int CLOSER_WORDS = VenueSymbols.MAX_VENUES * PROFILES / PER_WORD + 1;

  /** Shares that one order may close, under a profile. */
  record Lot(int profile, long shares) {}

  public final Region slots;

  /** For each venue and profile, the profile under which its account is closed. */
  private final Region closers;

  private final Ledger ledger;

  /** {@code memory} hands out {@link #words} in all. */
  public Accounts(Ledger ledger, int symbols, LongFunction<Region> memory) {
    this.ledger = ledger;
    closers = memory.apply(CLOSER_WORDS);
    slots = memory.apply(first(symbols));
  }

  public static long words(int symbols) {
    return CLOSER_WORDS + first(symbols);
  }

  /** With no slot free, a flatten's fill goes to another of its account, or it would never end. */
  void onFill(int symbol, int profile, long bought, boolean manual) {
    long free = -1;
    long shared = -1;
    for (long slot = first(symbol); slot < first(symbol + 1); slot++) {
      if (profile(slot) == profile && shares(slot) != 0) {
        put(slot, profile, shares(slot) + bought);
        return;
      }
      free = free < 0 && shares(slot) == 0 ? slot : free;
      shared = manual && closer(symbol, profile(slot)) == closer(symbol, profile) ? slot : shared;
    }
    if (free >= 0) {
      put(free, profile, bought);
    } else if (shared >= 0) {
      put(shared, profile(shared), shares(shared) + bought);
    }
  }

  /**
   * An operator has stated a position. Unless the fills explain it, no account holds the opposite.
   */
  public void onPositionSet(int symbol) {
    long held = ledger.positions.held(symbol);
    if (held != 0
        && LongStream.range(first(symbol), first(symbol + 1)).map(this::shares).sum() == held) {
      return;
    }
    for (long slot = first(symbol); slot < first(symbol + 1); slot++) {
      if (Long.signum(shares(slot)) != Long.signum(held)) {
        slots.update(slot, 0);
      }
    }
  }

  public void split(int symbol, LongToDoubleFunction scale) {
    for (long slot = first(symbol); slot < first(symbol + 1); slot++) {
      put(slot, profile(slot), ShareSplits.whole(scale.applyAsDouble(shares(slot))));
    }
  }

  /** Notes the profiles that have accounts of their own. All others trade in the usual one. */
  void setClosers(List<ManualEntry.Account> accounts) {
    long[] words = new long[CLOSER_WORDS];
    for (ManualEntry.Account one : accounts) {
      int at = one.venue() * PROFILES + one.profile();
      words[at / PER_WORD] |= (long) one.closedUnder() << (at % PER_WORD * PROFILE_BITS);
    }
    for (int word = 0; word < words.length; word++) {
      closers.update(word, words[word]);
    }
  }

  /**
   * Returns what to close next, which has no shares if each account is flat. The whole position
   * goes to zero first, and then the accounts that offset each other.
   */
  Lot next(int symbol) {
    long held = ledger.positions.held(symbol);
    for (Map.Entry<Integer, Long> account : byCloser(symbol).entrySet()) {
      long shares = held == 0 ? account.getValue() : common(held, account.getValue());
      if (shares != 0) {
        return new Lot(account.getKey(), shares);
      }
    }
    return new Lot(0, 0);
  }

  private Map<Integer, Long> byCloser(int symbol) {
    Map<Integer, Long> accounts = new TreeMap<>();
    long unexplained = ledger.positions.held(symbol);
    for (long slot = first(symbol); slot < first(symbol + 1); slot++) {
      if (shares(slot) != 0) {
        accounts.merge(closer(symbol, profile(slot)), shares(slot), Long::sum);
        unexplained -= shares(slot);
      }
    }
    for (Map.Entry<Integer, Long> account : accounts.entrySet()) {
      long offset = common(unexplained, -account.getValue());
      account.setValue(account.getValue() + offset);
      unexplained -= offset;
    }
    accounts.merge(0, unexplained, Long::sum);
    return accounts;
  }

  /** Returns the smaller of two positions on one side, and 0 if they are on two. */
  private static long common(long one, long other) {
    return one > 0 ? Math.max(0, Math.min(one, other)) : Math.min(0, Math.max(one, other));
  }

  private int closer(int symbol, int profile) {
    if (profile == 0) {
      return 0;
    }
    int at = VenueSymbols.venueOf(ledger.subscription.symbolId(symbol)) * PROFILES + profile;
    return (int) (closers.get(at / PER_WORD) >>> (at % PER_WORD * PROFILE_BITS)) & PROFILE_MASK;
  }

  private int profile(long slot) {
    return (int) slots.get(slot) & PROFILE_MASK;
  }

  private long shares(long slot) {
    return slots.get(slot) >> PROFILE_BITS;
  }

  private void put(long slot, int profile, long shares) {
    slots.update(slot, shares << PROFILE_BITS | profile);
  }

  private static long first(int symbol) {
    return (long) symbol * SLOTS;
  }
}
