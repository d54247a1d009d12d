package dev.twinlane.gateway.state;

import dev.twinlane.api.Reason;
import dev.twinlane.gateway.state.ReportStream.Occasion;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import org.jspecify.annotations.Nullable;

/** Reports each fill, bust, correction and restatement once, even if its order ended long ago. */
final class Trades {
  private final ReportStream reports;
  private final Book book;
  private final Executions executions;
  private final Effects effects;

  Trades(ReportStream reports, Book book, Effects effects) {
    this.reports = reports;
    this.book = book;
    this.executions = book.executions;
    this.effects = effects;
  }

  /**
   * Brings back the forgotten order of a trade, as one that has ended. The fill that it names says
   * which it is, or else the message does. If neither can, it stops the login and returns null.
   */
  @Nullable LiveOrder recall(Login login, Execution news) {
    Order root = new Order();
    root.symbol = news.symbol();
    root.side = news.side();
    boolean fill = news.kind() == Execution.Kind.FILL;
    BookedFill known =
        executions.find(
            login, root, fill ? news.details().executionId() : news.details().refersTo());
    OrderIds.Parts id = book.sentId(news).orElse(null);
    // A venue may use an execution ID again on a later day.
    if (known != null
        && (!fill || known.isSame(news))
        && (id == null || id.strategy() == known.strategy())) {
      root = OrderBytes.read(known.root());
    } else if (id == null || news.symbol() < 0) {
      login.stop(
          "the venue reports a trade of "
              + news.clientOrderId()
              + ", which is no order known here");
      return null;
    } else if (fill && executions.mayHaveForgotten(news)) {
      login.stop(
          "the fill "
              + news.details().executionId()
              + " of "
              + id.text()
              + " is too old to tell whether the books have it");
      return null;
    } else {
      root.strategy = id.strategy();
      root.id = id.id();
      root.rootId = id.id();
      root.quantity = Math.max(news.lastQuantity(), news.filledQuantity());
      root.price = news.lastPrice();
      root.causeTimeNs = news.timeNs();
    }
    Account account = book.account(root.strategy);
    String rootId = account.clientOrderId(root);
    LiveOrder order = book.find(rootId);
    if (order == null) {
      order = new LiveOrder(root, rootId, account.name, login);
      order.setLeaves(0);
      order.recounted = true;
      order.filledQuantity = news.filledQuantity();
      book.add(order);
      if (!news.clientOrderId().isEmpty() && !news.clientOrderId().equals(rootId)) {
        book.moveChain(order, news.clientOrderId());
      }
    }
    return order;
  }

  /** Of a repeat, only its word that the order is done counts. */
  void fill(LiveOrder order, Execution news) {
    boolean repeat =
        order.recounted ? isRepeat(order, news) : news.filledQuantity() <= order.filledQuantity;
    if (repeat) {
      if (news.filledQuantity() == order.filledQuantity && news.leavesQuantity() == 0) {
        cancel(order, news.occasion());
      }
      return;
    }
    checkFills(order, news.filledQuantity() - news.lastQuantity());
    order.filledQuantity = news.filledQuantity();
    order.onFill(news.lastQuantity());
    Occasion at = news.occasion().because(order.ended ? Reason.AFTER_END : Reason.NONE);
    setLeaves(order, news.leavesQuantity());
    report(Report.Type.FILL, order, remember(order, news), at);
  }

  /**
   * Puts off a bust whose fill must first be found on a disk, and returns whether it has. Its order
   * trades on meanwhile, by the totals that the bust gives.
   */
  boolean defers(Login login, @Nullable LiveOrder order, Execution news, long nowNs) {
    if (news.kind() != Execution.Kind.BUSTED && news.kind() != Execution.Kind.CORRECTED) {
      return false;
    }
    String named = news.details().refersTo();
    BookedFill.Key fill =
        order == null
            ? new BookedFill.Key(login.name(), news.symbol(), news.side(), named)
            : new BookedFill.Key(login.name(), order.root, named);
    boolean waits =
        executions.awaitIfForgotten(
            new Executions.Waiting(fill, news, nowNs, order != null && !news.resent()));
    if (waits && order != null && !news.resent()) {
      updateTotals(order, news, 0);
    }
    return waits;
  }

  /** A correction is the bust of a fill, and then another fill. */
  void bust(LiveOrder order, Execution news, boolean orderUpdated) {
    boolean corrects = news.kind() == Execution.Kind.CORRECTED && news.lastQuantity() > 0;
    BookedFill fill = executions.latest(order, news.details().refersTo());
    if (fill == null) {
      giveUp(order.login, news);
      return;
    } else if (!fill.stands() || (corrects && isRepeat(order, news))) {
      return;
    }
    Occasion at = news.occasion().because(corrects ? Reason.CORRECTION : Reason.NONE);
    executions.putAmended(fill.replacedBy(corrects ? news.details().executionId() : ""));
    report(Report.Type.BUSTED, order, fill, at);
    if (corrects) {
      BookedFill correction = BookedFill.of(order, news);
      executions.putAmended(correction);
      report(Report.Type.FILL, order, correction, at);
    }
    if (!orderUpdated) {
      updateTotals(
          order,
          news,
          order.filledQuantity - fill.quantity() + (corrects ? news.lastQuantity() : 0));
    }
  }

  void giveUp(Login login, Execution bust) {
    login.stop(
        "the venue took back or corrected the fill \""
            + bust.details().refersTo()
            + "\" of "
            + bust.clientOrderId()
            + ", which is unknown here, so the books are as they were");
  }

  private void updateTotals(LiveOrder order, Execution news, long standingQuantity) {
    Occasion at = news.occasion();
    // Some venues go on counting a busted fill in the order's total.
    order.filledQuantity = Math.max(news.filledQuantity(), standingQuantity);
    order.recounted = true;
    if (news.leavesQuantity() != Execution.UNSTATED
        && news.leavesQuantity() != order.leavesQuantity) {
      restate(order, news.leavesQuantity(), 0, at.implied());
    }
  }

  void restate(LiveOrder order, Execution news) {
    if (!news.resent() || !isRepeat(order, news)) {
      remember(order, news);
      restate(order, news.leavesQuantity(), news.lastPrice(), news.occasion());
    }
  }

  void restate(LiveOrder order, long leaves, long price, Occasion at) {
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
  void cancel(LiveOrder order, Occasion at) {
    boolean isNews = !order.ended;
    order.setLeaves(0);
    if (isNews) {
      report(Report.Type.CANCELLED, order, 0, 0, at);
    }
  }

  void checkFills(LiveOrder order, long filledQuantity) {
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

  /** No limit covers an order that has ended for its strategy, so it may not rest again. */
  private void setLeaves(LiveOrder order, long leaves) {
    if (leaves > 0 && !order.rests()) {
      effects.onAlarm(order.ids.get(0) + " rests again after its end, and is being cancelled");
      book.revive(order);
      order.doomed = true;
    }
    order.setLeaves(leaves);
  }

  private boolean isRepeat(LiveOrder order, Execution news) {
    BookedFill known = executions.find(order.login, order.root, news.details().executionId());
    return known != null && known.isSame(news);
  }

  private BookedFill remember(LiveOrder order, Execution news) {
    BookedFill booked = BookedFill.of(order, news);
    executions.put(booked);
    return booked;
  }

  private void report(Report.Type type, LiveOrder order, BookedFill fill, Occasion at) {
    report(type, order, fill.quantity(), fill.price(), at);
  }

  private void report(Report.Type type, LiveOrder order, long quantity, long price, Occasion at) {
    Report report = new Report();
    report.type = type;
    report.order.copyFrom(order.root);
    report.epoch = book.accountOf(order).epoch;
    report.fillQuantity = quantity;
    report.fillPrice = price;
    report.leavesQuantity = order.reportedLeaves();
    reports.add(report, at);
  }
}
