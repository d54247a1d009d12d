package dev.twinlane.gateway.state;

import dev.twinlane.gateway.state.ReportStream.Occasion;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns what the venue says into reports: one outcome for each intent, and each fill once. */
final class Answers {
  /** A request that has no answer for this long is asked after, and shown to the operator. */
  private static final long OVERDUE_NS = 2_000_000_000L;

  private final GatewayState state;
  private final Book book;
  private final Router router;
  private final Effects effects;

  Answers(GatewayState state, Book book, Router router, Effects effects) {
    this.state = state;
    this.book = book;
    this.router = router;
    this.effects = effects;
  }

  void apply(Login login, Execution news) {
    boolean ofMessage = news.kind() == Execution.Kind.MESSAGE_REJECTED;
    boolean byNumber = ofMessage && news.refusedNumber() > 0;
    LiveOrder order = byNumber ? login.unanswered.get(news.refusedNumber()) : find(news);
    if (ofMessage) {
      effects.onAlarm(
          "the venue refused message "
              + (byNumber ? String.valueOf(news.refusedNumber()) : news.clientOrderId())
              + " of "
              + login.name()
              + ": "
              + news.text());
    } else if (news.kind() == Execution.Kind.BUSTED) {
      login.stop(
          "the venue took back or corrected a fill of "
              + news.clientOrderId()
              + ", which the books still count");
    } else if (order == null && news.kind() == Execution.Kind.FILL) {
      login.stop(
          "the venue reports a fill of " + news.clientOrderId() + ", which is no order known here");
    } else if (news.kind() == Execution.Kind.INCONCLUSIVE) {
      return;
    } else if (order == null) {
      effects.onAlarm(
          login.name()
              + " got "
              + news.kind()
              + " for "
              + news.clientOrderId()
              + ", which is no order known here");
    }
    if (order != null) {
      order.venueId = news.venueOrderId().isEmpty() ? order.venueId : news.venueOrderId();
      boolean named = byNumber || order.awaits(news.clientOrderId());
      if (named) {
        order.login.onConsumed(Objects.requireNonNull(order.request).number());
      }
      apply(order, news, named);
      router.onSettled(order);
    }
  }

  private @Nullable LiveOrder find(Execution news) {
    LiveOrder order = book.find(news.clientOrderId());
    return order != null ? order : book.find(news.originalId());
  }

  /** {@code named} says whether the news bears the ID of the order's unanswered request. */
  private void apply(LiveOrder order, Execution news, boolean named) {
    Occasion at = new Occasion(news.timeNs(), news.text());
    // An answer to a question may overtake a fill, which will then say more.
    boolean allFillsSeen = news.filledQuantity() == order.filledQuantity;
    switch (news.kind()) {
      case ACCEPTED -> {
        if (named && !order.awaits(Order.Kind.CANCEL)) {
          accept(order, news.leavesQuantity(), at);
        }
      }
      case REJECTED, CHANGE_REJECTED, MESSAGE_REJECTED -> {
        if (named) {
          reject(order, at);
        } else if (news.kind() == Execution.Kind.REJECTED && news.originalId().isEmpty()) {
          cancel(order, at);
        }
      }
      case NOTHING_TO_CHANGE -> {
        if (named) {
          onNothingToChange(order, at);
        }
      }
      case FILL -> fill(order, news, at);
      case CANCELLED -> {
        checkFills(order, news.filledQuantity());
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
              "the books pass over news of " + news.clientOrderId() + ": " + news.text());
      case PENDING, INCONCLUSIVE, BUSTED -> {}
    }
  }

  /**
   * Such a refusal may overtake the order's last report, so a strategy's own change ends nothing.
   * The gateway's cancel is the last that is ever asked of the order.
   */
  private void onNothingToChange(LiveOrder order, Occasion at) {
    if (!Objects.requireNonNull(order.request).isOwn() || !order.rests()) {
      reject(order, at);
      return;
    }
    effects.onAlarm(
        "the venue no longer has "
            + order.ids.get(0)
            + ", and never reported its end. It counts as cancelled; check its fills");
    accept(order, 0, at);
  }

  /**
   * A repeat shows no more filled than is known, and only its word that the order is done counts.
   */
  private void fill(LiveOrder order, Execution news, Occasion at) {
    acceptIfNew(order, at);
    if (news.filledQuantity() <= order.filledQuantity) {
      if (news.filledQuantity() == order.filledQuantity && news.leavesQuantity() == 0) {
        cancel(order, at);
      }
      return;
    }
    checkFills(order, news.filledQuantity() - news.lastQuantity());
    order.filledQuantity = news.filledQuantity();
    order.leavesQuantity = order.rests() ? news.leavesQuantity() : 0;
    Report report = new Report();
    report.type = Report.Type.FILL;
    report.order.copyFrom(order.root);
    report.epoch = book.accountOf(order).epoch;
    report.fillQuantity = news.lastQuantity();
    report.details = new Report.Details(news.executionId(), "");
    report.fillPrice = news.lastPrice();
    report.leavesQuantity = order.leavesQuantity;
    state.reports().add(report, news.timeNs());
  }

  private void checkFills(LiveOrder order, long filledQuantity) {
    if (filledQuantity > order.filledQuantity) {
      order.login.stop(
          "a fill is missing: the venue has filled "
              + filledQuantity
              + " of "
              + order.ids.get(0)
              + ", and has reported "
              + order.filledQuantity);
    }
  }

  private void end(LiveOrder order, boolean named, Occasion at) {
    acceptIfNew(order, at);
    if (named && order.awaits(Order.Kind.CANCEL)) {
      accept(order, 0, at);
    } else {
      cancel(order, at);
    }
  }

  private void acceptIfNew(LiveOrder order, Occasion at) {
    if (order.awaits(Order.Kind.NEW)) {
      accept(order, order.root.quantity, at);
    }
  }

  private void accept(LiveOrder order, long venueLeaves, Occasion at) {
    LiveOrder.Request request = book.stopAwaiting(order);
    if (request.isOwn()) {
      cancel(order, at);
      return;
    }
    Order intent = OrderBytes.read(request.intent());
    if (intent.kind != Order.Kind.NEW) {
      book.moveChain(order, request.id());
    }
    if (intent.kind == Order.Kind.CANCEL) {
      order.leavesQuantity = 0;
    } else if (intent.kind == Order.Kind.REPLACE && order.rests()) {
      order.leavesQuantity = venueLeaves > 0 ? venueLeaves : intent.quantity;
    }
    outcome(Report.Type.ACCEPTED, order, request, at);
    // Fills that were on their way can leave a replace nothing to rest.
    if (intent.kind == Order.Kind.REPLACE && venueLeaves == 0) {
      cancel(order, at);
    }
  }

  private void reject(LiveOrder order, Occasion at) {
    LiveOrder.Request request = book.stopAwaiting(order);
    if (request.kind() == Order.Kind.NEW) {
      order.leavesQuantity = 0;
    }
    if (!request.isOwn()) {
      outcome(Report.Type.REJECTED, order, request, at);
    } else if (order.rests()) {
      order.doomed = false;
      effects.onAlarm("the venue refused to cancel " + order.ids.get(0) + ", which may still rest");
    }
  }

  private void outcome(Report.Type type, LiveOrder order, LiveOrder.Request request, Occasion at) {
    Order intent = OrderBytes.read(request.intent());
    Account account = book.accountOf(order);
    account.answeredId = Math.max(account.answeredId, intent.id);
    state.reports().add(type, intent, request.epoch(), order.leavesQuantity, at);
  }

  private void cancel(LiveOrder order, Occasion at) {
    if (order.rests()) {
      order.leavesQuantity = 0;
      state.reports().add(Report.Type.CANCELLED, order.root, book.accountOf(order).epoch, 0, at);
    }
  }

  /** Asks once after each request that an open login has left unanswered. */
  void query(Login login) {
    if (!login.holding().isOpen() || state.timeNs() - login.openedNs() < OVERDUE_NS) {
      return;
    }
    for (LiveOrder order : overdue(login).toList()) {
      LiveOrder.Request request = Objects.requireNonNull(order.request);
      if (!request.queried()) {
        order.request = request.onceQueried();
        login.send(number -> new Outgoing.StatusRequest(number, request.id(), order.subject()));
      }
    }
  }

  /** Returns a login's orders whose request should have been answered by now, oldest first. */
  Stream<LiveOrder> overdue(Login login) {
    return login.unansweredBefore(state.timeNs() - OVERDUE_NS);
  }

  /** Reports an outcome on an operator's word, and sends nothing again. Returns a refusal. */
  String settle(String id, boolean accepted) {
    LiveOrder order = book.find(id);
    if (order == null || order.isFinished()) {
      return "the gateway has no unanswered request or resting order " + id;
    }
    Occasion at = state.now("an operator settled it");
    LiveOrder.Request request = order.request;
    if (request == null && !accepted) {
      cancel(order, at);
    } else if (request == null || !request.id().equals(id)) {
      return id + " is answered already";
    } else if (state.timeNs() - request.sentNs() <= OVERDUE_NS) {
      return id + " was sent a moment ago, and the venue may yet answer";
    } else if (accepted) {
      accept(order, request.isOwn() ? 0 : OrderBytes.read(request.intent()).quantity, at);
    } else {
      reject(order, at);
    }
    effects.onNote("an operator settled " + id + " as " + (accepted ? "accepted" : "not accepted"));
    router.onSettled(order);
    return "";
  }
}
