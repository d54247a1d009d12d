package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.FormerRequests;
import dev.twinlane.admin.client.Releases;
import dev.twinlane.admin.client.ReplicaClient;
import dev.twinlane.admin.health.Health.StrategyHealth;
import dev.twinlane.api.Side;
import dev.twinlane.engine.orders.ManualResult;
import dev.twinlane.engine.orders.Verdict;
import dev.twinlane.engine.orders.Verdict.Fate;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.lane.state.ManualKeys;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.OrderIds;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Has one request of an operator logged, and follows it at the strategy's replicas. */
public final class ManualControl {
  static final String KEY_KNOWN = "The key was known, so nothing new was done.";

  private static final long LOOK_AGAIN_NS = 10_000_000;
  private static final Duration LAST_LOOK = Duration.ofSeconds(2);

  /** Says where a strategy runs now. */
  public interface Locator {
    StrategyHealth find(String name) throws IOException;
  }

  /**
   * Who asks, and why. Repeats of a request have its {@code user} and {@code key}.
   *
   * @param user the name that credentials have proven
   * @param who the name to record
   */
  public record Asker(String user, String who, String reason, String key) {}

  /** The terms of an order. With no limit it is a market order. */
  public record Terms(
      Side side,
      long quantity,
      String symbol,
      @Nullable BigDecimal limit,
      boolean immediate,
      boolean shortSale) {}

  /**
   * How a request stands.
   *
   * @param shares those that an order has filled, or the position after an adjustment
   * @param done whether it did all that was asked
   */
  public record Answer(
      String message, boolean done, String state, @Nullable String orderId, long shares) {}

  /** A result, with the deployment that made it if the strategy has changed lanes since. */
  private record Carried(ManualResult result, boolean repeat, Optional<Deployment> former) {}

  private final Roster roster;
  private final Locator locator;
  private final Asker asker;
  private final Map<Integer, Long> keysByLane = new ConcurrentHashMap<>();

  public ManualControl(Roster roster, Locator locator, Asker asker) {
    if (!asker.key.matches("\\P{C}{1,64}") || asker.key.isBlank()) {
      throw new BadInputException(
          "a key of 1 to 64 printable characters is needed, so that a repeat counts once");
    }
    this.roster = roster;
    this.locator = locator;
    this.asker = asker;
  }

  public Answer order(String name, Terms terms) throws IOException {
    StrategyHealth one = named(name);
    int symbol = roster.symbols.number("symbol", terms.symbol);
    long price = price(symbol, terms.limit);
    boolean atOnce = terms.immediate || price == 0;
    Carried carried =
        carryOut(
            one,
            request ->
                new ManualEntry.ManualOrder(
                    request, symbol, terms.side, terms.quantity, price, atOnce, terms.shortSale),
            fate -> fate == Fate.SAVED || (atOnce && fate == Fate.RESTING));
    ManualResult result = carried.result;
    String id =
        orderId(carried.former.isPresent() ? carried.former.get() : deployment(one), result.id());
    Fate fate = result.verdict().fate();
    // The venue may have busted a fill since, or cut the order down.
    boolean cut = fate == Fate.FILLED && result.shares() < terms.quantity;
    String text =
        "Order %s of %s %s. %d of %d have filled. Its terms: %s %d %s at %s."
            .formatted(
                id,
                name,
                cut ? "has ended" : ManualText.ofIntent(result.verdict()),
                result.shares(),
                terms.quantity,
                terms.shortSale ? "short" : terms.side.name().toLowerCase(Locale.ROOT),
                terms.quantity,
                roster.symbols.name(symbol),
                terms.limit == null ? "any price" : terms.limit.toPlainString());
    boolean done = !cut && (fate == Fate.FILLED || (fate == Fate.RESTING && !atOnce));
    return answer(carried, text, done, id);
  }

  public Answer cancel(String orderId) throws IOException {
    OrderIds.Parts order = OrderIds.parse(orderId);
    StrategyHealth one = roster.ownerOf(order);
    if (!orderId(deployment(one), order.id()).equals(order.text())) {
      throw new BadInputException("order " + order.text() + " is of another cluster");
    }
    Carried carried =
        carryOut(
            one, request -> new ManualEntry.ManualCancel(request, order.id()), Fate.SAVED::equals);
    ManualResult result = carried.result;
    boolean done = result.verdict().fate() == Fate.CANCELLED;
    String text =
        "%s %s of %s %s."
            .formatted(
                done ? "Order" : "The cancel of",
                order.text(),
                one.name(),
                ManualText.ofIntent(result.verdict()));
    return answer(carried, text, done, order.text());
  }

  public Answer adjust(String name, String symbolName, long shares, @Nullable BigDecimal at)
      throws IOException {
    StrategyHealth one = named(name);
    int symbol = roster.symbols.number("symbol", symbolName);
    long price = price(symbol, at);
    Function<ManualEntry.Request, ManualEntry> terms =
        request -> new ManualEntry.Adjust(request, symbol, shares, price);
    UnreadFills unread = roster.unreadFills();
    Optional<String> obstacle =
        at == null ? unread.againstCorrection(symbol) : unread.againstTrade(symbol);
    if (obstacle.isPresent()) {
      requireRepeat(one, terms, name + " is not adjusted now, since " + obstacle.get());
    }
    Carried carried = carryOut(one, terms, fate -> false);
    ManualResult result = carried.result;
    String text =
        "The position of %s in %s went from %d to %d."
            .formatted(
                name, roster.symbols.name(symbol), result.shares() - shares, result.shares());
    return answer(carried, text, true, null);
  }

  /** Refuses a request, unless its key is logged. Its repeat then does nothing but answer. */
  private void requireRepeat(
      StrategyHealth one, Function<ManualEntry.Request, ManualEntry> terms, String refusal)
      throws IOException {
    if (!mayBeLogged(one)) {
      throw new BadInputException(refusal);
    }
    try {
      await(one, terms, result -> false, Duration.ZERO);
    } catch (IOException silent) {
      throw unsure("no replica says what came of an earlier try, and " + refusal, silent);
    }
  }

  private StrategyHealth named(String name) throws IOException {
    try {
      return roster.named(name);
    } catch (BadInputException none) {
      for (StrategyHealth betweenLanes : roster.goingBy(Set.of(name))) {
        requireUnlogged(betweenLanes, none);
      }
      throw none;
    }
  }

  /** A refusal says that nothing was done, so it is not for the repeat of a logged request. */
  private void requireUnlogged(StrategyHealth one, BadInputException refused) throws IOException {
    if (mayBeLogged(one)) {
      throw unsure(Failures.reason(refused), refused);
    }
  }

  private boolean mayBeLogged(StrategyHealth one) throws IOException {
    return formerRequests().mayHave(one.lane(), one.number(), List.of(key(one), keyOf(asker.who)));
  }

  private FormerRequests formerRequests() {
    return new FormerRequests(roster.operator, roster.timeout);
  }

  private static IOException unsure(String why, Exception cause) {
    return new IOException(
        "it may have been done, so repeat it only with the same key: " + why, cause);
  }

  private Carried carryOut(
      StrategyHealth one,
      Function<ManualEntry.Request, ManualEntry> terms,
      Predicate<Fate> unfinished)
      throws IOException {
    check(terms);
    ManualEntry entry = entry(one, terms);
    ManualResult result;
    try {
      roster.operator.command(one.lane(), List.of(entry), roster.timeout);
      result = await(one, terms, now -> unfinished.test(now.verdict().fate()), roster.timeout);
    } catch (BadInputException refused) {
      if (Failures.reason(refused).contains(LaneChange.ON_ITS_WAY)) {
        requireUnlogged(one, refused);
      }
      throw finalIfSpent(one, refused);
    } catch (IOException silent) {
      throw unsure(Failures.reason(silent), silent);
    }
    boolean repeat = isRepeat(one, result);
    Optional<FormerRequests.Found> former =
        result.verdict().fate() == Fate.FORGOTTEN
            ? formerRequests().find(one.lane(), one.number(), key(one))
            : Optional.empty();
    result = former.map(FormerRequests.Found::result).orElse(result);
    if (result.verdict().fate() == Fate.FORGOTTEN) {
      // A refusal would tell the caller that nothing was ever done, and invite a second order.
      throw new IOException(ManualText.obstacle(result.verdict()));
    } else if (ManualText.isRefusal(result.verdict())) {
      throw new SpentKeyException(
          "nothing was done for "
              + one.name()
              + ": "
              + ManualText.obstacle(result.verdict())
              + (repeat ? "; that was when this key was first used" : ""));
    }
    return new Carried(result, repeat, former.map(FormerRequests.Found::deployment));
  }

  /** The key may belong to an earlier try with other terms, which the strategy has refused. */
  private BadInputException finalIfSpent(StrategyHealth one, BadInputException refused) {
    if (!Failures.reason(refused).contains(ManualKeys.TAKEN)) {
      return refused;
    }
    try {
      Verdict verdict = resultOfKey(one, LAST_LOOK).verdict();
      return ManualText.isRefusal(verdict)
          ? new SpentKeyException(
              Failures.reason(refused) + ", which did nothing: " + ManualText.obstacle(verdict))
          : refused;
    } catch (IOException unknown) {
      return refused;
    }
  }

  /** Makes an entry that bears the present log time. */
  ManualEntry entry(StrategyHealth one, Function<ManualEntry.Request, ManualEntry> terms)
      throws IOException {
    return terms.apply(
        new ManualEntry.Request(
            one.number(),
            asker.who,
            asker.reason.strip(),
            roster.timeNs(one.lane()),
            key(one),
            digest(terms),
            key(one) == keyOf(asker.who) ? 0 : keyOf(asker.who)));
  }

  void check(Function<ManualEntry.Request, ManualEntry> terms) {
    terms.apply(new ManualEntry.Request(0, asker.who, asker.reason.strip(), 0, 0, 0)).check();
  }

  /**
   * Returns the first result that is finished, or the last when the time is up. Throws {@link
   * BadInputException} if the key has that of other terms.
   */
  ManualResult await(
      StrategyHealth one,
      Function<ManualEntry.Request, ManualEntry> terms,
      Predicate<ManualResult> unfinished,
      Duration patience)
      throws IOException {
    long endNs = System.nanoTime() + patience.toNanos();
    while (true) {
      Duration left = Duration.ofNanos(Math.max(LAST_LOOK.toNanos(), endNs - System.nanoTime()));
      ManualResult result = resultOfKey(one, left);
      if (result.digest() != digest(terms)) {
        throw new BadInputException("the key " + asker.key + " " + ManualKeys.TAKEN);
      } else if (!unfinished.test(result) || System.nanoTime() - endNs >= 0) {
        return result;
      }
      LockSupport.parkNanos(LOOK_AGAIN_NS);
    }
  }

  private ManualResult resultOfKey(StrategyHealth one, Duration timeout) throws IOException {
    return new ReplicaClient(roster.operator, () -> locator.find(one.name()), timeout)
        .ask(
            new BooksMessage.GetManual(one.number(), key(one)),
            BooksMessage.Manual.class,
            answer -> ManualText.refusalByState(answer.result().verdict()))
        .result();
  }

  private static Answer answer(
      Carried carried, String text, boolean done, @Nullable String orderId) {
    ManualResult result = carried.result;
    String state = result.verdict().fate().name().toLowerCase(Locale.ROOT).replace('_', '-');
    String note = carried.repeat ? " " + KEY_KNOWN : "";
    return new Answer(text + note, done, state, orderId, result.shares());
  }

  boolean isRepeat(StrategyHealth one, ManualResult result) throws IOException {
    return result.verdict().fate() == Fate.FORGOTTEN
        || OrderIds.position(result.id()) <= roster.led(one.lane()).position();
  }

  private Deployment deployment(StrategyHealth one) throws IOException {
    return roster.client(one).describe().deployment();
  }

  private String orderId(Deployment owner, long id) {
    int series = OrderIds.series(roster.operator.config().topology().clusterId(), owner.series());
    return OrderIds.text(series, owner.lane(), owner.strategy(), id);
  }

  /**
   * Desks of the former release go by the recorded name, so all must for as long as those may run.
   */
  private long key(StrategyHealth one) throws IOException {
    Long key = keysByLane.get(one.lane());
    if (key == null) {
      boolean byUser =
          asker.who.equals(asker.user) || version(one.lane()) >= ManualEntry.USERS_KEYS_SINCE;
      key = keyOf(byUser ? asker.user : asker.who);
      keysByLane.put(one.lane(), key);
    }
    return key;
  }

  private int version(int lane) throws IOException {
    return Releases.versionOf(roster.operator, lane, roster.timeout);
  }

  private long keyOf(String owner) {
    return digest((owner + "\n" + asker.key).getBytes(StandardCharsets.UTF_8));
  }

  private static long digest(Function<ManualEntry.Request, ManualEntry> terms) {
    return digest(Entry.CODEC.toBytes(terms.apply(new ManualEntry.Request(0, "", "", 0, 0, 0))));
  }

  private static long digest(byte[] bytes) {
    return Long.parseUnsignedLong(StrategyCode.hash(bytes), 0, 2 * Long.BYTES, 16);
  }

  private long price(int symbol, @Nullable BigDecimal given) {
    return given == null ? 0 : roster.symbols.pricing(symbol).store(given);
  }
}
