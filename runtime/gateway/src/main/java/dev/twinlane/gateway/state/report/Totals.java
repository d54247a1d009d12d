package dev.twinlane.gateway.state.report;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.order.Agenda;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.order.Transitions;

/**
 * Compares what the venue says has filled of an order with the fills that it has reported. Reports
 * can overtake each other, so a fill counts as missing only after a wait.
 */
final class Totals {
  private static final long PATIENCE_NS = Answers.OVERDUE_NS;

  /** A venue may answer questions by a quicker way than its reports take. */
  private static final long PATIENCE_AFTER_A_QUESTION_NS = 10_000_000_000L;

  private final GatewayState state;
  private final Book book;
  private final Transitions transitions;

  Totals(GatewayState state, Book book, Transitions transitions) {
    this.state = state;
    this.book = book;
    this.transitions = transitions;
  }

  /** Takes the total of a report that also says what rests. */
  void onReported(LiveOrder order, long filledQuantity) {
    if (filledQuantity > order.filledQuantity && !order.recalled) {
      order.owedQuantity += filledQuantity - order.filledQuantity;
      order.filledQuantity = filledQuantity;
      await(order, PATIENCE_NS);
    }
  }

  /** Takes the total of an answer that leaves it to the fills to say what rests. */
  void onPromised(LiveOrder order, long filledQuantity) {
    if (filledQuantity > order.filledQuantity && !order.recalled) {
      order.promisedQuantity = filledQuantity;
      await(order, PATIENCE_AFTER_A_QUESTION_NS);
    }
  }

  private void await(LiveOrder order, long patienceNs) {
    book.revive(order);
    book.agenda.put(Agenda.Task.MISS_FILLS, order, state.timeNs() + patienceNs);
  }

  /** Counts a new fill. Returns false if a later report has overtaken it. */
  boolean onFill(Login login, LiveOrder order, Execution fill) {
    onTold(order, fill);
    // Totals can fall between two copies, so there only the times give the order.
    boolean overtaken =
        order.copiedUpToNs == 0
            ? isOwed(order, fill)
            : login == order.login
                ? (order.recounted && order.isAheadOf(fill)) || isOwed(order, fill)
                : (fill.timeNs() < order.copiedUpToNs && isOwed(order, fill))
                    || isStale(order, fill);
    if (overtaken) {
      order.owedQuantity -= Math.min(order.owedQuantity, fill.lastQuantity());
    } else {
      long before = fill.filledQuantity() - fill.lastQuantity();
      onReported(order, before);
      order.recounted |= before < order.filledQuantity;
      order.filledQuantity = fill.filledQuantity();
      order.promisedQuantity = fill.resting() == 0 ? 0 : order.promisedQuantity;
    }
    stopWaitingIfWhole(order);
    return !overtaken;
  }

  /** Returns whether both its time and what it leaves put a copy before the last one. */
  private boolean isStale(LiveOrder order, Execution copy) {
    return state.judgesCopies() && order.isAheadOf(copy) && copy.resting() > order.leavesQuantity;
  }

  /** Returns whether a bust of an order may come on a drop copy alone, and so out of its turn. */
  boolean mayGetCopiedBusts(LiveOrder order) {
    return order.login.standing.hasDropCopy && state.judgesCopies();
  }

  /** Notes the time of a report that says where its order stands. */
  void onTold(LiveOrder order, Execution news) {
    if (mayGetCopiedBusts(order)) {
      order.toldNs = Math.max(order.toldNs, news.timeNs());
    }
  }

  static boolean isOwed(LiveOrder order, Execution fill) {
    return fill.lastQuantity() <= order.owedQuantity
        && fill.filledQuantity() <= order.filledQuantity;
  }

  /** Hears the total of a report that has come in its turn. */
  void onNextTotal(LiveOrder order, Execution news) {
    if (news.isTrade() || news.showsItResting() || news.kind() == Execution.Kind.CANCELLED) {
      onTold(order, news);
    }
    // A venue may tell fills only on other logins, so the order's own never reaches the last one.
    if (news.filledQuantity() > order.filledQuantity
        && news.timeNs() >= order.copiedUpToNs
        && !news.looksBack()
        && state.judgesCopies()) {
      order.copiedUpToNs = 0;
    }
    if (order.bustedInDoubt > 0 && !news.facts().clues().untotalled()) {
      settleBustInDoubt(order, news);
    }
  }

  /** The first total after a bust that gave none shows whether the venue counts the busted fill. */
  private void settleBustInDoubt(LiveOrder order, Execution news) {
    boolean adds = news.kind() == Execution.Kind.FILL || news.kind() == Execution.Kind.CORRECTED;
    long before = news.filledQuantity() - (adds ? news.lastQuantity() : 0);
    if (mayGetCopiedBusts(order)) {
      settleCopiedBusts(order, news, before);
    } else if (before >= order.filledQuantity + order.bustedInDoubt) {
      order.filledQuantity += order.bustedInDoubt;
      order.bustedInDoubt = 0;
    } else if (before == order.filledQuantity && !news.takesAFillBack()) {
      order.bustedInDoubt = 0;
    }
  }

  /** An order's own login may be before, among or behind the busts that copies have told. */
  private static void settleCopiedBusts(LiveOrder order, Execution news, long before) {
    boolean isOlder = order.isAheadOf(news);
    if (news.takesAFillBack() || (isOlder && news.isTrade())) {
      return;
    }
    long counted = Math.max(0, Math.min(before - order.filledQuantity, order.bustedInDoubt));
    order.filledQuantity += counted;
    order.bustedInDoubt = isOlder || !news.showsItResting() ? order.bustedInDoubt - counted : 0;
  }

  /** Returns whether a bust's figures are what taking a fill back makes of its order's. */
  static boolean follows(LiveOrder order, BookedFill busted, Execution bust) {
    long withBusted = order.filledQuantity + bust.correctedQuantity();
    long stated = bust.filledQuantity();
    long restored = order.leavesQuantity + busted.quantity() - bust.correctedQuantity();
    return !order.lacksFills()
        && (bust.resting() <= 0
            || bust.resting() == order.leavesQuantity
            || bust.resting() == restored)
        && (bust.facts().clues().untotalled()
            || stated == withBusted - busted.quantity()
            || stated == withBusted
            || stated == order.filledQuantity);
  }

  /**
   * Counts a bust or a correction from a drop copy. Returns whether it is its order's latest
   * report. If not, the books' total may count it already, which the next total will show.
   */
  boolean onCopiedBust(LiveOrder order, BookedFill busted, Execution bust) {
    long before = order.filledQuantity;
    boolean isLatest =
        !bust.facts().clues().untotalled()
            && (order.recalled || (bust.timeNs() >= order.toldNs && follows(order, busted, bust)));
    long more = bust.correctedQuantity() - busted.quantity();
    long owed = Math.max(0, Math.min(more, order.owedQuantity));
    order.owedQuantity -= owed;
    recount(order, isLatest ? bust.filledQuantity() : before + more - owed);
    boolean isAhead = isLatest && (order.login.standing.isLost() || !order.requests.isEmpty());
    if (isAhead || !isLatest) {
      order.bustedInDoubt += Math.max(0, before - order.filledQuantity);
    }
    if (isAhead) {
      order.copiedUpToNs = Math.max(order.copiedUpToNs, bust.timeNs());
    }
    order.copiedId = bust.facts().clues().untotalled() ? "" : bust.details().executionId();
    onTold(order, bust);
    return isLatest;
  }

  /** Counts a bust or a correction that gives no total. */
  void onUntotalledBust(LiveOrder order, long bustedQuantity, long newQuantity) {
    recount(order, order.filledQuantity + newQuantity - bustedQuantity);
    order.bustedInDoubt += bustedQuantity;
  }

  /** Counts a bust or a correction. Some venues go on counting a busted fill in the total. */
  void onBust(LiveOrder order, long statedQuantity, long bustedQuantity, long newQuantity) {
    long withBusted = order.filledQuantity + newQuantity;
    boolean countsBusted = statedQuantity >= withBusted || statedQuantity == order.filledQuantity;
    recount(
        order, countsBusted ? Math.min(statedQuantity, withBusted) : withBusted - bustedQuantity);
    onReported(order, statedQuantity);
  }

  /** Takes a total that cannot be checked. */
  void recount(LiveOrder order, long filledQuantity) {
    order.filledQuantity = Math.max(0, filledQuantity);
    order.promisedQuantity = 0;
    order.recounted = true;
    stopWaitingIfWhole(order);
  }

  private void stopWaitingIfWhole(LiveOrder order) {
    if (!order.lacksFills()) {
      order.promisedQuantity = 0;
      book.agenda.remove(Agenda.Task.MISS_FILLS, order);
    }
  }

  /** Returns a time since which a fill has been lacking, if one is. */
  long lackingSinceNs() {
    long dueNs = Long.MAX_VALUE;
    for (Login login : state.logins()) {
      dueNs = Math.min(dueNs, book.agenda.firstNs(Agenda.Task.MISS_FILLS, login));
    }
    return dueNs - PATIENCE_AFTER_A_QUESTION_NS;
  }

  /**
   * Stops a login that hears the venue and still lacks fills, and returns whether it has. Their
   * orders go on from the venue's totals, so that one restart is enough.
   */
  boolean stopsForMissingFills(Login login) {
    LiveOrder order;
    while ((order = book.agenda.due(Agenda.Task.MISS_FILLS, login, state.timeNs())) != null
        && !login.hearing.isStalled(state.timeNs())
        && book.executions.waiting.isEmpty()
        && state.keptCopies(login.venue()).lackingSinceNs() == Long.MAX_VALUE) {
      long promised = Math.max(0, order.promisedQuantity - order.filledQuantity);
      login.stop(
          "a fill is missing: the venue has filled %s of %s, and has reported %s"
              .formatted(
                  order.filledQuantity + promised,
                  order.ids.get(0),
                  order.filledQuantity - order.owedQuantity));
      order.owedQuantity = 0;
      recount(order, order.filledQuantity + promised);
      if (promised > 0) {
        long leaves = Math.max(0, order.leavesQuantity - promised);
        transitions.restate(order, leaves, 0, state.now("a fill is missing"));
      }
      book.retireIfFinished(order);
    }
    return !login.holding().isOpen();
  }
}
