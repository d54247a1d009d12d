package dev.twinlane.exchange;

import dev.twinlane.exchange.journal.Chunk;
import dev.twinlane.exchange.journal.Event;
import dev.twinlane.exchange.journal.Journal;
import dev.twinlane.exchange.journal.JournalReader;
import dev.twinlane.io.Background;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.SymbolTable;
import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/**
 * Publishes the journal's reports in order, once each is durable and its delay has passed. Recent
 * ones are sent from the journal's memory, and older ones are read back from its files.
 */
final class Reports {
  /** The entries that one subscriber is served from in one poll, or by one read of the disk. */
  private static final int ENTRIES_PER_TURN = 512;

  private static final long RETRY_NS = 1_000_000_000;

  private final Journal journal;
  private final History history;
  private final long delayNs;
  private final Subscribers subscribers;
  private final Event event = new Event();
  private final ReadBack readBack;

  /** Every report in an entry below this is published. */
  private long releasedEntries;

  private long releasedNs;
  private long published;

  /** Publishes at once the reports that the journal already holds. */
  Reports(
      Journal journal,
      Background background,
      long delayNs,
      History history,
      Supplier<StreamMessage.Heartbeat> heartbeat) {
    this.journal = journal;
    this.history = history;
    this.delayNs = delayNs;
    subscribers = new Subscribers(history, heartbeat, () -> SymbolTable.EMPTY);
    readBack = new ReadBack(background);
    releasedEntries = journal.oldestInMemory();
    published = history.reports;
  }

  Subscribers subscribers() {
    return subscribers;
  }

  long published() {
    return published;
  }

  /** Returns the latest time, up to {@code shownNs}, before which every report is published. */
  long publishedBeforeNs(long shownNs) {
    return releasedEntries == journal.end()
        ? shownNs
        : Math.min(shownNs, journal.read(releasedEntries, event).report.timeNs);
  }

  /** Publishes what is due, and returns when the next durable report will be. */
  long release(long timeNs) {
    releasedNs = timeNs;
    long dueNs = Long.MAX_VALUE;
    for (; releasedEntries < journal.durable(); releasedEntries++) {
      if (journal.read(releasedEntries, event).kind == Event.Kind.REPORT) {
        if (!event.isFence() && event.report.timeNs + delayNs > timeNs) {
          dueNs = event.report.timeNs + delayNs;
          break;
        }
        published++;
      } else if (event.kind == Event.Kind.OPEN) {
        published = event.report.sequence;
      }
    }
    journal.unpinBelow(releasedEntries);
    return dueNs;
  }

  /** Sends what is wanted, and returns how soon there is more to do, or {@code Long.MAX_VALUE}. */
  long serve() {
    long waitNs = Long.MAX_VALUE;
    for (int i = 0; i < subscribers.size(); i++) {
      Subscriber subscriber = subscribers.get(i);
      if (!subscriber.wants(published)) {
        continue;
      }
      if (subscriber.isBackedUp()) {
        waitNs = Math.min(waitNs, Subscriber.BACKLOG_RETRY_NS);
      } else if (subscriber.next < history.firstKept()) {
        subscriber.skipTo(history.firstKept());
      } else if (isPast(subscriber.next)
          && subscriber.next >= history.dayOf(subscriber.next).reportsEnd) {
        subscriber.endDay(history.dayOf(subscriber.next).reportsEnd);
      } else if (!sendFromMemory(subscriber)) {
        readBack.request(subscriber);
      } else if (subscriber.wants(published)) {
        waitNs = 0;
      }
    }
    return waitNs;
  }

  /** Returns whether a report's day has ended. */
  private boolean isPast(long sequence) {
    return Sequences.day(sequence) < Sequences.day(published);
  }

  private boolean sendFromMemory(Subscriber subscriber) {
    long oldest = journal.oldestInMemory();
    if (oldest == releasedEntries || sequenceAt(oldest) > subscriber.next) {
      return false;
    }
    Day past = isPast(subscriber.next) ? history.dayOf(subscriber.next) : null;
    // At least one entry stands for each report, so the one wanted is no later than this. Each step
    // back keeps to the same rule, and the first nearly always lands on it.
    long entry =
        past == null
            ? releasedEntries - (published - subscriber.next)
            : past.entriesEnd - (past.reportsEnd - subscriber.next);
    for (long over; (over = sequenceAt(entry) - subscriber.next) > 0; ) {
      entry -= over;
    }
    long end = Math.min(releasedEntries, entry + ENTRIES_PER_TURN);
    for (; entry < end; entry++) {
      offer(subscriber, journal.memory(), journal.offset(entry));
    }
    subscriber.passedOver.flush(subscriber.link);
    return true;
  }

  private long sequenceAt(long entry) {
    return journal.read(entry, event).report.sequence;
  }

  /** Sends an entry's report if it is the very one that the subscriber wants next. */
  private void offer(Subscriber subscriber, DirectBuffer buffer, int offset) {
    if (Event.isReport(buffer, offset, subscriber.next) && subscriber.wants(published)) {
      if (subscriber.selection.has(Event.strategy(buffer, offset))) {
        subscriber.passedOver.flush(subscriber.link);
        Event.sendReport(buffer, offset, subscriber.link);
      } else {
        subscriber.passedOver.add(subscriber.next);
      }
      subscriber.next++;
    }
  }

  /** Reads old reports for one subscriber at a time, in turn. */
  private final class ReadBack {
    private final Background background;
    private final JournalReader reader = journal.newReader();
    private final ArrayDeque<Subscriber> queue = new ArrayDeque<>();

    private long retryAtNs;

    ReadBack(Background background) {
      this.background = background;
    }

    void request(Subscriber subscriber) {
      if (releasedNs >= retryAtNs && !queue.contains(subscriber)) {
        queue.add(subscriber);
        if (queue.size() == 1) {
          start();
        }
      }
    }

    private void start() {
      long sequence = queue.element().next;
      long end = releasedEntries;
      journal.attempt(
          background,
          () -> {
            long first = reader.findReport(sequence, end);
            return reader.read(first, (int) Math.min(ENTRIES_PER_TURN, end - first));
          },
          found -> found.ifPresentOrElse(this::finish, this::giveUp));
    }

    /** Each subscriber asks again once the archive has had time to come back. */
    private void giveUp() {
      queue.clear();
      retryAtNs = releasedNs + RETRY_NS;
    }

    private void finish(Chunk chunk) {
      Subscriber subscriber = queue.remove();
      for (long entry = chunk.first(); entry < chunk.end(); entry++) {
        offer(subscriber, chunk.buffer(), chunk.offset(entry));
      }
      subscriber.passedOver.flush(subscriber.link);
      if (!queue.isEmpty()) {
        start();
      }
    }
  }
}
