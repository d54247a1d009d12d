package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.OwnAccounts;
import dev.twinlane.admin.client.Parallel;
import dev.twinlane.admin.client.Releases;
import dev.twinlane.admin.client.StrategyClient;
import dev.twinlane.admin.health.Health.StrategyHealth;
import dev.twinlane.engine.orders.ManualResult;
import dev.twinlane.engine.orders.Verdict;
import dev.twinlane.engine.orders.Verdict.Fate;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.wire.AccountCode;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.ManualEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Has strategies flattened, and says what is left. Their replicas do the work, so it goes on if
 * this process ends. One that cannot be dealt with does not hold up the rest.
 */
public final class Flattening {
  public static final int USUAL_SLIPPAGE_BPS = 500;

  /** The pause before each flatten holds a whole deployment. */
  private static final int STRATEGIES_A_COMMAND = 8;

  /** The last orders are answered after the time is up. */
  private static final Duration GRACE = Duration.ofSeconds(2);

  private final Roster roster;
  private final ManualControl control;
  private final String key;
  private final Map<Integer, String> failures = new ConcurrentHashMap<>();
  private final Map<Integer, List<ManualEntry.Held>> held = new ConcurrentHashMap<>();

  public Flattening(Roster roster, ManualControl.Locator locator, ManualControl.Asker asker) {
    this.roster = roster;
    key = asker.key();
    control = new ManualControl(roster, locator, asker);
  }

  /** Returns the strategies that names or patterns select, or else the members of such a group. */
  public List<StrategyHealth> select(String selection) throws IOException {
    try {
      return roster.select(selection);
    } catch (BadInputException none) {
      if (roster.groups().books().stream()
          .noneMatch(book -> book.group().name().equals(selection))) {
        throw none;
      }
      return members(selection);
    }
  }

  public List<StrategyHealth> members(String group) throws IOException {
    Set<String> names =
        roster.groups().book(group).members().stream()
            .map(GroupStake::name)
            .collect(Collectors.toSet());
    if (names.isEmpty()) {
      throw new BadInputException("group " + group + " has no strategy");
    }
    return roster.goingBy(names);
  }

  /** Says what a flatten would find. */
  public Outcome preview(List<StrategyHealth> chosen) throws IOException {
    return Outcome.join(Parallel.map(chosen, this::preview));
  }

  private Outcome preview(StrategyHealth one) {
    try {
      StrategyClient client = roster.client(one);
      BooksMessage.Books books = client.freshest(client.describe()).value();
      return Outcome.of(one.name() + " has " + books.openOrders() + " open orders.")
          .followedBy(books.holdings(), roster.symbols);
    } catch (IOException unknown) {
      return new Outcome(List.of(one.name() + ": " + Failures.reason(unknown)), false);
    }
  }

  /** {@code accounts} say where positions lie, as {@link StatedAccounts} reads them. */
  public Outcome flatten(List<StrategyHealth> chosen, int slippageBps, List<String> accounts)
      throws IOException {
    control.check(terms(slippageBps));
    if (chosen.size() > 1 && accounts.stream().anyMatch(StatedAccounts::namesShares)) {
      throw new BadInputException("an account's shares can be given for one strategy at a time");
    }
    for (StrategyHealth one : chosen) {
      held.put(one.number(), stated(one, accounts));
    }
    Parallel.map(
        chosen.stream().collect(Collectors.groupingBy(StrategyHealth::lane)).values(),
        lane -> {
          for (int from = 0; from < lane.size(); from += STRATEGIES_A_COMMAND) {
            if (!log(
                lane.subList(from, Math.min(lane.size(), from + STRATEGIES_A_COMMAND)),
                slippageBps)) {
              lane.subList(from, lane.size())
                  .forEach(one -> failures.putIfAbsent(one.number(), "its lane does not answer"));
              break;
            }
          }
          return lane;
        });
    long endNs = System.nanoTime() + roster.timeout.plus(GRACE).toNanos();
    return Outcome.join(Parallel.map(chosen, one -> await(one, slippageBps, endNs)));
  }

  /** Returns whether their lane answered. */
  private boolean log(List<StrategyHealth> some, int slippageBps) {
    try {
      int version = Releases.versionOf(roster.operator, some.get(0).lane(), roster.timeout);
      List<Entry> entries = new ArrayList<>();
      for (StrategyHealth one : some) {
        entries.add(
            withAccounts(
                one, (ManualEntry.Flatten) control.entry(one, terms(slippageBps)), version));
      }
      roster.operator.command(some.get(0).lane(), entries, roster.timeout);
    } catch (BadInputException refused) {
      if (some.size() > 1) {
        return some.stream().allMatch(one -> log(List.of(one), slippageBps));
      }
      failures.put(some.get(0).number(), Failures.reason(refused));
    } catch (IOException unsure) {
      some.forEach(one -> failures.put(one.number(), withKey(Failures.reason(unsure))));
      return false;
    }
    return true;
  }

  /** The accounts are no part of the terms, so a repeat counts once although they have changed. */
  private ManualEntry withAccounts(StrategyHealth one, ManualEntry.Flatten order, int version) {
    List<ManualEntry.Account> accounts =
        accountsOf(one).stream().flatMap(at -> at.list().stream()).toList();
    List<AccountCode> codes = accountsOf(one).stream().flatMap(at -> at.codes().stream()).toList();
    boolean keepsCodes = version >= AccountCode.SINCE;
    return accounts.isEmpty() && !keepsCodes
        ? order
        : new ManualEntry.Flatten(
            order.request(),
            order.seconds(),
            order.slippageBps(),
            accounts,
            held.getOrDefault(one.number(), List.of()),
            keepsCodes && codes.size() <= AccountCode.MOST_A_STRATEGY ? codes : List.of());
  }

  private List<ManualEntry.Held> stated(StrategyHealth one, List<String> accounts) {
    try {
      return new StatedAccounts(accountsOf(one), name -> roster.symbols.number("account", name))
          .read(accounts);
    } catch (BadInputException wrong) {
      throw new BadInputException(one.name() + ": " + Failures.reason(wrong));
    }
  }

  private List<OwnAccounts> accountsOf(StrategyHealth one) {
    return OwnAccounts.atEachVenue(roster.operator.config(), one.name());
  }

  private Function<ManualEntry.Request, ManualEntry> terms(int slippageBps) {
    return request ->
        new ManualEntry.Flatten(request, (int) roster.timeout.toSeconds(), slippageBps);
  }

  private Outcome await(StrategyHealth one, int slippageBps, long endNs) {
    String failure = failures.get(one.number());
    try {
      if (failure == null) {
        ManualResult result =
            control.await(
                one,
                terms(slippageBps),
                Flattening::isUnfinished,
                Duration.ofNanos(endNs - System.nanoTime()));
        return control.isRepeat(one, result)
            ? ofRepeat(one, result)
            : ManualText.ofFlatten(one.name(), result, roster.symbols);
      }
    } catch (BadInputException refused) {
      failure = Failures.reason(refused);
    } catch (IOException silent) {
      failure =
          withKey(
              "its flatten is logged, but no replica says how it went: " + Failures.reason(silent));
    }
    return new Outcome(List.of(one.name() + " is NOT KNOWN TO BE FLAT: " + failure), false);
  }

  private String withKey(String doubt) {
    return doubt + "; to have it count once, repeat it with the key " + key;
  }

  /** Anything may have happened since the first, and a replica may have forgotten that. */
  private Outcome ofRepeat(StrategyHealth one, ManualResult first) throws IOException {
    StrategyClient client = roster.client(one);
    long asked = roster.led(one.lane()).position();
    DeployMessage.Description now = client.describeLatest();
    BooksMessage.Books books = client.await(now, reached -> reached.position() >= asked);
    Map<Integer, Verdict> causes =
        first.left().stream()
            .collect(Collectors.toMap(ManualResult.Left::symbolId, ManualResult.Left::why));
    List<ManualResult.Left> left =
        books.holdings().stream()
            .filter(held -> held.quantity() != 0 || causes.containsKey(held.symbolId()))
            .map(
                held ->
                    new ManualResult.Left(
                        held.symbolId(),
                        held.quantity(),
                        causes.getOrDefault(held.symbolId(), Verdict.of(Fate.CLOSING))))
            .toList();
    boolean resumed = !now.paused() && !now.deployment().retired();
    Verdict verdict = resumed ? Verdict.of(Fate.RESUMED) : first.verdict();
    var present =
        new ManualResult(first.id(), first.digest(), verdict, 0, books.openOrders(), left);
    return Outcome.join(
        List.of(
            ManualText.ofFlatten(one.name(), present, roster.symbols),
            Outcome.of("  " + ManualControl.KEY_KNOWN)));
  }

  private static boolean isUnfinished(ManualResult result) {
    Fate fate = result.verdict().fate();
    return fate == Fate.CLOSING
        || (fate == Fate.SUPERSEDED && !result.left().isEmpty())
        || (!Set.of(Fate.RESUMED, Fate.FLAT, Fate.FORGOTTEN).contains(fate)
            && result.openOrders() > 0);
  }
}
