package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.ReportStream.Occasion;
import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.order.LiveOrder.Request;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import org.jspecify.annotations.Nullable;

/** The steps that an order can take, each with the report that tells its strategy. */
public class Transitions {
  private static final long FIRST_RETRY_NS = 500_000_000L;

  /** The pause before a refused cancel goes again doubles so often. */
  private static final int DOUBLINGS = 4;

  /** From then on a login's cancels go this far apart, and leave its rate to others. */
  private static final long STUBBORN_GAP_NS = 100_000_000L;

  private final GatewayState state;
  private final Book book;
  private final Effects effects;

  public Transitions(GatewayState state, Book book, Effects effects) {
    this.state = state;
    this.book = book;
    this.effects = effects;
  }

  /** Notes the venue's name for an order, and that it has consumed a request. */
  public void onHeard(LiveOrder order, Execution news, @Nullable Request named) {
    String venueId = news.details().venueOrderId();
    boolean taken =
        news.kind() == Execution.Kind.ACCEPTED
            || news.kind() == Execution.Kind.FILL
            || news.kind() == Execution.Kind.RESTATED;
    boolean current = named != null || news.clientOrderId().equals(order.acceptedId());
    order.venueId = taken && current && !venueId.isEmpty() ? venueId : order.venueId;
    if (named != null) {
      order.login.onConsumed(named.number());
      order.login.requests.pace.onAnswered(state.timeNs() - named.sentNs());
      if (named.id().equals(order.ids.get(0))) {
        order.onFirstAnswer(news);
      }
    }
  }

  public void acceptIfNew(LiveOrder order, Occasion at) {
    if (!order.requests.isEmpty() && order.requests.get(0).kind() == Order.Kind.NEW) {
      accept(order, order.requests.get(0), order.root.quantity, at);
    }
  }

  public void accept(LiveOrder order, Request request, long venueLeaves, Occasion at) {
    book.stopAwaiting(order, request);
    Order intent = request.intent();
    if (intent.kind != Order.Kind.NEW) {
      book.moveChain(order, request.id());
    }
    if (intent.kind == Order.Kind.REPLACE) {
      order.price = intent.price;
      // No cancel has ended an order that the venue replaces afterwards.
      order.crossCancelledNs = at.timeNs() > order.crossCancelledNs ? 0 : order.crossCancelledNs;
      order.crossCancelledTotal = order.crossCancelledNs == 0 ? 0 : order.crossCancelledTotal;
      // Its total may count a fill that the venue has taken back. One trim must mend that.
      long wanted = request.isOwn() ? 0 : intent.quantity;
      order.wantedLeaves = venueLeaves > intent.quantity ? wanted : LiveOrder.ANY;
    }
    onShownToLive(order, intent, venueLeaves);
    if (request.isOwn()) {
      restate(order, order.rests() ? venueLeaves : 0, 0, at);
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
      cancel(order, at);
    }
  }

  protected void onShownToLive(LiveOrder order, Order accepted, long venueLeaves) {
    book.stopWaitingFor(order);
    if (accepted.kind == Order.Kind.REPLACE && !order.rests()) {
      setLeaves(order, venueLeaves);
    }
  }

  /** Notes that an order has ended with no report that proves it. */
  public void presumeEnded(LiveOrder order) {
    order.presumedEnded = true;
  }

  /** Notes that an operator has settled one of an order's requests. */
  public void onSettledByHand(LiveOrder order, String id) {
    order.settledId = id;
    order.presumedEnded = !order.rests();
  }

  public void reject(LiveOrder order, Request request, Occasion at) {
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
      onCancelRefused(order);
    }
  }

  /** Only the venue's word ends an order, so the cancel goes again until that comes. */
  public void onCancelRefused(LiveOrder order) {
    if (order.refusals == 0) {
      effects.onAlarm("the venue refused to cancel " + order.ids.get(0) + ", which may still rest");
    }
    cancelLater(order);
  }

  protected void cancelLater(LiveOrder order) {
    order.doomed = true;
    long dueNs = state.timeNs() + (FIRST_RETRY_NS << order.refusals);
    if (order.refusals < DOUBLINGS) {
      order.refusals++;
    } else {
      long lastNs = book.agenda.lastNs(Agenda.Task.CANCEL_AGAIN, order.login);
      dueNs = Math.max(dueNs, lastNs + STUBBORN_GAP_NS);
    }
    book.agenda.put(Agenda.Task.CANCEL_AGAIN, order, dueNs);
  }

  private void outcome(Report.Type type, LiveOrder order, Request request, Occasion at) {
    Order intent = request.intent();
    StrategyTrack track = book.trackOf(order);
    track.answeredId = Math.max(track.answeredId, intent.id);
    state.reports().add(type, intent, request.epoch(), order.reportedLeaves(), at);
  }

  public void restate(LiveOrder order, long leaves, long price, Occasion at) {
    if (leaves == 0) {
      cancel(order, at);
      return;
    }
    setLeaves(order, leaves);
    order.price = price == 0 ? order.price : price;
    if (!order.ended) {
      report(Report.Type.RESTATED, order, 0, price, at);
    }
  }

  /** Ends an order that rests. */
  public void cancel(LiveOrder order, Occasion at) {
    boolean isNews = !order.ended;
    order.setLeaves(0);
    if (isNews) {
      report(Report.Type.CANCELLED, order, 0, 0, at);
    }
  }

  /** No limit covers an order that has ended for its strategy, so it may not rest again. */
  public void setLeaves(LiveOrder order, long leaves) {
    if (leaves > 0 && !order.rests()) {
      effects.onAlarm(order.ids.get(0) + " rests again after its end, and is being cancelled");
      book.revive(order);
      order.doomed = true;
      order.presumedEnded = false;
    }
    order.setLeaves(leaves);
  }

  public void report(Report.Type type, LiveOrder order, BookedFill fill, Occasion at) {
    report(type, order, fill.quantity(), fill.price(), at);
  }

  private void report(Report.Type type, LiveOrder order, long quantity, long price, Occasion at) {
    Report report =
        state
            .reports()
            .draft(type, order.root, book.accountOf(order).epoch, order.reportedLeaves());
    report.fillQuantity = quantity;
    report.fillPrice = price;
    state.reports().add(report, at);
  }
}
