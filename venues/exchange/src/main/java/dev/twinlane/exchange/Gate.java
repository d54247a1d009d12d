package dev.twinlane.exchange;

import dev.twinlane.exchange.journal.Event;
import dev.twinlane.exchange.journal.Journal;
import dev.twinlane.exchange.journal.JournalReader;
import dev.twinlane.io.Background;
import dev.twinlane.io.Link;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.VenueMessage;
import java.util.ArrayDeque;
import java.util.OptionalLong;

/**
 * Checks each order's epoch, then its client order ID, then its age, and hands it to the {@link
 * Matcher}. Fences and orders are handled strictly in the order of their arrival.
 *
 * <p>A correct emitter's IDs only grow, so the highest one is all that memory holds. An ID at or
 * below it is looked up in the journal; while that reads the disk, later arrivals wait behind it.
 */
final class Gate {
  private static final int MAX_WAITING = 1 << 20;

  private final Journal journal;
  private final JournalReader reader;
  private final Background background;
  private final Ledger ledger;
  private final Recorder recorder;
  private final Matcher matcher;
  private final Event recent = new Event();

  /** The head, if any, is being looked up. */
  private final ArrayDeque<Request> waiting = new ArrayDeque<>();

  private record Request(Event event, Link sender) {}

  Gate(Journal journal, Background background, Ledger ledger, Recorder recorder, Matcher matcher) {
    this.journal = journal;
    this.reader = journal.newReader();
    this.background = background;
    this.ledger = ledger;
    this.recorder = recorder;
    this.matcher = matcher;
  }

  /**
   * Handles a fence or an order. Returns true if it keeps the event, which may then not be reused.
   */
  boolean admit(Event request, Link sender) {
    if (waiting.isEmpty() && tryHandle(request, sender)) {
      return false;
    }
    if (waiting.size() == MAX_WAITING) {
      throw new IllegalStateException(MAX_WAITING + " orders wait for a read of the journal");
    }
    waiting.add(new Request(request, sender));
    return true;
  }

  /** Returns a strategy's highest used order ID, or 0, if it is fenced at that epoch. */
  OptionalLong lastTaken(int strategy, long epoch) {
    Account account = ledger.account(strategy);
    return account.isFencedAt(epoch)
        ? OptionalLong.of(Math.max(0, account.highestId))
        : OptionalLong.empty();
  }

  boolean isIdle() {
    return waiting.isEmpty();
  }

  /** Handles a request, or starts to look it up on disk and returns false. */
  private boolean tryHandle(Event request, Link sender) {
    Account account = ledger.account(request.report.order.strategy);
    if (request.isFence()) {
      matcher.onFence(request);
    } else if (request.report.type == Report.Type.CANCELLED) {
      matcher.onCancelAll(account, request.cancels, request.cancelsUntilNs);
    } else if (!account.isFencedAt(request.report.epoch)) {
      recorder.record(Event.Kind.STALE_ORDER, request);
    } else if (request.report.order.id > account.highestId) {
      takeIfInTime(request, sender);
    } else if (isUsedInMemory(request)) {
      recorder.record(Event.Kind.DUPLICATE_ORDER, request);
    } else {
      lookUp(request);
      return false;
    }
    return true;
  }

  /**
   * A late order keeps its ID and gets no report: its sender is told, and cancels it as unsent. A
   * rejection would count as taken, and release the later legs. Those follow their first whatever
   * their own age.
   */
  private void takeIfInTime(Event request, Link sender) {
    Order order = request.report.order;
    Account account = ledger.account(order.strategy);
    long ageNs = recorder.fixNextTime() - order.causeTimeNs;
    if (!order.linked) {
      account.lastWasLate = ageNs > order.maxAgeNs && !matcher.isBygone(order);
    }
    if (!account.lastWasLate) {
      matcher.onIntent(request);
      return;
    }
    recorder.record(Event.Kind.LATE_ORDER, request);
    if (!order.linked) {
      VenueMessage.CODEC.send(
          sender, new VenueMessage.TooLate(order.strategy, request.report.epoch, order.id));
    }
  }

  private boolean isUsedInMemory(Event request) {
    for (long entry = journal.end() - 1; entry >= journal.oldestInMemory(); entry--) {
      if (usedSameId(journal.read(entry, recent), request)) {
        return true;
      }
    }
    return false;
  }

  private void lookUp(Event request) {
    long end = journal.oldestInMemory();
    // What cannot be read cannot show that an ID is unused, and all other orders wait behind it.
    journal.attempt(
        background,
        () -> reader.anyMatch(end, earlier -> usedSameId(earlier, request)),
        used -> onLookedUp(used.orElse(true)));
  }

  private void onLookedUp(boolean used) {
    Request head = waiting.remove();
    Event request = head.event;
    // What has been deleted cannot show that an ID is unused.
    if (used || journal.first() > 0) {
      recorder.record(Event.Kind.DUPLICATE_ORDER, request);
    } else {
      takeIfInTime(request, head.sender);
    }
    while (!waiting.isEmpty() && tryHandle(waiting.element().event, waiting.element().sender)) {
      waiting.remove();
    }
  }

  private static boolean usedSameId(Event earlier, Event request) {
    return earlier.usesOrderId()
        && earlier.report.order.id == request.report.order.id
        && earlier.report.order.strategy == request.report.order.strategy
        && earlier.lane == request.lane
        && earlier.series == request.series;
  }
}
