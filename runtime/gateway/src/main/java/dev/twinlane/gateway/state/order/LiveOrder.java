package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.gateway.state.report.Clues;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.wire.Order;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An order that has a number. A {@link Shelf} keeps most of them as bytes, so nothing outside the
 * book may hold one from one input to the next.
 */
public final class LiveOrder extends Indexed {
  public static final long ANY = Long.MAX_VALUE;

  /** Besides its first ID, so many of the latest find it. */
  private static final int RECENT_IDS = 3;

  private static final Clues.Term[] TERMS = Clues.Term.values();
  private static final Clues.Sign[] SIGNS = Clues.Sign.values();

  public final Order root;
  final String strategy;
  public final Login login;

  /** Its first ID, and then the latest that the venue has accepted. */
  public final List<String> ids = new ArrayList<>(2);

  public String venueId = "";
  public long filledQuantity;
  public long leavesQuantity;
  public long price;

  /**
   * Once a bust has crossed a replace: what that replace was to leave resting, less the fills
   * since.
   */
  public long wantedLeaves = ANY;

  /** Whether the gateway is to cancel it on its own account, as soon as it can. */
  public boolean doomed;

  /**
   * Whether its strategy has been told that it ended. What rests after that is the gateway's to
   * end.
   */
  public boolean ended;

  /** Whether the quantity filled can no longer tell a new fill from a repeat, as after a bust. */
  public boolean recounted;

  /** When the venue said that it has no such order, while the books have it resting; or 0. */
  public long vanishedNs;

  /** Whether the venue has said that it has the order, before it accepted it. */
  public boolean pendingNew;

  /** Its unanswered requests, oldest first. Each refers to the one before. */
  public final List<Request> requests = new ArrayList<>(1);

  /** Whether one of those refers to an ID that the venue has refused or replaced. */
  public boolean chainBroken;

  /** Whether its terms are guessed from a late report, since the books had forgotten it. */
  public boolean recalled;

  /** Whether it has ended with no report that proves it. */
  public boolean presumedEnded;

  /** How the venue first wrote its symbol, or empty. */
  public String spelling = "";

  /** The last cancel that the venue has called pending, or replace that a fill has borne. */
  public String shownId = "";

  /** How much of {@link #filledQuantity} no fill has been reported for. */
  public long owedQuantity;

  /** A total that the answer to a question has shown, and that fills have yet to reach; or 0. */
  public long promisedQuantity;

  /** Whether the venue was asked after it while it rested, and has not answered. */
  public boolean asked;

  /** How often in a row the venue has refused the gateway's cancel. */
  int refusals;

  /** How many of its strategy's cancels have a number and are not dead. */
  int cancelsSent;

  /** Its Account and its Symbol, if the venue has confirmed them as they were written; or empty. */
  String account = "";

  String ticker = "";

  /** The time of its latest fill, while only another login than its own has told of that; or 0. */
  public long copiedUpToNs;

  /** The ID of the last fill whose totals it took from another login, until its own tells it. */
  public String copiedId = "";

  /** Its last request that an operator has settled, or empty. */
  public String settledId = "";

  /** How long the venue keeps it. */
  public Clues.Term term = Clues.Term.UNKNOWN;

  /** How clearly the last refused cancel has called it gone, since it was last shown resting. */
  public Clues.Sign refusalSign = Clues.Sign.NONE;

  /** Likewise, of other messages, such as the answers to questions. */
  public Clues.Sign answerSign = Clues.Sign.NONE;

  /** How much was busted with no CumQty, which the venue's next total may or may not count. */
  public long bustedInDoubt;

  /** The {@link BookedFill#mark} of the ExecID that accepted its last replace, or 0. */
  public int replacedMark;

  /** Whether the venue has converted it for a split. Its lane takes its fills for old shares. */
  public boolean rescaled;

  /** Whether the venue has called it calculated while a part of it rested. */
  public boolean restsCalculated;

  /** Whether a rejection that may have meant something else has come since it was found resting. */
  public boolean calledRejected;

  /** The most that had filled when any of its unanswered replaces got its number. */
  public long filledAtReplace;

  /** The IDs of the latest cancels that have gone through other logins. They find it too. */
  List<String> crossIds = List.of();

  /** When the venue confirmed such a cancel, which the books could not take yet; or 0. */
  long crossCancelledNs;

  /** How much had filled by that confirmation. */
  long crossCancelledTotal;

  /** The time of the latest report that gave its totals, or 0 unless its venue has a drop copy. */
  public long toldNs;

  /** See {@link Agenda}. Few orders have a task, so the others share one empty map. */
  Map<Agenda.Task, Long> dueNs = Collections.emptyMap();

  /**
   * A request that has a number and no answer.
   *
   * @param epoch {@link #OWN} if no strategy has asked for it
   */
  public record Request(long number, String id, Order intent, long epoch, long sentNs) {
    static final long OWN = 0;

    public boolean isOwn() {
      return epoch == OWN;
    }

    public Order.Kind kind() {
      return intent.kind;
    }

    public long intentId() {
      return intent.id;
    }
  }

  LiveOrder(Order root, String id, String strategy, Login login) {
    this.strategy = strategy;
    this.root = root;
    this.login = login;
    ids.add(id);
    leavesQuantity = root.quantity;
    price = root.price;
  }

  /**
   * Stores or loads each plain field. Summaries hold them in this order, so a new one goes last.
   */
  void exchange(OrderRecords fields) {
    venueId = fields.text(venueId);
    filledQuantity = fields.number(filledQuantity);
    leavesQuantity = fields.number(leavesQuantity);
    price = fields.number(price);
    wantedLeaves = ANY - fields.number(ANY - wantedLeaves);
    doomed = fields.flag(doomed);
    ended = fields.flag(ended);
    recounted = fields.flag(recounted);
    vanishedNs = fields.number(vanishedNs);
    pendingNew = fields.flag(pendingNew);
    chainBroken = fields.flag(chainBroken);
    recalled = fields.flag(recalled);
    presumedEnded = fields.flag(presumedEnded);
    spelling = fields.text(spelling);
    shownId = fields.text(shownId);
    owedQuantity = fields.number(owedQuantity);
    promisedQuantity = fields.number(promisedQuantity);
    asked = fields.flag(asked);
    refusals = (int) fields.number(refusals);
    cancelsSent = (int) fields.number(cancelsSent);
    account = fields.text(account);
    ticker = fields.text(ticker);
    copiedUpToNs = fields.number(copiedUpToNs);
    copiedId = fields.text(copiedId);
    settledId = fields.text(settledId);
    term = fields.choice(term, TERMS);
    refusalSign = fields.choice(refusalSign, SIGNS);
    answerSign = fields.choice(answerSign, SIGNS);
    bustedInDoubt = fields.number(bustedInDoubt);
    replacedMark = (int) fields.number(replacedMark);
    rescaled = fields.flag(rescaled);
    restsCalculated = fields.flag(restsCalculated);
    if (fields.goesOn(
        (filledAtReplace | crossCancelledNs | toldNs) != 0
            || !crossIds.isEmpty()
            || calledRejected)) {
      filledAtReplace = fields.number(filledAtReplace);
      crossIds = fields.texts(crossIds);
      crossCancelledNs = fields.number(crossCancelledNs);
      crossCancelledTotal = fields.number(crossCancelledTotal);
      toldNs = fields.number(toldNs);
      calledRejected = fields.flag(calledRejected);
    }
  }

  void setDue(Agenda.Task task, long timeNs) {
    dueNs = dueNs.isEmpty() ? new EnumMap<>(Agenda.Task.class) : dueNs;
    dueNs.put(task, timeNs);
  }

  public boolean rests() {
    return leavesQuantity > 0;
  }

  /** Returns whether a cancel has already been refused, and sent again. */
  public boolean hasOutlivedACancel() {
    return refusals > 0;
  }

  long allowedLeaves() {
    return doomed ? 0 : wantedLeaves;
  }

  /** Returns whether more rests than should, and nothing that is on its way can change that. */
  boolean needsOwnRequest() {
    return leavesQuantity > allowedLeaves()
        && requests.isEmpty()
        && !dueNs.containsKey(Agenda.Task.CANCEL_AGAIN);
  }

  /** Returns whether a fill on another login has given later totals than a report does. */
  public boolean isAheadOf(Execution news) {
    return copiedUpToNs != 0 && news.timeNs() <= copiedUpToNs;
  }

  public boolean lacksFills() {
    return owedQuantity > 0 || promisedQuantity > filledQuantity;
  }

  /** Hears the answer to its first request, which holds that request as it was written. */
  void onFirstAnswer(Execution news) {
    String sent = news.details().sent();
    account = hasField(sent, "|1=", news.details().account()) ? news.details().account() : account;
    ticker = hasField(sent, "|55=", news.facts().ticker()) ? news.facts().ticker() : ticker;
  }

  private static boolean hasField(String message, String tag, String value) {
    for (int at = message.indexOf(tag); at >= 0; at = message.indexOf(tag, at + 1)) {
      int start = at + tag.length();
      if (message.startsWith(value, start) && message.startsWith("|", start + value.length())) {
        return true;
      }
    }
    return false;
  }

  /** Returns the ID of its chain that the venue has accepted last. */
  public String acceptedId() {
    return ids.get(ids.size() - 1);
  }

  public void onFill(long quantity) {
    wantedLeaves -= wantedLeaves == ANY ? 0 : Math.min(quantity, wantedLeaves);
  }

  /** The gateway asks no more of it. */
  public void leaveAlone() {
    doomed = false;
    wantedLeaves = ANY;
  }

  void setLeaves(long quantity) {
    leavesQuantity = quantity;
    ended |= quantity == 0;
  }

  /** Returns what rests as far as its strategy is concerned. */
  long reportedLeaves() {
    return ended ? 0 : leavesQuantity;
  }

  public boolean isFinished() {
    return !rests() && requests.isEmpty() && !lacksFills();
  }

  /** Returns its unanswered request with an ID, if it has one. */
  public @Nullable Request awaited(String id) {
    for (int i = 0; i < requests.size(); i++) {
      if (requests.get(i).id.equals(id)) {
        return requests.get(i);
      }
    }
    return null;
  }

  /** Returns whether a further change could succeed before its last request is answered. */
  boolean mayChain() {
    return !chainBroken && requests.get(requests.size() - 1).kind() != Order.Kind.CANCEL;
  }

  String lastId() {
    // The venue may never have got the replace that a refused cancel has named.
    boolean passesOver = requests.isEmpty() || (doomed && refusals % 2 == 1);
    return passesOver ? acceptedId() : requests.get(requests.size() - 1).id;
  }

  /** Moves the chain on. Returns the ID that no longer finds it, if one does not. */
  @Nullable String moveTo(String id) {
    String dropped = ids.size() > RECENT_IDS ? ids.remove(1) : null;
    ids.add(id);
    return dropped;
  }

  /** Notes a cancel through another login. Returns the ID that no longer finds it, if any. */
  @Nullable String addCrossId(String id) {
    crossIds = new ArrayList<>(crossIds);
    crossIds.add(id);
    return crossIds.size() > RECENT_IDS ? crossIds.remove(0) : null;
  }

  /** Returns each ID that finds it while it is remembered. */
  List<String> names() {
    return crossIds.isEmpty() ? ids : Stream.concat(ids.stream(), crossIds.stream()).toList();
  }

  /** Returns each ID under which the venue may have it now, the accepted one first. */
  List<String> possibleIds() {
    Stream<String> inDoubt =
        requests.stream().filter(one -> one.kind() == Order.Kind.REPLACE).map(Request::id);
    return Stream.concat(Stream.of(acceptedId()), inDoubt).toList();
  }

  /** Returns whether a change's quantity depends on a habit of the venue's that is in doubt. */
  boolean cannotBeSized(Order change) {
    return change.kind == Order.Kind.REPLACE && filledQuantity > 0 && login.mayCountAnew();
  }

  Outgoing.Request request(long number, String id, Order intent) {
    return request(number, id, intent, lastId());
  }

  Outgoing.Request request(long number, String id, Order intent, String originalId) {
    long toRest = intent.kind == Order.Kind.CANCEL ? leavesQuantity : intent.quantity;
    long counted = intent.kind == Order.Kind.REPLACE && login.countsAnew ? 0 : filledQuantity;
    return new Outgoing.Request(number, id, subject(originalId), intent, counted + toRest);
  }

  public Outgoing.Subject subject() {
    return subject(lastId());
  }

  private Outgoing.Subject subject(String id) {
    return new Outgoing.Subject(id, venueId, strategy, root, account, ticker);
  }
}
