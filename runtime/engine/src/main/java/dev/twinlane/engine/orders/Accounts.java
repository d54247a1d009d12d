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
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * In which of a venue's accounts a position lies. It adds fills up by their orders' profiles, and
 * learns from each flatten which profiles share an account. Shares that no fill explains, such as
 * an operator's, may lie in any of the strategy's accounts, until an operator says where.
 */
public final class Accounts {
  /** The fills of further profiles in one symbol count as unexplained. */
  private static final int SLOTS = ManualEntry.Held.MOST_A_SYMBOL + 1;

  /** A slot has a profile in these low bits, and its shares above them. */
  private static final int PROFILE_BITS = Integer.bitCount(Ticket.MAX_PROFILE);

  private static final int PROFILE_MASK = (1 << PROFILE_BITS) - 1;
  private static final int PROFILES = Ticket.MAX_PROFILE;
  private static final int PER_WORD = Long.SIZE / PROFILE_BITS;
  private static final int CLOSER_WORDS = VenueSymbols.MAX_VENUES * PROFILES / PER_WORD + 1;

  /** Shares that one order may close, under a profile. */
  record Lot(int profile, long shares) {}

  /** What the fills under a profile add up to, in a symbol of the feed. */
  public record Part(int symbolId, int profile, long shares) {}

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

  /** The position is none any more, or an operator has stated its accounts anew. */
  public void forget(int symbol) {
    for (long slot = first(symbol); slot < first(symbol + 1); slot++) {
      slots.update(slot, 0);
    }
  }

  /** Takes an operator's word for the positions that are in doubt, so a repeat changes nothing. */
  void state(List<ManualEntry.Held> stated) {
    for (int symbol = 0; symbol < ledger.subscription.symbolCount(); symbol++) {
      int id = ledger.subscription.symbolId(symbol);
      List<ManualEntry.Held> parts = stated.stream().filter(one -> one.concerns(id)).toList();
      if (!parts.isEmpty() && isInDoubt(symbol)) {
        forget(symbol);
        int rest = 0;
        for (ManualEntry.Held part : parts) {
          rest = part.isRest() ? part.profile() : rest;
          onFill(symbol, part.profile(), part.shares(), true);
        }
        onFill(symbol, rest, unexplained(symbol), true);
      }
    }
  }

  /** Returns the parts of the positions that are zero in all, which their accounts may not be. */
  public List<Part> offsetting() {
    return IntStream.range(0, ledger.subscription.symbolCount())
        .filter(symbol -> ledger.positions.held(symbol) == 0)
        .boxed()
        .flatMap(
            symbol ->
                LongStream.range(first(symbol), first(symbol + 1))
                    .filter(slot -> shares(slot) != 0)
                    .mapToObj(
                        slot ->
                            new Part(
                                ledger.subscription.symbolId(symbol), profile(slot), shares(slot))))
        .toList();
  }

  /** Returns whether some shares may lie in any of several accounts. */
  boolean isInDoubt(int symbol) {
    return unexplained(symbol) != 0
        && IntStream.rangeClosed(1, PROFILES).anyMatch(profile -> closer(symbol, profile) != 0);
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
   * Returns what to close next, which has no shares if no account is known to hold any. The whole
   * position goes to zero first, and then the accounts that offset each other.
   */
  Lot next(int symbol) {
    long held = ledger.positions.held(symbol);
    boolean inDoubt = isInDoubt(symbol);
    long unexplained = unexplained(symbol);
    Map<Integer, Long> accounts = new TreeMap<>(Map.of(0, inDoubt ? 0 : unexplained));
    for (long slot = first(symbol); slot < first(symbol + 1); slot++) {
      accounts.merge(closer(symbol, profile(slot)), shares(slot), Long::sum);
    }
    for (Map.Entry<Integer, Long> account : accounts.entrySet()) {
      // The shares in doubt may offset any account, so only what exceeds them is sure.
      long sure = account.getValue() + (inDoubt ? common(unexplained, -account.getValue()) : 0);
      long shares = held == 0 && !inDoubt ? sure : common(held, sure);
      if (shares != 0) {
        return new Lot(account.getKey(), shares);
      }
    }
    return new Lot(0, 0);
  }

  private long unexplained(int symbol) {
    return ledger.positions.held(symbol)
        - LongStream.range(first(symbol), first(symbol + 1)).map(this::shares).sum();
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
