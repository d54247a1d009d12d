package dev.twinlane.fixvenue;

import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds, from the journal and the engine's stores, what a killed venue left undone. The journal is
 * written first, so the stores may lag it but never lead it.
 */
final class Restart {
  /** When the market opened, or 0. */
  long openNs;

  long lastOrderId;
  long ticksSent;
  long lastTimeNs;

  /** The last word on each order that still rests. */
  final Map<Long, VenueEvent> resting = new TreeMap<>();

  final EndedOrders ended = new EndedOrders();
  final NetPositions positions = new NetPositions();
  final ArrayDeque<Outbox.Owed> unsent = new ArrayDeque<>();

  /** The site of each login that was connected. */
  final Map<String, String> connected = new TreeMap<>();

  private final Sessions sessions;
  private final VenueConfig config;
  private final Map<String, Long> lastSent = new HashMap<>();
  private final Map<String, Integer> lastConsumed = new HashMap<>();

  Restart(Sessions sessions, VenueConfig config) throws IOException {
    this.sessions = sessions;
    this.config = config;
    for (String login : config.allLogins()) {
      if (!config.dataLogins().contains(login)) {
        lastSent.put(login, sessions.lastSettled(login));
      }
    }
  }

  void add(VenueEvent event, long offset) {
    lastTimeNs = event.timeNs();
    String login = event.login();
    ticksSent = event.ticksSent();
    switch (event.kind()) {
      case OPEN -> openNs = event.timeNs();
      case LOGON -> connected.put(login, event.site());
      case RESET_LOGON -> {
        connected.put(login, event.site());
        lastConsumed.remove(login);
        unsent.removeIf(earlier -> earlier.login().equals(login));
      }
      case LOGOUT -> connected.remove(login);
      default -> addOutcome(event, offset);
    }
  }

  /** Counts as consumed each request that the journal has, so that none is asked for again. */
  void catchUpStores() throws IOException {
    for (Map.Entry<String, Integer> last : lastConsumed.entrySet()) {
      sessions.consumeThrough(last.getKey(), last.getValue());
    }
  }

  private void addOutcome(VenueEvent event, long offset) {
    if (!config.logins().contains(event.login())) {
      throw new BadInputException(
          "the venue's journal has orders of " + event.login() + "; use a new directory");
    }
    owe(event.login(), event, offset);
    if (event.isCopied()) {
      config.dropCopyLogins().forEach(login -> owe(login, event, offset));
    }
    if (event.request() != null) {
      lastConsumed.put(event.login(), event.request().messageNumber());
    }
    ended.add(event);
    positions.add(event);
    VenueEvent.OrderState order = event.order();
    if (order != null) {
      lastOrderId = Math.max(lastOrderId, order.id());
      resting.compute(order.id(), (id, earlier) -> order.leaves() > 0 ? event : null);
    }
  }

  private void owe(String login, VenueEvent event, long offset) {
    if (event.number() > lastSent.getOrDefault(login, 0L)) {
      unsent.add(new Outbox.Owed(login, event, offset));
    }
  }
}
