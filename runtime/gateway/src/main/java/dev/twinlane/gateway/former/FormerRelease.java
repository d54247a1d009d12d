package dev.twinlane.gateway.former;

import dev.twinlane.gateway.state.Appliers;
import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.Waits;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.gateway.state.order.Transitions;
import dev.twinlane.gateway.state.report.Answers;
import dev.twinlane.io.Site;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * All that the state knows of release 0.4. It stands in for today's {@link Appliers} while a stored
 * log of cluster version 3 is replayed, and until that release's early writes are accounted for.
 * The state then drops it for good.
 */
public final class FormerRelease {
  private final GatewayState state;
  private final Book book;
  private final boolean atVersion3;
  private final Appliers appliers;
  private final Strays strays;
  final EarlyWrites earlyWrites;
  final LostWriteCounts counts;

  public FormerRelease(
      GatewayState state,
      Book book,
      long ownCancels,
      List<LostWriteCount.Saved> savedCounts,
      Effects effects) {
    this.state = state;
    this.book = book;
    atVersion3 = !state.isAtLeast4();
    EarlyWriteRouter router =
        atVersion3
            ? new FormerRouter(this, state, book, ownCancels, effects)
            : new EarlyWriteRouter(this, state, book, ownCancels, effects);
    Answers answers =
        atVersion3
            ? new FormerAnswers(
                state, book, router, new FormerTransitions(state, book, effects), effects)
            : new Answers(state, book, router, new Transitions(state, book, effects), effects);
    earlyWrites = new EarlyWrites(state, book, router);
    counts = new LostWriteCounts(state, book, router, earlyWrites, answers, effects, savedCounts);
    strays = new Strays(state, book, router);
    appliers =
        new Appliers(
            router, answers, new FormerConnections(counts, state, router, answers, effects));
  }

  /** Returns whether a state needs one. */
  public static boolean hasLeftSomething(GatewayState state, Book book, boolean hasCounts) {
    return !state.isAtLeast4()
        || hasCounts
        || !book.parking.isEmpty()
        || state.logins().stream().anyMatch(login -> login.licence != null);
  }

  public Appliers appliers() {
    return appliers;
  }

  /** Returns whether the state needs another one, or none. */
  public boolean isOutdated() {
    return atVersion3 ? state.isAtLeast4() : !mayLackWrites();
  }

  boolean mayLackWrites() {
    return hasLeftSomething(state, book, !counts.isEmpty());
  }

  public List<LostWriteCount.Saved> savedCounts() {
    return counts.saved();
  }

  /** Returns the intents that only a count, or an operator, can show to be taken or not. */
  public Stream<Waits.Unanswered> doubts() {
    return counts
        .doubts()
        .map(
            one ->
                new Waits.Unanswered(
                    one.id(), one.account().strategy, one.count().login, one.sinceNs()));
  }

  /** Applies an input, with the state's own way as one step. Returns a refusal, or empty. */
  public String apply(Site site, Input input, BiFunction<Site, Input, String> usualWay) {
    String refusal = applyAround(site, input, usualWay);
    if (atVersion3) {
      state.logins().forEach(Login::forgetWhatVersion3Lacks);
    }
    return refusal;
  }

  private String applyAround(Site site, Input input, BiFunction<Site, Input, String> usualWay) {
    String refusal = "";
    if (input instanceof Input.OnConnection news) {
      state.logins().forEach(login -> earlyWrites.apply(site, login, news));
    } else if (input instanceof Input.Pulse pulse) {
      earlyWrites.raiseCeiling(site, pulse.nextDueNs());
    } else if (input instanceof Input.Declare intent) {
      book.account(OrderBytes.read(intent.order()).strategy).inherited.declare(intent);
    } else if (input instanceof Input.Found found
        && appliers.answers() instanceof FormerAnswers answers) {
      answers.onFound(found.fill());
    } else if (input instanceof Input.Settle settle) {
      refusal = counts.adoptToSettle(settle.clientOrderId());
      if (atVersion3) {
        return appliers.answers().settle(settle.clientOrderId(), settle.accepted());
      }
    }
    refusal = refusal.isEmpty() ? usualWay.apply(site, input) : refusal;
    if (input instanceof Input.Pulse) {
      strays.cancelWhereDue();
    }
    return refusal;
  }
}
