package dev.twinlane.gateway.state;

import dev.twinlane.gateway.state.LiveOrder.Request;
import dev.twinlane.gateway.state.ReportStream.Occasion;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns what the venue says into reports: one outcome for each intent, and its {@link Trades}. */
final class Answers {
  /** A request that has no answer for this long is asked after, and shown to the operator. */
  static final long OVERDUE_NS = 2_000_000_000L;

  /** How long the members may search their disks for a fill. */
  private static final long SEARCH_NS = 120_000_000_000L;

  private static final Set<Execution.Kind> TRADES =
      Set.of(Execution.Kind.FILL, Execution.Kind.BUSTED, Execution.Kind.CORRECTED);

  private final GatewayState state;
  private final Book book;
  private final Router router;
  private final Effects effects;
  private final Trades trades;

  Answers(GatewayState state, Book book, Router router, Effects effects) {
    this.state = state;
    this.book = book;
    this.router = router;
    this.effects = effects;
    trades = new Trades(state.reports(), book, effects);
  }

  void apply(Login login, Execution news) {
    boolean ofMessage = news.kind() == Execution.Kind.MESSAGE_REJECTED;
    boolean byNumber = ofMessage && news.refusedNumber() > 0;
    AwaitedRequest refused = byNumber ? login.unanswered.get(news.refusedNumber()) : null;
    LiveOrder order = refused != null ? refused.order() : byNumber ? null : book.find(news);
    if (ofMessage) {
      effects.onAlarm(
          "the venue refused message "
              + (byNumber ? String.valueOf(news.refusedNumber()) : news.clientOrderId())
              + " of "
              + login.name()
              + ": "
              + news.details().reason());
    } else if (trades.defers(login, order, news, state.timeNs())) {
      return;
    } else if (order == null && TRADES.contains(news.kind())) {
      order = trades.recall(login, news);
    } else if (news.kind() == Execution.Kind.INCONCLUSIVE) {
      return;
    } else if (order == null && !news.resent()) {
      effects.onAlarm(
          login.name()
              + " got "
              + news.kind()
              + " for "
              + news.clientOrderId()
              + ", which is no order known here");
    }
    if (order != null) {
      String venueId = news.details().venueOrderId();
      boolean taken = news.kind() == Execution.Kind.ACCEPTED || news.kind() == Execution.Kind.FILL;
      order.venueId = taken && !venueId.isEmpty() ? venueId : order.venueId;
      Request named = refused != null ? refused.request() : order.awaited(news.clientOrderId());
      if (named != null) {
        order.login.onConsumed(named.number());
      }
      apply(order, news, named);
      router.onSettled(order);
    }
  }

  /** Books the busts that have waited for a fill. */
  void onFound(Login login, BookedFill fill) {
    for (Executions.Waiting bust : book.executions.onFound(fill)) {
      LiveOrder order = book.find(bust.news());
      order = order == null ? trades.recall(login, bust.news()) : order;
      if (order != null) {
        trades.bust(order, bust.news(), bust.orderUpdated());
        router.onSettled(order);
      }
    }
  }

  /** {@code named} is the unanswered request whose ID the news bears. */
  private void apply(LiveOrder order, Execution news, @Nullable Request named) {
    Occasion at = news.occasion();
    // An answer to a question may overtake a fill, which will then say more.
    boolean allFillsSeen = news.filledQuantity() == order.filledQuantity;
    switch (news.kind()) {
      case ACCEPTED -> {
        if (named != null && named.kind() != Order.Kind.CANCEL) {
          if (named.kind() == Order.Kind.REPLACE) {
            acceptIfNew(order, at);
          }
          accept(order, named, news.leavesQuantity(), at);
        }
      }
      case REJECTED, CHANGE_REJECTED, MESSAGE_REJECTED -> {
        if (named != null) {
          reject(order, named, at);
        } else if (news.kind() == Execution.Kind.REJECTED
            && news.originalId().isEmpty()
            && order.ids.contains(news.clientOrderId())) {
          trades.cancel(order, at);
        }
      }
      case NOTHING_TO_CHANGE -> {
        if (named != null) {
          onNothingToChange(order, named, at);
        }
      }
      case FILL -> {
        acceptIfNew(order, at.implied());
        trades.fill(order, news);
      }
      case BUSTED, CORRECTED -> trades.bust(order, news, false);
      case RESTATED -> {
        acceptIfNew(order, at.implied());
        trades.restate(order, news);
      }
      case PENDING -> order.pendingNew |= named != null && named.kind() == Order.Kind.NEW;
      case CANCELLED -> {
        trades.checkFills(order, news.filledQuantity());
        end(order, named, at);
      }
      case FOUND_RESTING -> {
        if (allFillsSeen) {
          acceptIfNew(order, at);
        }
      }
      case FOUND_CANCELLED -> {
        if (allFillsSeen) {
          end(order, named, at);
        }
      }
      case OTHER ->
          effects.onAlarm(
              "the books pass over news of "
                  + news.clientOrderId()
                  + ": "
                  + news.details().reason());
      case INCONCLUSIVE -> {}
    }
  }

  /**
   * Such a refusal may overtake the order's last report, so a strategy's own change ends nothing.
   * The gateway's cancel is the last that is ever asked of the order, which ends unless that report
   * comes soon.
   */
  private void onNothingToChange(LiveOrder order, Request request, Occasion at) {
    if (!request.isOwn()
        || request.kind() != Order.Kind.CANCEL
        || !order.rests()
        || order.chainBroken) {
      reject(order, request, at);
      return;
    }
    order.leaveAlone();
    book.stopAwaiting(order, request);
    book.onVanished(order, state.timeNs());
  }

  private void endVanished(LiveOrder order) {
    String why = "the venue no longer has " + order.ids.get(0) + ", and never reported its end";
    if (!order.ended) {
      effects.onAlarm(why + ". It counts as cancelled; check its fills");
    }
    trades.cancel(order, state.now(why));
    router.onSettled(order);
  }

  private void end(LiveOrder order, @Nullable Request named, Occasion at) {
    acceptIfNew(order, at.implied());
    if (named != null && named.kind() == Order.Kind.CANCEL) {
      accept(order, named, 0, at);
    } else {
      trades.cancel(order, at);
    }
  }

  private void acceptIfNew(LiveOrder order, Occasion at) {
    if (!order.requests.isEmpty() && order.requests.get(0).kind() == Order.Kind.NEW) {
      accept(order, order.requests.get(0), order.root.quantity, at);
    }
  }

  private void accept(LiveOrder order, Request request, long venueLeaves, Occasion at) {
    book.stopAwaiting(order, request);
    Order intent = OrderBytes.read(request.intent());
    if (intent.kind != Order.Kind.NEW) {
      book.moveChain(order, request.id());
    }
    if (intent.kind == Order.Kind.REPLACE) {
      order.price = intent.price;
      // Its total may count a fill that the venue has taken back. One trim must mend that.
      long wanted = request.isOwn() ? 0 : intent.quantity;
      order.wantedLeaves = venueLeaves > intent.quantity ? wanted : LiveOrder.ANY;
    }
    if (request.isOwn()) {
      trades.restate(order, order.rests() ? venueLeaves : 0, 0, at);
      return;
    }
    if (intent.kind == Order.Kind.CANCEL) {
      order.setLeaves(0);
    } else if (intent.kind == Order.Kind.REPLACE && order.rests()) {
      order.leavesQuantity = venueLeaves > 0 ? venueLeaves : intent.quantity;
    }
    outcome(Report.Type.ACCEPTED, order, request, at);
    // Fills that were on their way can leave a replace nothing to rest.
    if (intent.kind == Order.Kind.REPLACE && venueLeaves == 0) {
      trades.cancel(order, at);
    }
  }

  private void reject(LiveOrder order, Request request, Occasion at) {
    boolean askAgain = request.isOwn() && order.chainBroken;
    book.stopAwaiting(order, request);
    if (askAgain) {
      return;
    }
    order.chainBroken = !order.requests.isEmpty();
    if (request.kind() == Order.Kind.NEW) {
      order.setLeaves(0);
    }
    if (!request.isOwn()) {
      outcome(Report.Type.REJECTED, order, request, at);
    } else if (request.kind() == Order.Kind.REPLACE) {
      order.wantedLeaves = 0;
    } else if (order.rests()) {
      order.leaveAlone();
      effects.onAlarm("the venue refused to cancel " + order.ids.get(0) + ", which may still rest");
    }
  }

  private void outcome(Report.Type type, LiveOrder order, Request request, Occasion at) {
    Order intent = OrderBytes.read(request.intent());
    StrategyTrack track = book.trackOf(order);
    track.answeredId = Math.max(track.answeredId, intent.id);
    state.reports().add(type, intent, request.epoch(), order.reportedLeaves(), at);
  }

  /**
   * Asks once after each request that an open login has left unanswered. A new order that the venue
   * keeps pending, as brokers do before the open, counts as accepted, so that it can be cancelled.
   */
  void query(Login login) {
    if (!login.holding().isOpen() || state.timeNs() - login.openedNs() < OVERDUE_NS) {
      return;
    }
    book.executions
        .take(
            bust ->
                bust.fill().login().equals(login.name())
                    && state.timeNs() - bust.sinceNs() > SEARCH_NS)
        .forEach(bust -> trades.giveUp(login, bust.news()));
    book.takeVanished(login, state.timeNs() - OVERDUE_NS).forEach(this::endVanished);
    for (AwaitedRequest one : overdue(login).toList()) {
      LiveOrder order = one.order();
      if (order.pendingNew && one.request().kind() == Order.Kind.NEW) {
        acceptIfNew(order, state.now("the venue keeps it pending"));
        router.onSettled(order);
      } else {
        login.query(one);
      }
    }
  }

  /** Returns a login's requests that should have been answered by now, oldest first. */
  Stream<AwaitedRequest> overdue(Login login) {
    return login.unansweredBefore(state.timeNs() - OVERDUE_NS);
  }

  /** Reports an outcome on an operator's word, and sends nothing again. Returns a refusal. */
  String settle(String id, boolean accepted) {
    LiveOrder order = book.find(id);
    if (order == null || order.isFinished()) {
      return "the gateway has no unanswered request or resting order " + id;
    }
    Occasion at = state.now("an operator settled it");
    Request request = order.awaited(id);
    if (order.requests.isEmpty() && !accepted) {
      trades.cancel(order, at);
    } else if (request == null) {
      return id + " is answered already";
    } else if (state.timeNs() - request.sentNs() <= OVERDUE_NS) {
      return id + " was sent a moment ago, and the venue may yet answer";
    } else if (!request.equals(order.requests.get(0))) {
      return "settle "
          + order.requests.get(0).id()
          + " first, which was sent before it for the same order";
    } else if (accepted) {
      accept(order, request, OrderBytes.read(request.intent()).quantity, at);
    } else {
      reject(order, request, at);
    }
    effects.onNote("an operator settled " + id + " as " + (accepted ? "accepted" : "not accepted"));
    router.onSettled(order);
    return "";
  }
}
