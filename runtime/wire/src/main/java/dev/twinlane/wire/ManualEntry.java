package dev.twinlane.wire;

import static dev.twinlane.wire.Handling.Origin.OPERATOR;
import static dev.twinlane.wire.Handling.Replicas.ONE;

import dev.twinlane.api.Side;
import dev.twinlane.api.Ticket;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Since;
import dev.twinlane.io.Tag;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** What an operator does by hand in a strategy's books. Symbols are feed numbers. */
public sealed interface ManualEntry extends Entry, Entry.Addressed {

  /**
   * From this cluster version a key is the proven user's, whoever they act for, and a lane
   * remembers the keys of cancels too.
   */
  int USERS_KEYS_SINCE = 4;

  /** How old a request may be when it is logged, and a manual order when it reaches the venue. */
  long MAX_AGE_NS = 10_000_000_000L;

  long MAX_SHARES = 1_000_000_000_000L;
  int MAX_REASON_CHARS = 200;
  int MAX_FLATTEN_SECONDS = 86_400;
  int MAX_SLIPPAGE_BPS = 9_000;

  /**
   * What every request has.
   *
   * @param key is the same in its repeats
   * @param digest tells a repeat from other terms under the same key
   * @param timeNs the log time at which it was given
   * @param formerKey the key that it would have had before {@link #USERS_KEYS_SINCE}, or 0 if the
   *     same
   */
  record Request(
      int strategy,
      String operator,
      String reason,
      long timeNs,
      long key,
      long digest,
      @Since(6) long formerKey) {
    public Request(
        int strategy, String operator, String reason, long timeNs, long key, long digest) {
      this(strategy, operator, reason, timeNs, key, digest, 0);
    }
  }

  /** What a lane remembers of a request. */
  record Key(
      int strategy,
      long key,
      long digest,
      long timeNs,
      @Since(5) boolean flatten,
      @Since(6) boolean cancel) {}

  Request request();

  @Override
  default int strategy() {
    return request().strategy();
  }

  /** Returns for how long its operator waits for it. */
  default long lastsNs() {
    return MAX_AGE_NS;
  }

  /** Throws {@link BadInputException} at terms that no strategy could take. */
  void checkTerms();

  default void check() {
    require(
        request().reason().matches("\\P{Cc}{0," + MAX_REASON_CHARS + "}"),
        "a reason has up to " + MAX_REASON_CHARS + " printable characters");
    checkTerms();
  }

  /** Sends one order. A price of 0 stands for the market's. */
  @Tag(107)
  @Handling(from = OPERATOR, replicas = ONE, laneState = true, audited = true)
  record ManualOrder(
      Request request,
      int symbol,
      Side side,
      long quantity,
      long price,
      boolean immediate,
      boolean shortSale)
      implements ManualEntry {
    @Override
    public void checkTerms() {
      require(
          quantity > 0 && quantity <= MAX_SHARES, "the quantity must be from 1 to " + MAX_SHARES);
      require(side == Side.SELL || !shortSale, "only a sale can be short");
      checkPrice(price);
    }
  }

  /** Cancels one order, whoever sent it. */
  @Tag(108)
  @Handling(from = OPERATOR, replicas = ONE, laneState = true, audited = true)
  record ManualCancel(Request request, long order) implements ManualEntry {
    @Override
    public void checkTerms() {
      require(order > 0, "no order has that ID");
    }
  }

  /**
   * Cancels all orders and closes all positions. The leader logs a pause before it.
   *
   * @param seconds how long it goes on trying
   * @param slippageBps how far from each symbol's price at its start it may trade
   * @param accounts the profiles that do not trade in the usual account
   * @param held where the positions lie whose accounts are in doubt
   * @param codes the accounts that its profiles trade in now
   */
  @Tag(109)
  @Handling(from = OPERATOR, replicas = ONE, laneState = true, audited = true)
  record Flatten(
      Request request,
      int seconds,
      int slippageBps,
      @Since(6) List<Account> accounts,
      @Since(6) List<Held> held,
      @Since(9) List<AccountCode> codes)
      implements ManualEntry {
    public Flatten(
        Request request, int seconds, int slippageBps, List<Account> accounts, List<Held> held) {
      this(request, seconds, slippageBps, accounts, held, List.of());
    }

    public Flatten(Request request, int seconds, int slippageBps) {
      this(request, seconds, slippageBps, List.of(), List.of());
    }

    @Override
    public long lastsNs() {
      return Math.max(MAX_AGE_NS, TimeUnit.SECONDS.toNanos(seconds));
    }

    @Override
    public void checkTerms() {
      require(
          seconds > 0 && seconds <= MAX_FLATTEN_SECONDS,
          "a flatten lasts from 1 to " + MAX_FLATTEN_SECONDS + " seconds");
      require(
          slippageBps >= 0 && slippageBps <= MAX_SLIPPAGE_BPS,
          "the slippage must be from 0 to " + MAX_SLIPPAGE_BPS + " basis points");
      accounts.forEach(Account::check);
      held.forEach(Held::check);
      AccountCode.check(codes);
      require(
          held.stream()
              .filter(one -> !one.isRest())
              .collect(Collectors.groupingBy(Held::symbol, Collectors.counting()))
              .values()
              .stream()
              .allMatch(parts -> parts <= Held.MOST_A_SYMBOL),
          "a symbol's shares can be given for up to " + Held.MOST_A_SYMBOL + " accounts");
    }
  }

  /** What was traded under a profile at a venue is closed under one that has the same account. */
  record Account(int venue, int profile, int closedUnder) {
    private void check() {
      require(
          Math.min(profile, closedUnder) > 0
              && venue >= 0
              && venue < VenueSymbols.MAX_VENUES
              && Math.max(profile, closedUnder) <= Ticket.MAX_PROFILE,
          "there is no such venue or profile");
    }
  }

  /**
   * An operator's word that a profile's account holds some shares of a symbol, or else the rest of
   * each position at a venue. Profile 0 is the usual account, which otherwise holds the rest.
   */
  record Held(int venue, int symbol, int profile, long shares) {
    public static final int MOST_A_SYMBOL = 7;
    private static final int EVERY_SYMBOL = -1;

    public static Held rest(int venue, int profile) {
      return new Held(venue, EVERY_SYMBOL, profile, 0);
    }

    public boolean isRest() {
      return symbol == EVERY_SYMBOL;
    }

    public boolean concerns(int symbolId) {
      return isRest() ? VenueSymbols.venueOf(symbolId) == venue : symbolId == symbol;
    }

    private void check() {
      require(profile >= 0 && profile <= Ticket.MAX_PROFILE, "there is no such profile");
      require(
          shares >= -MAX_SHARES && shares <= MAX_SHARES,
          "an account holds up to " + MAX_SHARES + " shares");
    }
  }

  /** Books a trade that no report will tell of. A price of 0 stands for the symbol's last. */
  @Tag(110)
  @Handling(from = OPERATOR, replicas = ONE, laneState = true, audited = true)
  record Adjust(Request request, int symbol, long shares, long price) implements ManualEntry {
    @Override
    public void checkTerms() {
      require(
          shares != 0 && shares >= -MAX_SHARES && shares <= MAX_SHARES,
          "an adjustment adds or takes away 1 to " + MAX_SHARES + " shares");
      require(!request.reason().isBlank(), "an adjustment needs a reason");
      checkPrice(price);
    }
  }

  /** The leader logs this in place of a request whose key it knows, so that replicas can answer. */
  @Tag(111)
  @Handling(from = Handling.Origin.LEADER, replicas = ONE, laneState = false, audited = true)
  record ManualRepeat(Request request) implements ManualEntry {
    @Override
    public void checkTerms() {}
  }

  private static void checkPrice(long price) {
    require(price >= 0 && price <= Ticks.MAX_PRICE, "the price is out of range");
  }

  private static void require(boolean condition, String refusal) {
    if (!condition) {
      throw new BadInputException(refusal);
    }
  }
}
