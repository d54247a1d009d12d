package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.login.Login;
import java.util.Map;
import java.util.TreeMap;

/**
 * Puts a question on the agenda for each order that has outlived a connection. From version 5 it
 * goes through the book a little at each pulse, and only as far as the questions will soon get.
 */
public final class Survey {
  private static final long QUESTION_GAP_NS = 100_000_000L;
  private static final long AHEAD_NS = 30_000_000_000L;
  private static final int SEEN_AT_ONCE = 256;

  private final Book book;

  /** By login, when the last connection opened whose resting orders are asked after. */
  final Map<String, Long> begunNs = new TreeMap<>();

  /** By login, how far an unfinished survey has come. */
  final Map<String, Place> places = new TreeMap<>();

  /** The last order that was looked at, and when the next question is due. */
  record Place(int strategy, long id, long dueNs) {}

  Survey(Book book) {
    this.book = book;
  }

  public void goOn(Login login, long timeNs, boolean inSteps) {
    if (begunNs.getOrDefault(login.name(), 0L) != login.openedNs()) {
      begunNs.put(login.name(), login.openedNs());
      places.put(login.name(), new Place(0, Long.MIN_VALUE, timeNs));
    }
    Place place = places.remove(login.name());
    for (int seen = 0; place != null; seen++) {
      if (inSteps && (seen == SEEN_AT_ONCE || place.dueNs > timeNs + AHEAD_NS)) {
        places.put(login.name(), place);
        return;
      }
      Account account = book.withOrderAfter(place.strategy, place.id);
      if (account == null) {
        return;
      }
      long id =
          account.orders.idAfter(account.strategy == place.strategy ? place.id : Long.MIN_VALUE);
      LiveOrder order = account.orders.loginOf(id) == login ? account.orders.get(id) : null;
      long dueNs = Math.max(place.dueNs, timeNs);
      if (order != null
          && order.root.causeTimeNs < login.openedNs()
          && (order.vanishedNs == 0 || order.asked)) {
        book.agenda.put(Agenda.Task.ASK, order, dueNs);
        dueNs += QUESTION_GAP_NS;
      }
      place = new Place(account.strategy, id, dueNs);
    }
  }
}
