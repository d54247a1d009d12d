package dev.twinlane.gateway.state;

import dev.twinlane.gateway.state.GatewayState.Held;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.report.Answers;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells operators who waits for the venue. */
public final class Waits {
  private static final long HELD_NS = 500_000_000L;

  /** A strategy that has sent a request within this still trades, whatever is unanswered. */
  private static final long SENDING_NS = 250_000_000L;

  private final GatewayState state;
  private final Book book;
  private final Answers answers;

  Waits(GatewayState state, Book book, Answers answers) {
    this.state = state;
    this.book = book;
    this.answers = answers;
  }

  /** A request whose fate is unknown. */
  public record Unanswered(String clientOrderId, int strategy, String login, long sentNs) {}

  /** Returns who has waited a while for an answer or a login. */
  public List<Held> held() {
    Set<Held> held = new LinkedHashSet<>();
    book.tracks()
        .filter(track -> track.queue.waitedNs(state.timeNs()) > HELD_NS)
        .forEach(track -> held.add(new Held(track.account.strategy, track.venue)));
    for (Login login : state.logins()) {
      if (!login.holding().isOpen() || login.hearing.isStalled(state.timeNs())) {
        Set<Integer> sending =
            login
                .requests
                .newestFirst()
                .takeWhile(one -> state.timeNs() - one.request().sentNs() < SENDING_NS)
                .filter(one -> !one.request().isOwn())
                .map(one -> one.order().root.strategy)
                .collect(Collectors.toSet());
        login
            .requests
            .sentBefore(state.timeNs() - HELD_NS)
            .filter(one -> !one.request().isOwn() && !sending.contains(one.order().root.strategy))
            .forEach(one -> held.add(new Held(one.order().root.strategy, login.venue())));
      }
    }
    state
        .unlogged()
        .filter(one -> state.timeNs() - one.sentNs > HELD_NS)
        .forEach(one -> held.add(new Held(one.strategy, state.login(one.login).venue())));
    return List.copyOf(held);
  }

  /** Returns the requests that the venue should have answered by now. */
  public Stream<Unanswered> overdue() {
    Stream<Unanswered> unlogged =
        state.unlogged().filter(one -> state.timeNs() - one.sentNs > Answers.OVERDUE_NS);
    Stream<Unanswered> logged =
        state.logins().stream()
            .flatMap(answers::overdue)
            .map(
                one ->
                    new Unanswered(
                        one.request().id(),
                        one.order().root.strategy,
                        one.order().login.name(),
                        one.request().sentNs()));
    return Stream.concat(logged, unlogged);
  }
}
