package dev.twinlane.gateway.former;

import dev.twinlane.api.Reason;
import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.ReportStream.Occasion;
import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.fill.Executions;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.order.LiveOrder.Request;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.gateway.state.order.Transitions;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.gateway.state.report.Reading;
import dev.twinlane.gateway.state.report.Trades;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How reports are read at cluster version 3, in place of {@link Reading} and {@link Trades}. A
 * member of the former release may apply the same log, so this must not change, faults included.
 */
public final class FormerReading {
  private final GatewayState state;
  private final Book book;
  private final Executions executions;
  private final Transitions transitions;
  private final Effects effects;

  public FormerReading(GatewayState state, Book book, Transitions transitions, Effects effects) {
    this.state = state;
    this.book = book;
    this.transitions = transitions;
    this.effects = effects;
    executions = book.executions;
  }

  /** {@code known} and {@code named} are the order and the request that the news bears, if any. */
  public @Nullable LiveOrder read(
      Login login, Execution news, @Nullable LiveOrder known, @Nullable Request named) {
    if (news.kind() == Execution.Kind.INCONCLUSIVE || defers(login, known, news, state.timeNs())) {
      return null;
    }
    LiveOrder order = known == null && news.isTrade() ? recall(login, news) : known;
    if (order != null) {
      Request request = known == null ? order.awaited(news.clientOrderId()) : named;
      transitions.onHeard(order, news, request);
      apply(order, news, request);
    }
    return order;
  }

  /** Books the busts that have waited for a fill, unless it may have been amended since. */
  public void onFound(Login login, BookedFill fill, Consumer<LiveOrder> settled) {
    BookedFill.Key key = fill.key();
    List<Executions.Waiting> busts =
        executions.take(bust -> bust.fill().equals(key) && !executions.mayHaveAmended(fill));
    if (!busts.isEmpty() && find(key) == null) {
      put(fill, false);
    }
    for (Executions.Waiting bust : busts) {
      LiveOrder order = book.find(bust.news());
      order = order == null ? recall(login, bust.news()) : order;
      if (order != null) {
        bust(order, bust.news(), bust.orderUpdated());
        settled.accept(order);
      }
    }
  }

  private void apply(LiveOrder order, Execution news, @Nullable Request named) {
    Occasion at = news.occasion();
    // An answer to a question may overtake a fill, which will then say more.
    boolean allFillsSeen = news.filledQuantity() == order.filledQuantity;
    switch (news.kind()) {
      case ACCEPTED -> {
        if (named != null && named.kind() != Order.Kind.CANCEL) {
          if (named.kind() == Order.Kind.REPLACE) {
            transitions.acceptIfNew(order, at);
          }
          transitions.accept(order, named, news.leavesQuantity(), at);
        }
      }
      case REJECTED, CHANGE_REJECTED, MESSAGE_REJECTED -> {
        if (named != null) {
          transitions.reject(order, named, at);
        } else if (news.kind() == Execution.Kind.REJECTED
            && news.originalId().isEmpty()
            && order.ids.contains(news.clientOrderId())) {
          transitions.cancel(order, at);
        }
      }
      case NOTHING_TO_CHANGE -> {
        if (named != null) {
          onNothingToChange(order, named, at);
        }
      }
      case FILL -> {
        transitions.acceptIfNew(order, at.implied());
        fill(order, news);
      }
      case BUSTED, CORRECTED -> bust(order, news, false);
      case RESTATED -> {
        transitions.acceptIfNew(order, at.implied());
        restate(order, news);
      }
      case PENDING -> order.pendingNew |= named != null && named.kind() == Order.Kind.NEW;
      case CANCELLED -> {
        checkFills(order, news.filledQuantity());
        end(order, named, at);
      }
      case FOUND_RESTING -> {
        if (allFillsSeen) {
          transitions.acceptIfNew(order, at);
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

  private void onNothingToChange(LiveOrder order, Request request, Occasion at) {
    if (!request.isOwn()
        || request.kind() != Order.Kind.CANCEL
        || !order.rests()
        || order.chainBroken) {
      transitions.reject(order, request, at);
      return;
    }
    order.leaveAlone();
    book.stopAwaiting(order, request);
    book.onVanished(order, state.timeNs());
  }

  private void end(LiveOrder order, @Nullable Request named, Occasion at) {
    transitions.acceptIfNew(order, at.implied());
    if (named != null && named.kind() == Order.Kind.CANCEL) {
      transitions.accept(order, named, 0, at);
    } else {
      transitions.cancel(order, at);
    }
  }

  private @Nullable LiveOrder recall(Login login, Execution news) {
    Order root = new Order();
    root.symbol = news.symbol();
    root.side = news.side();
    boolean fill = news.kind() == Execution.Kind.FILL;
    BookedFill known =
        find(login, root, fill ? news.details().executionId() : news.details().refersTo());
    OrderIds.Parts id = book.sentId(news).orElse(null);
    // A venue may use an execution ID again on a later day.
    if (known != null
        && (!fill || known.isSame(news))
        && (id == null || id.strategy() == known.order().strategy)) {
      root = OrderBytes.read(known.root());
    } else if (id == null || news.symbol() < 0) {
      login.stop(
          "the venue reports a trade of "
              + news.clientOrderId()
              + ", which is no order known here");
      return null;
    } else if (fill && mayHaveForgotten(news)) {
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
    return book.recall(
        root,
        login,
        order -> {
          order.filledQuantity = news.filledQuantity();
          if (!news.clientOrderId().isEmpty() && !order.ids.contains(news.clientOrderId())) {
            book.moveChain(order, news.clientOrderId());
          }
        });
  }

  private void fill(LiveOrder order, Execution news) {
    boolean repeat =
        order.recounted ? isRepeat(order, news) : news.filledQuantity() <= order.filledQuantity;
    if (repeat) {
      if (news.filledQuantity() == order.filledQuantity && news.leavesQuantity() == 0) {
        transitions.cancel(order, news.occasion());
      }
      return;
    }
    checkFills(order, news.filledQuantity() - news.lastQuantity());
    order.filledQuantity = news.filledQuantity();
    order.onFill(news.lastQuantity());
    Occasion at = news.occasion().because(order.ended ? Reason.AFTER_END : Reason.NONE);
    transitions.setLeaves(order, news.leavesQuantity());
    transitions.report(Report.Type.FILL, order, remember(order, news), at);
  }

  private boolean defers(Login login, @Nullable LiveOrder order, Execution news, long nowNs) {
    if (news.kind() != Execution.Kind.BUSTED && news.kind() != Execution.Kind.CORRECTED) {
      return false;
    }
    String named = news.details().refersTo();
    BookedFill.Key fill =
        order == null
            ? new BookedFill.Key(login.name(), news.symbol(), news.side(), named)
            : new BookedFill.Key(login.name(), order.root, named);
    boolean waits =
        awaitIfForgotten(
            new Executions.Waiting(fill, news, nowNs, order != null && !news.resent()));
    if (waits && order != null && !news.resent()) {
      updateTotals(order, news, 0);
    }
    return waits;
  }

  private void bust(LiveOrder order, Execution news, boolean orderUpdated) {
    boolean corrects = news.kind() == Execution.Kind.CORRECTED && news.lastQuantity() > 0;
    BookedFill fill = latest(order, news.details().refersTo());
    if (fill == null) {
      Trades.giveUp(order.login, news);
      return;
    } else if (!fill.stands() || (corrects && isRepeat(order, news))) {
      return;
    }
    Occasion at = news.occasion().because(corrects ? Reason.CORRECTION : Reason.NONE);
    put(fill.replacedBy(corrects ? news.details().executionId() : ""), true);
    transitions.report(Report.Type.BUSTED, order, fill, at);
    if (corrects) {
      BookedFill correction = unmarked(order, news);
      put(correction, true);
      transitions.report(Report.Type.FILL, order, correction, at);
    }
    if (!orderUpdated) {
      updateTotals(
          order,
          news,
          order.filledQuantity - fill.quantity() + (corrects ? news.lastQuantity() : 0));
    }
  }

  private void updateTotals(LiveOrder order, Execution news, long standingQuantity) {
    Occasion at = news.occasion();
    // Some venues go on counting a busted fill in the order's total.
    order.filledQuantity = Math.max(news.filledQuantity(), standingQuantity);
    order.recounted = true;
    if (news.leavesQuantity() != Execution.UNSTATED
        && news.leavesQuantity() != order.leavesQuantity) {
      transitions.restate(order, news.leavesQuantity(), 0, at.implied());
    }
  }

  private void restate(LiveOrder order, Execution news) {
    if (!news.resent() || !isRepeat(order, news)) {
      remember(order, news);
      transitions.restate(order, news.leavesQuantity(), news.lastPrice(), news.occasion());
    }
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

  private boolean isRepeat(LiveOrder order, Execution news) {
    BookedFill known = find(order.login, order.root, news.details().executionId());
    return known != null && known.isSame(news);
  }

  private BookedFill remember(LiveOrder order, Execution news) {
    BookedFill booked = unmarked(order, news);
    put(booked, false);
    return booked;
  }

  private static BookedFill unmarked(LiveOrder order, Execution news) {
    return new BookedFill(
        order.login.name(),
        news.details().executionId(),
        OrderBytes.of(order.root),
        news.timeNs(),
        news.lastQuantity(),
        news.lastPrice(),
        true,
        "",
        0,
        0);
  }

  private void put(BookedFill fill, boolean amended) {
    executions.remove(fill.key());
    executions.put(fill, amended, false);
  }

  private @Nullable BookedFill find(Login login, Order order, String id) {
    return find(new BookedFill.Key(login.name(), order, id));
  }

  private @Nullable BookedFill find(BookedFill.Key key) {
    return executions.withId(key.id()).filter(one -> one.key().equals(key)).findAny().orElse(null);
  }

  private @Nullable BookedFill latest(LiveOrder order, String id) {
    BookedFill fill = find(order.login, order.root, id);
    if (fill != null && !fill.order().sameTerms(order.root)) {
      return null;
    }
    return fill == null || fill.successor().isEmpty() ? fill : latest(order, fill.successor());
  }

  private boolean mayHaveForgotten(Execution news) {
    long upToNs = executions.anyForgottenUpToNs();
    return news.details().executionId().isEmpty()
        || (upToNs != 0 && (news.resent() || news.timeNs() <= upToNs));
  }

  private boolean awaitIfForgotten(Executions.Waiting bust) {
    return executions.hasForgottenPlainFills()
        && !bust.fill().id().isEmpty()
        && find(bust.fill()) == null
        && executions.waiting.size() < Executions.KEPT
        && executions.waiting.add(bust);
  }
}
