package dev.twinlane.sim.check;

import static dev.twinlane.sim.Events.violation;

import dev.twinlane.exchange.Observer;
import dev.twinlane.exchange.Result;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.sim.Events;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Follows each intent from the replicas that save it to the exchange and back. */
public final class OrderCheck implements Observer {
  private static final int FEW = 2;
  private static final long NEVER = Long.MAX_VALUE;

  private final Events events;
  private final LogFacts facts;
  private final Map<Integer, Book> books = new TreeMap<>();
  private final OrderWaits waits = new OrderWaits();
  private final boolean hasGateway;
  private long seenEntry = -1;
  private long dayEndedNs;

  public OrderCheck(Events events, LogFacts facts) {
    this.events = events;
    this.facts = facts;
    hasGateway = facts.hasGateway;
  }

  public OrderWaits waits() {
    return waits;
  }

  /** From a position on, one of a strategy's replicas makes other orders than its twin. */
  public void mislead(int strategy, long position) {
    book(strategy).misledAt = position;
  }

  boolean isMisled(int strategy) {
    return book(strategy).misledAt != NEVER;
  }

  boolean followsMisleading(Order order) {
    return OrderIds.position(order.id) > book(order.strategy).misledAt;
  }

  /** The misled replica saved an intent, which it may send in place of its twin's. */
  public void strayed(Order order) {
    Book book = book(order.strategy);
    book.strayedTo = Math.max(book.strayedTo, OrderIds.position(order.id));
  }

  /**
   * From the write to the misled replica's last intent, an ID may stand for two orders. Those are
   * held to their epochs and their order, and sound replicas must agree on them and their outcomes.
   */
  private boolean isAmbiguous(Order order) {
    return followsMisleading(order)
        && OrderIds.position(order.id) <= book(order.strategy).strayedTo;
  }

  /** A replica saved an intent. Whoever gets to a position first has seen all before it. */
  public void saved(String endpoint, Order order) {
    TreeMap<Long, Intent> intents = book(order.strategy).intents;
    Map.Entry<Long, Intent> last = intents.lastEntry();
    if (last == null || order.id > last.getKey()) {
      Intent first = order.linked && last != null ? last.getValue().first : null;
      intents.put(order.id, new Intent(order, first));
      events.count("intent");
      events.count(
          "intent of a sound replica after a misleading", followsMisleading(order) ? 1 : 0);
      facts.halts().saved(order);
      events.trace(endpoint, "saves", describe(order), order.linked ? "linked" : "");
    } else if (find(endpoint, order).order.causeTimeNs != order.causeTimeNs) {
      throw violation("P4:", endpoint, "gives another cause for", describe(order));
    }
  }

  /** A replica read an intent's outcome. */
  public void concluded(String endpoint, Order order, Report.Type outcome) {
    Intent intent = find(endpoint, order);
    boolean cancelled = outcome == Report.Type.CANCELLED_UNSENT;
    if (intent.outcome != null && intent.outcome != outcome) {
      throw violation("P4:", describe(order), "is both", intent.outcome, "and", outcome);
    } else if (!isAmbiguous(order)) {
      checkFate(intent, order, outcome);
    }
    if (intent.outcome == null) {
      intent.outcome = outcome;
      book(order.strategy).outcomes++;
      events.count(
          "must-send cancelled by a halt or as its day ended",
          cancelled && order.maxAgeNs == Order.NEVER_EXPIRES ? 1 : 0);
      if (cancelled) {
        waits.onCancelled();
        events.log(endpoint, order.linked ? "linked leg cancelled" : "cancelled", describe(order));
      }
    }
  }

  private void checkFate(Intent intent, Order order, Report.Type outcome) {
    if (outcome == Report.Type.REJECTED && !intent.taken && gatewayMayRefuse(intent.order)) {
      events.count("order refused by the gateway");
      intent.taken = true;
    }
    boolean cancelled = outcome == Report.Type.CANCELLED_UNSENT;
    boolean early =
        cancelled
            && order.causeTimeNs >= dayEndedNs
            && !facts.isOfAnEarlierDay(order)
            && !facts.halts().mayCancel(order);
    if (cancelled == intent.taken) {
      throw violation("P1:", describe(order), "is", outcome, "but taken is", intent.taken);
    } else if (early && intent.first.taken) {
      throw violation("a leg is left alone: its partner", describe(order), "was cancelled");
    } else if (early && intent.first.order.maxAgeNs == Order.NEVER_EXPIRES) {
      throw violation("P1: the must-send", describe(order), "was cancelled");
    }
  }

  /**
   * The gateway itself refuses an order of a day that is over, and a change to a finished one or
   * that is stuck.
   */
  private boolean gatewayMayRefuse(Order order) {
    boolean finished = order.kind != Order.Kind.NEW && !facts.wasRejectedWhileResting(order);
    return hasGateway && (finished || facts.isOfAnEarlierDay(order));
  }

  /**
   * A FIX venue has consumed an intent that was written at some time. Returns that intent, unless
   * its ID or its order's may stand for two.
   */
  Optional<Order> onConsumed(int venue, int strategy, long id, long writtenNs, long arrivedNs) {
    Book book = book(strategy);
    Order order = new Order();
    order.strategy = strategy;
    order.id = id;
    Intent intent = book.intents.get(id);
    long lastId = Objects.requireNonNullElse(book.lastConsumedIds.put(venue, id), 0L);
    events.count("order that was passed by one for another venue", id < book.lastTakenId ? 1 : 0);
    if (id == lastId || (intent != null && intent.taken)) {
      throw violation("P2:", describe(order), "reached the venue twice");
    } else if (id < lastId) {
      throw violation("P3:", describe(order), "is out of order");
    } else if (isAmbiguous(order)) {
      return Optional.empty();
    } else if (intent == null) {
      throw violation("P1: the venue has", describe(order), "which was never saved");
    } else if (intent.first == intent
        && writtenNs - intent.order.causeTimeNs > intent.order.maxAgeNs) {
      throw violation(
          "P7:",
          describe(order),
          "was written past its age limit, at",
          writtenNs - intent.order.causeTimeNs,
          "of",
          intent.order.maxAgeNs,
          "ns");
    }
    take(intent);
    waits.onArrived(intent.order, events.nowNs(), arrivedNs);
    // A change bears the symbol and side of the order that was sent.
    order.id = intent.order.rootId;
    return isAmbiguous(order) ? Optional.empty() : Optional.of(intent.order);
  }

  /** Returns the intent with an ID, unless that may stand for two. */
  Optional<Order> intent(OrderIds.Parts id) {
    return Optional.ofNullable(book(id.strategy()).intents.get(id.id()))
        .map(intent -> intent.order)
        .filter(order -> !isAmbiguous(order));
  }

  /** Returns whether an emitter has sent a cancel of an order. */
  boolean hasCancelOf(Order root, boolean orReplace) {
    return book(root.strategy).intents.tailMap(root.id).values().stream()
        .filter(intent -> intent.sentEpoch != 0 && intent.order.rootId == root.id)
        .anyMatch(
            intent ->
                intent.order.kind == Order.Kind.CANCEL
                    || (orReplace
                        && intent.order.kind == Order.Kind.REPLACE
                        && (!intent.taken || intent.outcome == Report.Type.REJECTED)));
  }

  private void take(Intent intent) {
    Order order = intent.order;
    if (intent.outcome != null) {
      throw violation("P1:", describe(order), "was taken after it was", intent.outcome);
    } else if (intent.first != intent && !intent.first.taken) {
      throw violation("a leg is left alone:", describe(order), "was taken without its first");
    }
    intent.taken = true;
    book(order.strategy).lastTakenId = order.id;
  }

  /** An emitter sends an order. Returns how old it may be. */
  long sending(String endpoint, long epoch, Order order) {
    facts.halts().sending(endpoint, order);
    if (isAmbiguous(order)) {
      return order.linked ? Order.NEVER_EXPIRES : order.maxAgeNs;
    }
    Intent intent = find(endpoint, order);
    if (intent.sentEpoch == epoch || intent.outcome != null) {
      throw violation("P2:", endpoint, "sends", describe(order), "again or after its outcome");
    }
    if (intent.sentEpoch != 0) {
      events.count("order sent again in a later epoch");
    }
    intent.sentEpoch = epoch;
    return intent.first == intent ? intent.order.maxAgeNs : Order.NEVER_EXPIRES;
  }

  @Override
  public void onFence(long entry, long timeNs, Site site, int strategy, long epoch, Result result) {
    if (isNew(entry)) {
      events.log(Names.EXCHANGE, "fence " + result.label(), site, strategy, "epoch", epoch);
      requireGrant(site, strategy, epoch);
      book(strategy).epoch = Math.max(epoch, book(strategy).epoch);
      events.reach(Events.Moment.FENCE, Names.EXCHANGE);
    }
  }

  @Override
  public void onOrder(long entry, long timeNs, Site site, long epoch, Order order, Result result) {
    if (!isNew(entry)) {
      return;
    }
    events.log(Names.EXCHANGE, "order " + result.label(), describe(order), site, "epoch", epoch);
    requireGrant(site, order.strategy, epoch);
    Book book = book(order.strategy);
    boolean ambiguous = isAmbiguous(order);
    Intent intent = ambiguous ? new Intent(order, null) : find(Names.EXCHANGE, order);
    if ((result == Result.STALE_EPOCH) != (epoch < book.epoch) || epoch > book.epoch) {
      throw violation("P2: an order of epoch", epoch, "is", result, "in epoch", book.epoch);
    } else if (result == Result.STALE_EPOCH) {
      return;
    } else if (intent.taken || result == Result.DUPLICATE) {
      throw violation("P2:", describe(order), "reached the exchange twice");
    } else if (order.id < book.lastTakenId) {
      throw violation("P3:", describe(order), "is out of order");
    } else if (ambiguous) {
      book.lastTakenId = result == Result.TOO_LATE ? book.lastTakenId : order.id;
      return;
    } else if (cameTooLate(intent, order, timeNs, result)) {
      return;
    } else if (order.causeTimeNs < dayEndedNs) {
      if (result == Result.ACCEPTED) {
        throw violation("P7:", describe(order), "was accepted after its day had ended");
      }
      events.count("order rejected as its day ended");
    }
    take(intent);
    waits.onArrived(intent.order, events.nowNs(), timeNs);
  }

  /** The exchange refuses exactly what is past its limit, and the later legs of that. */
  private boolean cameTooLate(Intent intent, Order order, long timeNs, Result result) {
    boolean late =
        intent.first == intent
            ? timeNs - order.causeTimeNs > intent.order.maxAgeNs && order.causeTimeNs >= dayEndedNs
            : intent.first.refusedAsLate;
    if (late != (result == Result.TOO_LATE)) {
      throw violation("P7:", describe(order), "is", result, "but late is", late);
    }
    intent.refusedAsLate = late;
    return late;
  }

  @Override
  public void onOpen(long entry, int day, long timeNs) {
    if (isNew(entry) && day > 1) {
      dayEndedNs = timeNs;
      events.log(Names.EXCHANGE, "later day opened", day);
      events.reach(Events.Moment.DAY, Names.EXCHANGE);
    }
  }

  @Override
  public void onFill(long entry, Report fill) {
    if (isNew(entry)) {
      events.count("fill");
    }
  }

  /** Makes {@link #isHeldUp} look only at the intents that are saved from now on. */
  public void startTally() {
    books
        .values()
        .forEach(book -> book.talliedAfter = book.intents.isEmpty() ? 0 : book.intents.lastKey());
  }

  /**
   * Returns whether a strategy has saved intents that can expire, and none has arrived. A few may
   * be cancelled, since a day can end.
   */
  public boolean isHeldUp(int strategy) {
    Book book = book(strategy);
    List<Intent> ordinary =
        book.intents.tailMap(book.talliedAfter, false).values().stream()
            .filter(one -> one.first == one && one.order.maxAgeNs != Order.NEVER_EXPIRES)
            .filter(one -> !isAmbiguous(one.order))
            .toList();
    return ordinary.stream().noneMatch(intent -> intent.taken)
        && (ordinary.size() > FEW || ordinary.stream().anyMatch(intent -> intent.outcome == null));
  }

  /** Returns whether each of a strategy's intents has an outcome. */
  public boolean isFinished(int strategy) {
    return book(strategy).outcomes == book(strategy).intents.size();
  }

  /** Returns the log position of a strategy's last intent that can expire, or 0. */
  public long lastDecisionAt(int strategy) {
    return book(strategy).intents.descendingMap().values().stream()
        .filter(one -> one.first == one && one.order.maxAgeNs != Order.NEVER_EXPIRES)
        .mapToLong(one -> OrderIds.position(one.order.id))
        .findFirst()
        .orElse(0);
  }

  /** Returns an intent that has no outcome yet, or empty. */
  public String unfinished() {
    return books.values().stream()
        .filter(book -> book.outcomes < book.intents.size())
        .flatMap(book -> book.intents.values().stream())
        .filter(intent -> intent.outcome == null)
        .map(intent -> "P1: " + describe(intent.order) + " has no outcome")
        .findFirst()
        .orElse("");
  }

  /** At the end: replicas obeyed exactly those cancellations in the log that were not void. */
  public void checkCancellations() {
    for (Book book : books.values()) {
      for (Intent intent : book.intents.values()) {
        // A leg that outlives its taken first is cancelled by itself, when its day ends.
        boolean logged = facts.cancels(intent.first.taken ? intent.order : intent.first.order);
        if (logged != (intent.outcome == Report.Type.CANCELLED_UNSENT)
            && !isAmbiguous(intent.order)) {
          throw violation(
              "P1: the log does not bear out that",
              describe(intent.order),
              "is",
              String.valueOf(intent.outcome));
        }
      }
    }
  }

  public static String describe(Order order) {
    return describe(order.strategy, order.id);
  }

  static String describe(int strategy, long id) {
    return "intent " + strategy + ":" + OrderIds.position(id) + "." + OrderIds.ordinal(id);
  }

  /** A restarted exchange shows its whole journal again. */
  private boolean isNew(long entry) {
    boolean fresh = entry > seenEntry;
    seenEntry = Math.max(entry, seenEntry);
    return fresh;
  }

  private void requireGrant(Site site, int strategy, long epoch) {
    if (facts.grantee(strategy, epoch) != site) {
      throw violation("P2:", site, "uses epoch", epoch, "of", strategy, "without a grant");
    }
  }

  private Intent find(String where, Order order) {
    Intent intent = book(order.strategy).intents.get(order.id);
    if (intent == null || !intent.order.sameTerms(order)) {
      throw violation("P4:", where, "has", describe(order), "unlike the first replica there");
    }
    return intent;
  }

  private Book book(int strategy) {
    return books.computeIfAbsent(strategy, unused -> new Book());
  }

  private static final class Book {
    final TreeMap<Long, Intent> intents = new TreeMap<>();
    long epoch;
    long lastTakenId;

    /** By FIX venue. */
    final Map<Integer, Long> lastConsumedIds = new TreeMap<>();

    long talliedAfter;
    int outcomes;
    long misledAt = NEVER;
    long strayedTo;
  }

  private static final class Intent {
    final Order order = new Order();

    /** The head of its linked group, or itself. */
    final Intent first;

    long sentEpoch;
    boolean taken;
    boolean refusedAsLate;
    Report.@Nullable Type outcome;

    Intent(Order saved, @Nullable Intent first) {
      order.copyFrom(saved);
      this.first = first == null ? this : first;
    }
  }
}
