package dev.twinlane.gateway.state.report;

import dev.twinlane.gateway.state.GatewayState;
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
    // Totals can fall between two copies, so there only the times give the order.
    boolean overtaken =
        order.copiedUpToNs == 0
            ? isOwed(order, fill)
            : login == order.login
                ? (order.recounted && order.isAheadOf(fill)) || isOwed(order, fill)
                : fill.timeNs() < order.copiedUpToNs && isOwed(order, fill);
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

  static boolean isOwed(LiveOrder order, Execution fill) {
    return fill.lastQuantity() <= order.owedQuantity
        && fill.filledQuantity() <= order.filledQuantity;
  }

  /** The first total after a bust that gave none shows whether the venue counts the busted fill. */
  void onNextTotal(LiveOrder order, Execution news) {
    if (order.bustedInDoubt == 0 || news.facts().clues().untotalled()) {
      return;
    }
    boolean adds = news.kind() == Execution.Kind.FILL || news.kind() == Execution.Kind.CORRECTED;
    long before = news.filledQuantity() - (adds ? news.lastQuantity() : 0);
    if (before >= order.filledQuantity + order.bustedInDoubt) {
      order.filledQuantity += order.bustedInDoubt;
      order.bustedInDoubt = 0;
    } else if (before == order.filledQuantity && !news.takesAFillBack()) {
      order.bustedInDoubt = 0;
    }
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
        && book.executions.waiting.isEmpty()) {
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
