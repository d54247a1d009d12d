package dev.twinlane.engine.orders;

import static dev.twinlane.engine.orders.ProfileShares.PROFILE_BITS;
import static dev.twinlane.engine.orders.ProfileShares.PROFILE_MASK;

import dev.twinlane.api.Ticket;
import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.Region;
import dev.twinlane.engine.Rule;
import dev.twinlane.io.Since;
import dev.twinlane.wire.AccountCode;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.VenueSymbols;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;

/**
 * In which of a venue's accounts a position lies. It adds fills up by the profiles and accounts of
 * their orders, and learns from each flatten in which account each profile trades now. Shares that
 * no fill explains, such as an operator's, may lie in any of the strategy's accounts, until an
 * operator says where.
 *
 * <p>As in {@link Positions}, a profile's shares are those with which the day began, plus today's
 * fills. A split or a setting acts only on the first part.
 */
public final class Accounts {
  private static final int PROFILES = Ticket.MAX_PROFILE;
  private static final int PER_WORD = Long.SIZE / PROFILE_BITS;
  private static final int CLOSER_WORDS = VenueSymbols.MAX_VENUES * PROFILES / PER_WORD + 1;

  /** Two sums whose ratio needs more old shares than this are taken for rounded ones. */
  private static final int MOST_OLD_SHARES = 20;

  /** Shares that one order may close, under a profile. */
  record Lot(int profile, long shares) {}

  /**
   * What the fills under a profile add up to, in a symbol of the feed.
   *
   * @param account the {@link AccountCode} that their orders were sent with, if that is known
   */
  public record Part(int symbolId, int profile, long shares, @Since(9) int account) {
    public Part(int symbolId, int profile, long shares) {
      this(symbolId, profile, shares, AccountCode.UNKNOWN);
    }
  }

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

  private final PresentAccounts present;
  private final Ledger ledger;

  /** The three memories hand out {@link #words}, {@link #dayWords} and {@link #codeWords}. */
  public Accounts(
      Ledger ledger,
      int symbols,
      LongFunction<Region> memory,
      LongFunction<Region> dayMemory,
      LongFunction<Region> codeMemory) {
    this.ledger = ledger;
    closers = memory.apply(CLOSER_WORDS);
    present = new PresentAccounts(codeMemory.apply(PresentAccounts.WORDS));
    long slots = ProfileShares.words(symbols);
    long codes = ProfileShares.codeWords(symbols);
    held = new ProfileShares(memory.apply(slots), codeMemory.apply(codes));
    today = new ProfileShares(dayMemory.apply(slots), codeMemory.apply(codes));
    unrounded = new ProfileShares(dayMemory.apply(slots), codeMemory.apply(codes));
  }

  public static long words(int symbols) {
    return CLOSER_WORDS + ProfileShares.words(symbols);
  }

  public static long dayWords(int symbols) {
    return 2 * ProfileShares.words(symbols);
  }

  public static long codeWords(int symbols) {
    return PresentAccounts.WORDS + 3 * ProfileShares.codeWords(symbols);
  }

  /** Returns the words of each profile's shares, for a change of lanes. */
  public Region heldWords() {
    return held.slots;
  }

  /** Likewise for what the latest split has rounded. */
  public Region unroundedWords() {
    return unrounded.slots;
  }

  /** Likewise for the accounts of both. */
  public List<Region> portableCodes() {
    return List.of(held.codes, unrounded.codes);
  }

  /** Returns the key for shares, by the account that was sent, or else by the venue's word. */
  int keyOf(int symbol, int profile, int sent, int echoed) {
    return sent == AccountCode.UNKNOWN
        ? likeliest(symbol, profile, echoed)
        : named(symbol, profile, sent);
  }

  /** The profile's shares that had no account are put there too. */
  private int named(int symbol, int profile, int code) {
    int key = AccountKey.of(profile, code);
    held.rekey(symbol, profile, key);
    today.rekey(symbol, profile, key);
    unrounded.rekey(symbol, profile, key);
    return key;
  }

  private int likeliest(int symbol, int profile, int echoed) {
    int said = AccountKey.of(profile, echoed);
    int found = held.lastKey(symbol, key -> key == said);
    if (found == ProfileShares.NO_ROOM) {
      found =
          held.lastKey(
              symbol, key -> AccountKey.profile(key) == profile && !AccountKey.isDoubted(key));
    }
    return found == ProfileShares.NO_ROOM ? profile : found;
  }

  /** Returns the account of a flatten's order, given the one that it is known to be sent with. */
  int ofClosing(int symbol, int profile, int sent) {
    if (sent == AccountCode.UNKNOWN) {
      return present.codeOf(venue(symbol), profile);
    }
    present.correct(new AccountCode(venue(symbol), profile, sent));
    return sent;
  }

  void onFill(int symbol, int key, long bought, boolean manual) {
    int booked = add(symbol, key, bought, manual);
    if (booked != ProfileShares.NO_ROOM && ledger.fields.follows(Rule.ONE_START_OF_DAY)) {
      today.add(symbol, booked, bought);
    }
  }

  /**
   * Returns the key that got the shares. With no slot free, an operator's go to another profile of
   * their account, or a flatten would never end.
   */
  private int add(int symbol, int key, long shares, boolean manual) {
    if (held.add(symbol, key, shares)) {
      return key;
    }
    int shared =
        held.lastKey(symbol, other -> manual && account(symbol, other) == account(symbol, key));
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

  /**
   * Notes that an operator has stated 0 for a day that began with 0. The broker may have evened
   * accounts that offset each other, or the figure may be their sum, and only its statement tells.
   */
  public void doubtStartOfDay(int symbol) {
    Map<Integer, Long> began = startOfDay(symbol);
    Map<Integer, Long> byAccount = new TreeMap<>();
    began.forEach(
        (key, shares) -> {
          int code = AccountKey.code(key);
          byAccount.merge(code == AccountCode.UNKNOWN ? ~key : code, shares, Long::sum);
        });
    if (byAccount.values().stream().anyMatch(shares -> shares != 0)) {
      Map<Integer, Long> parts = new LinkedHashMap<>();
      began.forEach((key, shares) -> parts.merge(AccountKey.doubted(key), shares, Long::sum));
      today.of(symbol).forEach((key, shares) -> parts.merge(key, shares, Long::sum));
      held.set(symbol, parts);
      unrounded.clear(symbol);
    }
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
          add(symbol, presentKey(symbol, part.profile()), part.shares(), true);
        }
        add(symbol, presentKey(symbol, rest), unexplained(symbol), true);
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
                                AccountKey.profile(part.getKey()),
                                part.getValue(),
                                AccountKey.code(part.getKey()))))
        .toList();
  }

  /** Returns whether some shares may lie in any of several accounts, or in one out of reach. */
  boolean isInDoubt(int symbol) {
    return (unexplained(symbol) != 0
            && IntStream.rangeClosed(1, PROFILES).anyMatch(profile -> closer(symbol, profile) != 0))
        || byAccount(symbol).entrySet().stream()
            .anyMatch(part -> AccountKey.isDoubted(part.getKey()) && part.getValue() != 0);
  }

  private Map<Integer, Long> byAccount(int symbol) {
    Map<Integer, Long> accounts = new TreeMap<>();
    held.of(symbol)
        .forEach((key, shares) -> accounts.merge(account(symbol, key), shares, Long::sum));
    return accounts;
  }

  /** Splits today's fills too, as the rules before {@link Rule#ONE_START_OF_DAY} do. */
  public void splitAll(int symbol, LongToDoubleFunction scale) {
    held.replaceAll(symbol, shares -> ShareSplits.whole(scale.applyAsDouble(shares)));
  }

  /** Returns the shares with which the day began, by key. A correction reopens their fractions. */
  private Map<Integer, Double> exactStart(int symbol, boolean corrects) {
    Map<Integer, Double> exact = new TreeMap<>();
    startOfDay(symbol).forEach((key, shares) -> exact.put(key, (double) shares));
    if (corrects) {
      unrounded
          .of(symbol)
          .forEach((profile, packed) -> exact.merge(profile, fraction(packed), Double::sum));
    }
    return exact;
  }

  /**
   * Returns what a split that is yet to be booked leaves of the position if each account is rounded
   * by itself, provided that they are all known.
   *
   * @param shares the position, with any fraction that the split reopens
   */
  OptionalLong sumAfterSplit(int symbol, double shares, double factor, boolean corrects) {
    Map<Integer, Double> accounts = new TreeMap<>();
    Map<Integer, Double> parts = exactStart(symbol, corrects);
    parts.forEach((key, part) -> accounts.merge(AccountKey.code(key), part, Double::sum));
    double unexplained = shares - parts.values().stream().mapToDouble(Double::doubleValue).sum();
    boolean known =
        !accounts.containsKey(AccountCode.UNKNOWN)
            && parts.keySet().stream().noneMatch(AccountKey::isDoubted)
            && ShareSplits.isWhole(unexplained)
            && ShareSplits.whole(unexplained) == 0;
    return known && accounts.size() > 1
        ? OptionalLong.of(
            accounts.values().stream().mapToLong(part -> ShareSplits.whole(part * factor)).sum())
        : OptionalLong.empty();
  }

  /**
   * Splits the shares with which the day began.
   *
   * @param corrects whether it amends the latest split, whose fractions then come back
   */
  void split(int symbol, double factor, boolean corrects) {
    Map<Integer, Long> before = startOfDay(symbol);
    Map<Integer, Double> exact = exactStart(symbol, corrects);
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
    boolean rounded =
        ledger.fields.follows(Rule.SPLITS_ROUND_BY_ACCOUNT)
            && IntStream.rangeClosed(1, MOST_OLD_SHARES)
                .noneMatch(oldShares -> ShareSplits.isWhole(oldShares * factor));
    if (startOfDay(symbol).values().stream()
        .anyMatch(
            shares ->
                Math.abs(shares) > Math.abs(sumBefore)
                    && (rounded || !ShareSplits.isWhole((double) shares * factor)))) {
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
  void setClosers(List<ManualEntry.Account> accounts, List<AccountCode> codes) {
    present.set(codes);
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
            (key, packed) -> {
              exact.merge(account(symbol, key), unpack(packed), Double::sum);
              given.merge(account(symbol, key), ShareSplits.whole(unpack(packed)), Long::sum);
            });
    exact.keySet().removeIf(AccountKey::isDoubted);
    exact.forEach(
        (account, shares) ->
            add(
                symbol,
                presentKey(symbol, account),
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
    Map<Integer, Long> accounts = byAccount(symbol);
    accounts.merge(0, inDoubt ? 0 : unexplained, Long::sum);
    for (Map.Entry<Integer, Long> account : accounts.entrySet()) {
      // The shares in doubt may offset any account, so only what exceeds them is sure.
      long sure = account.getValue() + (inDoubt ? common(unexplained, -account.getValue()) : 0);
      sure += common(accounts.getOrDefault(AccountKey.doubted(account.getKey()), 0L), -sure);
      long shares = sum == 0 && !inDoubt ? sure : common(sum, sure);
      if (shares != 0 && !AccountKey.isDoubted(account.getKey())) {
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

  /**
   * Returns the profile under which a key's shares are closed. That is marked as doubted if they
   * are. For an account in which no profile trades any more, it returns a doubted key of its own.
   */
  private int account(int symbol, int key) {
    int code = AccountKey.code(key);
    int profile = closer(symbol, AccountKey.profile(key));
    if (code != AccountCode.UNKNOWN && present.areKnownAt(venue(symbol))) {
      profile = present.profileOf(venue(symbol), code);
    } else if (code != AccountCode.UNKNOWN && hasTwoAccounts(symbol, AccountKey.profile(key))) {
      profile = PresentAccounts.NONE;
    }
    if (profile == PresentAccounts.NONE) {
      return AccountKey.doubted(AccountKey.of(0, code));
    }
    return AccountKey.isDoubted(key) ? AccountKey.doubted(profile) : profile;
  }

  /** A dialect may write accounts in its own way, so that only a profile's fills show a change. */
  private boolean hasTwoAccounts(int symbol, int profile) {
    return held.of(symbol).keySet().stream()
            .filter(key -> AccountKey.profile(key) == profile)
            .mapToInt(AccountKey::code)
            .filter(code -> code != AccountCode.UNKNOWN)
            .distinct()
            .count()
        > 1;
  }

  private int presentKey(int symbol, int profile) {
    return keyOf(
        symbol,
        profile,
        present.codeOf(venue(symbol), closer(symbol, profile)),
        AccountCode.UNKNOWN);
  }

  private int venue(int symbol) {
    return VenueSymbols.venueOf(ledger.subscription.symbolId(symbol));
  }

  private int closer(int symbol, int profile) {
    if (profile == 0) {
      return 0;
    }
    int at = venue(symbol) * PROFILES + profile;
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
