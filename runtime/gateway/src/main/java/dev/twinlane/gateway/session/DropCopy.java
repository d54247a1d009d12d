package dev.twinlane.gateway.session;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.report.Copies;
import dev.twinlane.gateway.state.report.CopyJudge;
import dev.twinlane.gateway.state.report.Execution;
import java.util.ArrayDeque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a drop copy login and the log, and decides nothing. Of a copy that the books have
 * it logs only the number, so a drop copy costs the log almost nothing. It logs every other copy
 * whole, for the {@link CopyJudge}. The venue sends again what a lost holder has not logged.
 */
final class DropCopy {
  /** Within this, an order login has usually told what a copy has shown. */
  private static final long USUAL_LEAD_NS = 100_000_000L;

  private static final long LONGEST_HOLD_NS = 2 * Connection.SECOND_NS;
  private static final long RELEASE_GAP_NS = 10_000_000L;

  private final SiteContext context;
  private final String login;
  private final ArrayDeque<Held> held = new ArrayDeque<>();
  private final FormerCopyCheck former;
  private Input.@Nullable Received passedOver;
  private @Nullable GatewayState polled;
  private long releaseAtNs;

  private record Held(Input input, long sinceNs) {}

  DropCopy(SiteContext context, String login) {
    this.context = context;
    this.login = login;
    former = new FormerCopyCheck(context.environment()::alarm);
  }

  /** Takes what its connection would propose, in that order. */
  void hold(Input input) {
    held.add(new Held(input, context.environment().nowNs()));
  }

  void poll(GatewayState state, long nowNs) {
    polled = state;
    Login own = state.knownLogin(login);
    if (nowNs < releaseAtNs || own == null) {
      return;
    }
    releaseAtNs = nowNs + RELEASE_GAP_NS;
    boolean anyLost = false;
    long readUpToNs = Long.MAX_VALUE;
    for (Login one : state.loginsAt(own.venue())) {
      anyLost |= one.standing.isLost() && one.hasOrders();
      readUpToNs = Math.min(readUpToNs, one.hearing.heardUpToNs());
    }
    boolean hurries = anyLost || !own.holding().isOpen();
    Copies books = state.copies();
    for (; !held.isEmpty(); held.remove()) {
      Held first = held.element();
      if (!(first.input instanceof Input.Received next)) {
        log(first.input);
        continue;
      }
      Execution news = next.execution().orElse(null);
      boolean isKnown = news == null || books.addsNothing(own, news);
      if (news != null
          && !isKnown
          && !hurries
          && readUpToNs < next.sentNs() + USUAL_LEAD_NS
          && nowNs - first.sinceNs < LONGEST_HOLD_NS) {
        break;
      } else if (news == null) {
        passOver(next);
      } else if (state.judgesCopies()
          ? isNeeded(state, own, news, isKnown)
          : former.isNeeded(state, own, news, next.sentNs())) {
        log(next);
      } else {
        passOver(next);
      }
    }
    logPassedOver();
    former.check(state, own, anyLost);
  }

  /** The log must see one matching fill before it believes a drop copy's ExecIDs. */
  private boolean isNeeded(GatewayState state, Login own, Execution news, boolean isKnown) {
    Copies books = state.copies();
    return isKnown
        ? !state.keptCopies(own.venue()).trusted.contains(login) && books.showsTheSameIds(own, news)
        : !(books.isOurs(news) && books.mayBeForgotten(own, news));
  }

  /**
   * A venue that forgets session messages counts on from its last application message, so there a
   * run of numbers says whether it ends with one.
   */
  private void passOver(Input.Received next) {
    boolean endsWithAReport =
        context.venue().session().forgetsSessionMessages()
            && next.execution()
                .filter(news -> news.kind() != Execution.Kind.MESSAGE_REJECTED)
                .isPresent();
    if (passedOver != null
        && (passedOver.connection() != next.connection()
            || (passedOver.execution().isPresent() && !endsWithAReport))) {
      logPassedOver();
    }
    passedOver =
        new Input.Received(
            next.connection(),
            passedOver == null ? next.number() : passedOver.number(),
            next.next(),
            next.sentNs(),
            endsWithAReport ? Optional.of(Execution.NOTHING) : Optional.empty());
  }

  private void log(Input input) {
    logPassedOver();
    context.proposer().propose(input);
  }

  private void logPassedOver() {
    if (passedOver != null) {
      context.proposer().propose(passedOver);
      passedOver = null;
    }
  }

  /** Returns the last difference from the books, or empty after ten minutes with none. */
  String difference() {
    Login own = polled == null ? null : polled.knownLogin(login);
    String logged =
        polled == null || own == null ? "" : polled.keptCopies(own.venue()).differences.describe();
    return logged.isEmpty() ? former.difference() : logged;
  }
}
