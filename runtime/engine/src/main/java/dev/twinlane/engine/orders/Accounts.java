package dev.twinlane.engine.orders;

import static dev.twinlane.engine.orders.ProfileShares.PROFILE_BITS;
import static dev.twinlane.engine.orders.ProfileShares.PROFILE_MASK;

import dev.twinlane.api.Ticket;
import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.Region;
import dev.twinlane.engine.Rule;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.VenueSymbols;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;

/**
 * In which of a venue's accounts a position lies. It adds fills up by their orders' profiles, and
 * learns from each flatten which profiles share an account. Shares that no fill explains, such as
 * an operator's, may lie in any of the strategy's accounts, until an operator says where.
 *
 * <p>As in {@link Positions}, a profile's shares are those with which the day began, plus today's
 * fills. A split or a setting acts only on the first part.
 */
public final class Accounts {
  private static final int PROFILES = Ticket.MAX_PROFILE;
  private static final int PER_WORD = Long.SIZE / PROFILE_BITS;
  private static final int CLOSER_WORDS = VenueSymbols.MAX_VENUES * PROFILES / PER_WORD + 1;

  /** Shares that one order may close, under a profile. */
  record Lot(int profile, long shares) {}

  /** What the fills under a profile add up to, in a symbol of the feed. */
  public record Part(int symbolId, int profile, long shares) {}

  /** The fills of profiles that find no room here count as unexplained. */
  private final ProfileShares held;

  private final ProfileShares today;

  /**
   * What the latest split made of each profile's shares before they were rounded, as {@link #pack}
   * keeps it. A broker rounds each account once, and only a flatten says what those are.
   */
  private final ProfileShares unrounded;

  /** For each venue and profile, the profile under which its account is closed. */
  private final Region closers;

  private final Ledger ledger;

  /** {@code memory} hands out {@link #words} in all, and {@code dayMemory} {@link #dayWords}. */
  public Accounts(
      Ledger ledger, int symbols, LongFunction<Region> memory, LongFunction<Region> dayMemory) {
    this.ledger = ledger;
    closers = memory.apply(CLOSER_WORDS);
    held = new ProfileShares(memory.apply(ProfileShares.words(symbols)));
    today = new ProfileShares(dayMemory.apply(ProfileShares.words(symbols)));
    unrounded = new ProfileShares(dayMemory.apply(ProfileShares.words(symbols)));
  }

  public static long words(int symbols) {
    return CLOSER_WORDS + ProfileShares.words(symbols);
  }

  public static long dayWords(int symbols) {
    return 2 * ProfileShares.words(symbols);
  }

  /** Returns the words of each profile's shares, for a change of lanes. */
  public Region heldWords() {
    return held.slots;
  }

  /** Likewise for what the latest split has rounded. */
  public Region unroundedWords() {
    return unrounded.slots;
  }

  void onFill(int symbol, int profile, long bought, boolean manual) {
    int booked = add(symbol, profile, bought, manual);
    if (booked != ProfileShares.NO_ROOM && ledger.fields.follows(Rule.ONE_START_OF_DAY)) {
      today.add(symbol, booked, bought);
    }
  }

  /**
   * Returns the profile that got the shares. With no slot free, an operator's go to another profile
   * of their account, or a flatten would never end.
   */
  private int add(int symbol, int profile, long shares, boolean manual) {
    if (held.add(symbol, profile, shares)) {
      return profile;
    }
    int shared =
        held.lastProfile(
            symbol, other -> manual && closer(symbol, other) == closer(symbol, profile));
    if (shared != ProfileShares.NO_ROOM) {
      held.add(symbol, shared, shares);
    }
    return shared;
  }

  /** Makes all of a symbol's shares those with which the day began. */
  public void foldFills(int symbol) {
    today.clear(symbol);
  }

  /** Earlier rules did not keep today's fills apart, so no share is known to be older. */
  public void countAllAsToday(int symbol) {
    today.set(symbol, held.of(symbol));
  }

  /** Forgets where the shares lay with which the day began. Today's fills keep their accounts. */
  public void forgetStartOfDay(int symbol) {
    held.set(symbol, today.of(symbol));
    unrounded.clear(symbol);
  }

  public void forget(int symbol) {
    held.clear(symbol);
    today.clear(symbol);
    unrounded.clear(symbol);
  }

  /** Takes an operator's word for the positions that are in doubt, so a repeat changes nothing. */
  void state(List<ManualEntry.Held> stated) {
    for (int symbol = 0; symbol < ledger.subscription.symbolCount(); symbol++) {
      int id = ledger.subscription.symbolId(symbol);
      List<ManualEntry.Held> parts = stated.stream().filter(one -> one.concerns(id)).toList();
      if (!parts.isEmpty() && isInDoubt(symbol)) {
        held.clear(symbol);
        unrounded.clear(symbol);
        int rest = 0;
        for (ManualEntry.Held part : parts) {
          rest = part.isRest() ? part.profile() : rest;
          add(symbol, part.profile(), part.shares(), true);
        }
        add(symbol, rest, unexplained(symbol), true);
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
                held.of(symbol).entrySet().stream()
                    .map(
                        part ->
                            new Part(
                                ledger.subscription.symbolId(symbol),
                                part.getKey(),
                                part.getValue())))
        .toList();
  }

  /** Returns whether some shares may lie in any of several accounts. */
  boolean isInDoubt(int symbol) {
    return unexplained(symbol) != 0
        && IntStream.rangeClosed(1, PROFILES).anyMatch(profile -> closer(symbol, profile) != 0);
  }

  /** Splits today's fills too, as the rules before {@link Rule#ONE_START_OF_DAY} do. */
  public void splitAll(int symbol, LongToDoubleFunction scale) {
    held.replaceAll(symbol, shares -> ShareSplits.whole(scale.applyAsDouble(shares)));
  }

  /**
   * Splits the shares with which the day began.
   *
   * @param corrects whether it amends the latest split, whose fractions then come back
   */
  void split(int symbol, double factor, boolean corrects) {
    Map<Integer, Long> before = startOfDay(symbol);
    Map<Integer, Double> exact = new TreeMap<>();
    before.forEach((profile, shares) -> exact.put(profile, (double) shares));
    if (corrects) {
      unrounded
          .of(symbol)
          .forEach((profile, packed) -> exact.merge(profile, fraction(packed), Double::sum));
    }
    unrounded.clear(symbol);
    exact.forEach(
        (profile, shares) -> {
          long more = ShareSplits.whole(shares * factor) - before.getOrDefault(profile, 0L);
          if (held.add(symbol, profile, more)) {
            unrounded.add(symbol, profile, pack(shares * factor));
          }
        });
  }

  /**
   * Splits the shares with which the day began, given only their sum before and after. A sum that
   * was rounded hides the ratio from a profile that is larger than it, so such accounts are lost.
   */
  public void splitTo(int symbol, long sumBefore, long sumAfter) {
    if (sumAfter == sumBefore) {
      return;
    }
    double factor = (double) sumAfter / (double) sumBefore;
    if (startOfDay(symbol).values().stream()
        .anyMatch(
            shares ->
                Math.abs(shares) > Math.abs(sumBefore)
                    && !ShareSplits.isWhole((double) shares * factor))) {
      forgetStartOfDay(symbol);
    } else {
      split(symbol, factor, false);
    }
  }

  private Map<Integer, Long> startOfDay(int symbol) {
    Map<Integer, Long> parts = held.of(symbol);
    today.of(symbol).forEach((profile, bought) -> parts.merge(profile, -bought, Long::sum));
    return parts;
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

  /** Gives each account the shares that a split took by rounding its profiles one by one. */
  void roundByAccount(int symbol) {
    Map<Integer, Double> exact = new TreeMap<>();
    Map<Integer, Long> given = new TreeMap<>();
    unrounded
        .of(symbol)
        .forEach(
            (profile, packed) -> {
              exact.merge(closer(symbol, profile), unpack(packed), Double::sum);
              given.merge(closer(symbol, profile), ShareSplits.whole(unpack(packed)), Long::sum);
            });
    exact.forEach(
        (account, shares) ->
            add(
                symbol,
                account,
                ShareSplits.whole(shares) - given.getOrDefault(account, 0L),
                true));
    unrounded.clear(symbol);
  }

  /**
   * Returns what to close next, which has no shares if no account is known to hold any. The whole
   * position goes to zero first, and then the accounts that offset each other.
   */
  Lot next(int symbol) {
    long sum = ledger.positions.held(symbol);
    boolean inDoubt = isInDoubt(symbol);
    long unexplained = unexplained(symbol);
    Map<Integer, Long> accounts = new TreeMap<>(Map.of(0, inDoubt ? 0 : unexplained));
    held.of(symbol)
        .forEach((profile, shares) -> accounts.merge(closer(symbol, profile), shares, Long::sum));
    for (Map.Entry<Integer, Long> account : accounts.entrySet()) {
      // The shares in doubt may offset any account, so only what exceeds them is sure.
      long sure = account.getValue() + (inDoubt ? common(unexplained, -account.getValue()) : 0);
      long shares = sum == 0 && !inDoubt ? sure : common(sum, sure);
      if (shares != 0) {
        return new Lot(account.getKey(), shares);
      }
    }
    return new Lot(0, 0);
  }

  private long unexplained(int symbol) {
    return ledger.positions.held(symbol)
        - held.of(symbol).values().stream().mapToLong(Long::longValue).sum();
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

  /** Returns a double's bits without the lowest, in whose place a slot has its profile. */
  private static long pack(double shares) {
    return Double.doubleToLongBits(shares) >> PROFILE_BITS;
  }

  private static double unpack(long packed) {
    return Double.longBitsToDouble(packed << PROFILE_BITS);
  }

  private static double fraction(long packed) {
    return unpack(packed) - (double) ShareSplits.whole(unpack(packed));
  }
}
