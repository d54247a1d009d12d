package dev.twinlane.gateway.state.report;

import dev.twinlane.api.Reason;
import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.ReportStream.Occasion;
import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.fill.Differences;
import dev.twinlane.gateway.state.fill.Executions;
import dev.twinlane.gateway.state.fill.Executions.Waiting;
import dev.twinlane.gateway.state.fill.FillFinder;
import dev.twinlane.gateway.state.fill.FillFinder.Finding;
import dev.twinlane.gateway.state.fill.FillSearch;
import dev.twinlane.gateway.state.fill.KeptCopies;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.order.Transitions;
import dev.twinlane.gateway.state.report.Execution.Status;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Books each fill, bust and correction once, even if its order ended long ago. Each is booked,
 * shown to be a repeat, or stops its login. Where only the disks can tell which, it waits for them,
 * and so does each later report that shares an execution ID with it.
 */
public final class Trades {
  /** A fill whose ID names its strategy waits this long for the disks to name its order too. */
  private static final long ORDER_SEARCH_NS = 3_000_000_000L;

  private final GatewayState state;
  private final Book book;
  private final Executions executions;
  private final Transitions transitions;
  private final Totals totals;
  private final Endings endings;
  private final CopiedFills copiedFills;
  private final Effects effects;
  private final Consumer<LiveOrder> settled;

  /** The execution IDs in the reports that wait. */
  private final Set<String> heldIds = new HashSet<>();

  /** How many of those reports that covers. */
  private int heldCount;

  Trades(
      GatewayState state,
      Book book,
      Transitions transitions,
      Totals totals,
      Endings endings,
      Effects effects,
      Consumer<LiveOrder> settled) {
    this.state = state;
    this.book = book;
    this.transitions = transitions;
    this.totals = totals;
    this.endings = endings;
    this.effects = effects;
    this.settled = settled;
    executions = book.executions;
    copiedFills = new CopiedFills(state, book);
  }

  void read(Login login, Execution news) {
    LiveOrder order = book.find(login, news);
    if (news.kind() != Execution.Kind.FILL) {
      doubtThatItCountsAnew(login, order);
    } else if (!isOfAJudgedCopy(login)) {
      copiedFills.onTold(login, order, news);
    }
    if (order != null) {
      LiveOrder.Request named = order.awaited(news.clientOrderId());
      transitions.onHeard(order, news, named);
      if (login == order.login
          && (news.kind() == Execution.Kind.FILL || mayBeCopied(order, news))) {
        catchUpWithCopies(order, news);
      }
      transitions.acceptIfNew(order, news.occasion().implied());
      if (named != null
          && named.kind() == Order.Kind.REPLACE
          && news.facts().status() != Status.PENDING) {
        order.shownId = named.id();
      }
    }
    decideOrWait(login, order, news);
  }

  /** Takes of a bust from a drop copy only what it says of its fill, and perhaps of the totals. */
  void readCopiedBust(Login login, Execution news) {
    LiveOrder order = book.find(login, news);
    doubtThatItCountsAnew(login, order);
    decideOrWait(login, order, news);
  }

  private void doubtThatItCountsAnew(Login login, @Nullable LiveOrder busted) {
    if ((busted == null || busted.recounted) && !login.countsAnew) {
      state.loginsAt(login.venue()).forEach(Login::doubtThatItCountsAnew);
    }
  }

  private boolean mayBeCopied(LiveOrder order, Execution bust) {
    return totals.mayGetCopiedBusts(order) && !bust.resent() && !bust.facts().clues().untotalled();
  }

  private void decideOrWait(Login login, @Nullable LiveOrder order, Execution news) {
    BookedFill.Key heard = new BookedFill.Key(login.name(), news.symbol(), news.side(), "");
    Waiting trade = decide(new Waiting(heard, news, state.timeNs(), false));
    if (trade == null) {
      executions.tidySearches();
      return;
    }
    // The order trades on meanwhile, by the totals that the bust gives.
    if (order != null
        && news.kind() != Execution.Kind.FILL
        && !trade.orderUpdated()
        && !news.facts().clues().untotalled()
        && !Reading.mayBeACopy(login, order, news)) {
      trade = trade.withOrderUpdated();
      totals.recount(order, news.filledQuantity());
      takeLeaves(order, news);
    }
    executions.waiting.add(trade);
    if (executions.waiting.size() > Executions.KEPT) {
      login.disconnect("too many of its reports wait for a search of the old fills");
    }
  }

  /**
   * Once an order's own login reaches the trade that another has told, that trade's totals hold
   * again, even if a stray timestamp has made an earlier report pass for a later one.
   */
  private void catchUpWithCopies(LiveOrder order, Execution fill) {
    if (order.copiedId.isEmpty() || !order.copiedId.equals(fill.details().executionId())) {
      return;
    }
    order.copiedId = "";
    order.copiedUpToNs = 0;
    order.bustedInDoubt = totals.mayGetCopiedBusts(order) ? 0 : order.bustedInDoubt;
    if (fill.filledQuantity() != order.filledQuantity) {
      order.owedQuantity = 0;
      totals.recount(order, fill.filledQuantity());
    }
    if (order.rests() || (fill.takesAFillBack() && totals.mayGetCopiedBusts(order))) {
      takeLeaves(order, fill);
    }
    settled.accept(order);
  }

  /** Returns an ID that a report shares with one that waits, if it does. */
  private Optional<String> behindAnother(Execution news) {
    for (; heldCount < executions.waiting.size(); heldCount++) {
      ids(executions.waiting.get(heldCount).news()).forEach(heldIds::add);
    }
    return heldIds.isEmpty() ? Optional.empty() : ids(news).filter(heldIds::contains).findFirst();
  }

  private static Stream<String> ids(Execution news) {
    return Stream.of(news.details().executionId(), news.details().refersTo())
        .filter(id -> !id.isEmpty());
  }

  void onSearched(List<FillSearch.Result> results) {
    results.forEach(executions::onSearched);
    tryAgain(
        results.stream()
            .map(result -> result.search().sought().id())
            .collect(Collectors.toCollection(HashSet::new)));
  }

  /** Gives up the searches that take too long, and begins those that a lower version has left. */
  void onTime() {
    if (!executions.waiting.isEmpty()
        && (executions.waiting.get(0).isOverdue(state.timeNs())
            || !executions.hasSearches()
            || executions.waiting.stream().anyMatch(this::goesWithoutItsOrder))) {
      tryAgain(
          executions.waiting.stream()
              .map(trade -> trade.fill().id())
              .collect(Collectors.toCollection(HashSet::new)));
    }
  }

  /** Goes through the reports that wait for some IDs, or for another report that then ceases to. */
  private void tryAgain(Set<String> changed) {
    heldIds.clear();
    heldCount = 0;
    for (Waiting trade : executions.take(any -> true)) {
      Waiting undecided = changed.contains(trade.fill().id()) ? decide(trade) : trade;
      if (undecided != null && !trade.isOverdue(state.timeNs())) {
        executions.waiting.add(undecided);
        continue;
      } else if (undecided != null) {
        leaveUnbooked(state.login(trade.fill().login()), trade.news());
      }
      ids(trade.news()).forEach(changed::add);
    }
    executions.tidySearches();
  }

  long waitingSinceNs() {
    long sinceNs =
        executions.waiting.isEmpty() ? Long.MAX_VALUE : executions.waiting.get(0).news().timeNs();
    for (int venue = 0; venue < state.venues().size(); venue++) {
      sinceNs = Math.min(sinceNs, state.keptCopies(venue).lackingSinceNs());
    }
    return sinceNs;
  }

  /** Deals with a trade, or returns it with the execution ID that it must wait for. */
  private @Nullable Waiting decide(Waiting trade) {
    Execution news = trade.news();
    Optional<String> shared = behindAnother(news);
    if (shared.isPresent()) {
      return trade.awaiting(shared.get());
    }
    Login login = state.login(trade.fill().login());
    LiveOrder order = book.find(login, news);
    FillFinder finder = new FillFinder(state, book, login, order, news);
    if (news.kind() != Execution.Kind.FILL) {
      return decideBust(login, trade, finder);
    }
    return decideFill(login, order, trade, finder);
  }

  private @Nullable Waiting decideFill(
      Login login, @Nullable LiveOrder order, Waiting trade, FillFinder finder) {
    Execution news = trade.news();
    String id = news.details().executionId();
    if (order != null && !order.recounted && news.filledQuantity() > order.filledQuantity) {
      fill(login, order, news);
    } else if (finder.isRecentRepeat()) {
      onRepeat(order, news);
    } else if (order != null && !order.recalled && (!order.recounted || id.isEmpty())) {
      decideByTotals(login, order, news, id.isEmpty() || finder.mayBeForgotten());
    } else if (id.isEmpty()) {
      giveUp(login, news);
    } else {
      Finding earlier = finder.mayBeForgotten() ? finder.olderRepeat() : new Finding(null, true);
      if (!earlier.isSure()) {
        return trade.awaiting(id);
      } else if (earlier.fill() == null && order != null) {
        fill(login, order, news);
      } else if (earlier.fill() == null) {
        return fillForgottenOrder(login, trade);
      }
    }
    return null;
  }

  /** Decides on a fill whose ID is not in memory, and whose total is no news. */
  private void decideByTotals(
      Login login, LiveOrder order, Execution news, boolean idProvesNothing) {
    if (Totals.isOwed(order, news)) {
      fill(login, order, news);
    } else if (login != order.login) {
      // It may follow a bust that only the order's own login tells, which will then tell it too.
      return;
    } else if (idProvesNothing || news.resent()) {
      onRepeat(order, news);
    } else if (order.leavesQuantity - news.lastQuantity() == news.leavesQuantity()) {
      fill(login, order, news);
    } else if (totals.mayGetCopiedBusts(order)) {
      state
          .keptCopies(login.venue())
          .keep(new KeptCopies.Copy(login.name(), news, state.timeNs()), true);
    } else {
      stopForLackOfRoom(login, order, news);
    }
  }

  private static void stopForLackOfRoom(Login login, LiveOrder order, Execution fill) {
    login.stop(
        "the fill %s of %s has a new ID, but the order's totals leave no room for it, so it is not booked"
            .formatted(fill.details().executionId(), order.ids.get(0)));
  }

  /**
   * Books a fill for which its order had no room, once a copied bust has made some. Returns whether
   * its wait is over.
   */
  boolean settlesDoubted(
      Login login, @Nullable LiveOrder order, Execution news, boolean isOverdue) {
    if (order == null || order.recalled) {
      decideOrWait(login, order, news);
    } else if (!order.recounted) {
      if (isOverdue) {
        stopForLackOfRoom(login, order, news);
      }
      return isOverdue;
    } else if (!new FillFinder(state, book, login, order, news).isRecentRepeat()) {
      fill(login, order, news, news.timeNs() < order.toldNs);
    }
    return true;
  }

  /** Of a repeat, only its word that the order is done counts. */
  private void onRepeat(@Nullable LiveOrder order, Execution news) {
    if (order != null
        && !order.ended
        && news.filledQuantity() == order.filledQuantity
        && news.resting() == 0) {
      transitions.cancel(order, news.occasion());
      settled.accept(order);
    }
  }

  private void fill(Login login, LiveOrder order, Execution news) {
    fill(login, order, news, false);
  }

  /** {@code isCounted} says that its order has gone on from later totals. */
  private void fill(Login login, LiveOrder order, Execution news, boolean isCounted) {
    BookedFill booked = BookedFill.of(order.login.name(), order.root, news);
    executions.put(booked, false, true);
    if (isOfAJudgedCopy(login)) {
      copiedFills.onBooked(login, news, booked);
    }
    order.login.filledNs = state.timeNs();
    Occasion at = news.occasion().because(order.ended ? Reason.AFTER_END : Reason.NONE);
    long rest =
        order.leavesQuantity
            - Math.max(news.lastQuantity(), news.filledQuantity() - order.filledQuantity);
    boolean isLatest = !isCounted && totals.onFill(login, order, news);
    Status status = news.facts().status();
    boolean cancelsTheRest =
        isLatest
            && rest > 0
            && news.resting() == 0
            && (status == Status.ENDED || status == Status.RESTING);
    if (isLatest) {
      order.copiedUpToNs = login == order.login ? 0 : news.timeNs();
      order.copiedId = login == order.login ? order.copiedId : booked.id();
      order.onFill(news.lastQuantity());
      transitions.setLeaves(order, cancelsTheRest ? rest : news.resting());
    }
    transitions.report(Report.Type.FILL, order, booked, at);
    if (cancelsTheRest) {
      transitions.cancel(order, at.implied().because(news.reason()));
    }
    if (order.rescaled) {
      login.stop(
          "the fill %s of %s is in the shares after a split, and is booked as if it were in those before"
              .formatted(booked.id(), order.ids.get(0)));
    }
    settled.accept(order);
  }

  private @Nullable Waiting fillForgottenOrder(Login login, Waiting trade) {
    Execution news = trade.news();
    String clientId = book.hasUsed(news.clientOrderId()) ? news.clientOrderId() : news.originalId();
    if (book.hasUsed(clientId)) {
      String id = BookedFill.idOfOrder(clientId);
      for (BookedFill named : executions.search(new FillSearch.Sought(id, -1, 0)).found()) {
        if (state.login(named.login()).venue() == login.venue()) {
          LiveOrder order = recall(state.login(named.login()), named.order(), news);
          if (Reading.admits(login, order, news)) {
            fill(login, order, news);
          } else {
            settled.accept(order);
          }
          return null;
        }
      }
      if (!goesWithoutItsOrder(trade)) {
        return trade.awaitingOrder(id, state.timeNs());
      }
    }
    fillGuessedOrder(login, news);
    return null;
  }

  private boolean goesWithoutItsOrder(Waiting trade) {
    return BookedFill.namesAnOrder(trade.fill().id())
        && state.timeNs() - trade.sinceNs() > ORDER_SEARCH_NS
        && book.sentId(trade.news()).isPresent();
  }

  /** The position comes out right, though the ID may be a change's, and the tag is lost. */
  private void fillGuessedOrder(Login login, Execution news) {
    OrderIds.Parts id = book.sentId(news).orElse(null);
    if (id == null || news.symbol() < 0 || news.facts().bearers().size() > 1) {
      login.stop(
          "the venue reports a trade of "
              + news.clientOrderId()
              + ", which is no order known here");
      return;
    }
    Order root = new Order();
    root.symbol = news.symbol();
    root.side = news.side();
    root.strategy = id.strategy();
    root.id = id.id();
    root.rootId = id.id();
    root.quantity = Math.max(news.lastQuantity(), news.filledQuantity());
    root.price = news.lastPrice();
    root.causeTimeNs = news.timeNs();
    fill(login, recall(login, root, news), news);
  }

  /** Returns an order, which it brings back as one that has ended if it is forgotten. */
  private LiveOrder recall(Login login, Order root, Execution news) {
    return book.recall(
        root,
        login,
        order -> {
          order.recalled = true;
          order.venueId = news.details().venueOrderId();
          if (!news.clientOrderId().isEmpty() && book.find(news.clientOrderId()) == null) {
            book.moveChain(order, news.clientOrderId());
          }
        });
  }

  /** Follows a fill through its corrections, since a bust may name it by any of its IDs. */
  private @Nullable Waiting decideBust(Login login, Waiting trade, FillFinder finder) {
    Execution news = trade.news();
    List<BookedFill> chain = new ArrayList<>();
    BookedFill fill = null;
    String id = news.details().refersTo();
    do {
      Finding finding = finder.named(id, fill);
      fill = finding.fill();
      if (!finding.isSure()) {
        return trade.awaiting(id);
      } else if (fill == null || chain.contains(fill)) {
        leaveUnbooked(login, news);
        return null;
      }
      chain.add(fill);
      id = fill.successor();
    } while (!id.isEmpty());

    boolean corrects = news.kind() == Execution.Kind.CORRECTED && news.lastQuantity() > 0;
    String ownId = news.details().executionId();
    boolean repeat =
        corrects
            ? chain.stream().anyMatch(one -> one.id().equals(ownId) && one.isSame(news))
            : !fill.stands();
    boolean fits =
        corrects
            ? fill.stands()
            : news.lastQuantity() == 0
                || chain.stream().anyMatch(one -> one.quantity() == news.lastQuantity());
    if (!repeat && !fits && (news.facts().clues().secondhand() || isOfAJudgedCopy(login))) {
      leaveUnbooked(login, news);
    } else if (!repeat && !fits) {
      login.stop(
          "the venue took back or corrected the fill \"%s\" of %s with a quantity of %s, but %s of it stands here, so the books are as they were"
              .formatted(
                  news.details().refersTo(),
                  news.clientOrderId(),
                  news.lastQuantity(),
                  fill.stands() ? fill.quantity() : 0));
    } else if (!repeat) {
      LiveOrder named = book.find(login, news);
      LiveOrder order =
          named != null && !named.recalled
              ? named
              : recall(state.login(fill.login()), fill.order(), news);
      bust(order, fill, news, corrects);
      if (isOfAJudgedCopy(login)) {
        updateTotalsByACopy(order, fill, news);
      } else if (!trade.orderUpdated()) {
        updateTotals(order, fill, news, trade.hasWaited());
      }
      settled.accept(order);
    } else if (!isOfAJudgedCopy(login)) {
      onRepeatedBust(book.find(login, news), news);
    }
    return null;
  }

  private boolean isOfAJudgedCopy(Login login) {
    return state.judgesCopies() && state.keptCopies(login.venue()).areToldBy(login);
  }

  private void updateTotalsByACopy(LiveOrder order, BookedFill busted, Execution news) {
    boolean isUnprovenEnd =
        order.rests() && news.resting() == 0 && !new Proofs(news, order, null, true).proveTheEnd();
    // No question is asked of an order that has ended, and a needless cancel does no harm.
    boolean mayRestAgain =
        !order.rests() && news.resting() > 0 && Totals.follows(order, busted, news);
    if ((totals.onCopiedBust(order, busted, news) && !isUnprovenEnd) || mayRestAgain) {
      takeLeaves(order, news);
    } else {
      endings.ask(order);
    }
  }

  /** A venue may tell of a bust in a trade report first, and only then of what rests. */
  private void onRepeatedBust(@Nullable LiveOrder order, Execution news) {
    if (order != null && order.bustedInDoubt > 0 && news.filledQuantity() == order.filledQuantity) {
      takeLeaves(order, news);
      settled.accept(order);
    }
  }

  /** A correction is the bust of a fill, and then another fill. */
  private void bust(LiveOrder order, BookedFill fill, Execution news, boolean corrects) {
    Occasion at = news.occasion().because(corrects ? Reason.CORRECTION : Reason.NONE);
    executions.put(fill.replacedBy(corrects ? news.details().executionId() : ""), true, true);
    transitions.report(Report.Type.BUSTED, order, fill, at);
    if (corrects) {
      BookedFill correction = BookedFill.of(fill.login(), order.root, news);
      executions.put(correction, true, true);
      transitions.report(Report.Type.FILL, order, correction, at);
    }
  }

  /** While a bust has waited, later reports of a resting order may have said more. */
  private void updateTotals(LiveOrder order, BookedFill busted, Execution news, boolean hasWaited) {
    if (order.isAheadOf(news)) {
      long more = news.correctedQuantity() - busted.quantity();
      order.owedQuantity -= Math.max(0, Math.min(more, order.owedQuantity));
    }
    long newQuantity = news.correctedQuantity();
    if ((hasWaited && order.rests()) || order.isAheadOf(news)) {
      totals.recount(order, order.filledQuantity);
      endings.ask(order);
      return;
    } else if (news.facts().clues().untotalled()) {
      totals.onUntotalledBust(order, busted.quantity(), newQuantity);
      endings.ask(order);
    } else if (hasWaited || order.recalled) {
      totals.recount(order, news.filledQuantity());
    } else {
      totals.onBust(order, news.filledQuantity(), busted.quantity(), newQuantity);
    }
    takeLeaves(order, news);
  }

  private void takeLeaves(LiveOrder order, Execution news) {
    if (news.leavesQuantity() != Execution.UNSTATED && news.resting() != order.leavesQuantity) {
      transitions.restate(order, news.resting(), 0, news.occasion().implied());
    }
  }

  /** A copy or a trade report may only repeat a bust under another ID, so it stops no login. */
  private void leaveUnbooked(Login login, Execution news) {
    if (isOfAJudgedCopy(login)) {
      state
          .keptCopies(login.venue())
          .differences
          .add(login.name(), news, Differences.Kind.LACKING, state.timeNs());
    } else if (news.facts().clues().secondhand()) {
      effects.onAlarm(
          "a trade report on %s takes back the fill \"%s\" of %s, which fits none here; check the positions"
              .formatted(login.name(), news.details().refersTo(), news.clientOrderId()));
    } else {
      giveUp(login, news);
    }
  }

  public static void giveUp(Login login, Execution news) {
    login.stop(
        news.kind() == Execution.Kind.FILL
            ? "the fill %s of %s is too old to tell whether the books have it"
                .formatted(news.details().executionId(), news.clientOrderId())
            : "the venue took back or corrected the fill \"%s\" of %s, which is unknown here, so the books are as they were"
                .formatted(news.details().refersTo(), news.clientOrderId()));
  }
}
