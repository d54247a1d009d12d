package dev.twinlane.gateway.session;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.report.Copies;
import dev.twinlane.gateway.state.report.Execution;
import java.util.ArrayDeque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a drop copy login and the log. It checks each copied fill against the books, and
 * logs a copy only if its order's own login is lost. Of all others it logs only their numbers, so a
 * drop copy costs the log almost nothing.
 */
final class DropCopy {
  /** A copy waits until a holder that fell silent just before it would be known to be lost. */
  private static final long HOLD_NS = 300_000_000L;

  private static final long RELEASE_GAP_NS = 10_000_000L;
  private static final long BOOKED_WITHIN_NS = 5 * Connection.SECOND_NS;
  private static final long ALARM_GAP_NS = 10 * Connection.SECOND_NS;
  private static final long SHOWN_NS = 600 * Connection.SECOND_NS;
  private static final int MOST_UNBOOKED = 4096;

  private final SiteContext context;
  private final String login;
  private final ArrayDeque<Held> held = new ArrayDeque<>();
  private final ArrayDeque<Unbooked> unbooked = new ArrayDeque<>();
  private Input.@Nullable Received passedOver;

  /** Whether a copy has borne a booked ExecID. With other IDs, a fill would count twice. */
  private boolean idsMatch;

  private long releaseAtNs;
  private long alarmAtNs = Long.MIN_VALUE;
  private int untold;
  private String lastUntold = "";
  private String told = "";

  private record Held(Input input, long sinceNs) {}

  private record Unbooked(Execution fill, long sinceNs) {}

  DropCopy(SiteContext context, String login) {
    this.context = context;
    this.login = login;
  }

  /** Takes what its connection would propose, in that order. */
  void hold(Input input) {
    held.add(new Held(input, context.environment().nowNs()));
  }

  void poll(GatewayState state, long nowNs) {
    if (nowNs < releaseAtNs) {
      return;
    }
    releaseAtNs = nowNs + RELEASE_GAP_NS;
    boolean anyLost = false;
    for (Login one : state.loginsAt(context.venue().number())) {
      anyLost |= one.standing.isLost() && one.hasOrders();
    }
    Copies books = state.copies();
    boolean hurries = anyLost || !state.holding(login).isOpen();
    while (!held.isEmpty() && (hurries || nowNs - held.element().sinceNs > HOLD_NS)) {
      release(held.remove().input, books, anyLost, nowNs);
    }
    logPassedOver();
    check(books, anyLost, nowNs);
  }

  private void release(Input input, Copies books, boolean anyLost, long nowNs) {
    if (input instanceof Input.Received next
        && !isNeeded(next.execution(), books, anyLost, nowNs)) {
      if (passedOver != null && passedOver.connection() != next.connection()) {
        logPassedOver();
      }
      long from = passedOver == null ? next.number() : passedOver.number();
      passedOver =
          new Input.Received(next.connection(), from, next.next(), next.sentNs(), Optional.empty());
    } else {
      logPassedOver();
      context.proposer().propose(input);
    }
  }

  private void logPassedOver() {
    if (passedOver != null) {
      context.proposer().propose(passedOver);
      passedOver = null;
    }
  }

  private boolean isNeeded(Optional<Execution> copy, Copies books, boolean anyLost, long nowNs) {
    Execution news = copy.orElse(null);
    if (news == null) {
      return false;
    } else if (news.kind() != Execution.Kind.FILL) {
      return anyLost && books.isOfALostLogin(news);
    } else if (!books.isOurs(news)) {
      tell(describe(news) + ", which Twinlane did not make. It is not booked");
      return false;
    } else if (books.isBooked(news)) {
      idsMatch = true;
      return false;
    } else if (unbooked.size() < MOST_UNBOOKED && !news.facts().leg()) {
      unbooked.add(new Unbooked(news, nowNs));
    }
    return idsMatch && anyLost && books.isOfALostLogin(news);
  }

  /** While a login is lost, its fills are known to be late. */
  private void check(Copies books, boolean anyLost, long nowNs) {
    for (int left = unbooked.size(); left > 0; left--) {
      Unbooked one = unbooked.remove();
      if (books.isBooked(one.fill)) {
        idsMatch = true;
      } else if (anyLost) {
        unbooked.add(new Unbooked(one.fill, nowNs));
      } else if (nowNs - one.sinceNs <= BOOKED_WITHIN_NS) {
        unbooked.add(one);
      } else if (!books.mayBeForgotten(one.fill)) {
        tell(describe(one.fill) + ", which the books lack under that ExecID");
      }
    }
    if (untold > 0 && nowNs >= alarmAtNs) {
      String more =
          untold > 1 ? ", and %d more fills that differ from the books".formatted(untold - 1) : "";
      told = "the drop copy " + login + " shows " + lastUntold + more;
      context.environment().alarm(told);
      alarmAtNs = nowNs + ALARM_GAP_NS;
      untold = 0;
    }
  }

  /** Returns the last difference from the books, or empty after ten minutes with none. */
  String difference() {
    return told.isEmpty() || context.environment().nowNs() - alarmAtNs > SHOWN_NS ? "" : told;
  }

  private void tell(String difference) {
    untold++;
    lastUntold = difference;
  }

  private static String describe(Execution fill) {
    return "the fill %s of %d %s for the order %s"
        .formatted(
            fill.details().executionId(),
            fill.lastQuantity(),
            fill.facts().ticker(),
            fill.clientOrderId());
  }
}
