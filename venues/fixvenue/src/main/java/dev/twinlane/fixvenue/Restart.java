package dev.twinlane.fixvenue;

import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quickfix.FileStore;

/**
 * Finds, from the journal and the engine's stores, what a killed venue left undone. The journal is
 * written first, so the stores may lag it but never lead it.
 */
final class Restart {
  private static final Pattern NUMBER =
      Pattern.compile("\u0001" + Replies.NUMBER + "=(\\d+)\u0001");

  /** When the market opened, or 0. */
  long openNs;

  long lastOrderId;
  long ticksSent;

  /** The last word on each order that still rests. */
  final Map<Long, VenueEvent> resting = new TreeMap<>();

  final EndedOrders ended = new EndedOrders();
  final NetPositions positions = new NetPositions();
  final ArrayDeque<VenueEvent> unsent = new ArrayDeque<>();

  /** The site of each login that was connected. */
  final Map<String, String> connected = new TreeMap<>();

  private final Sessions sessions;
  private final Map<String, Long> lastSent = new HashMap<>();
  private final Map<String, Integer> lastConsumed = new HashMap<>();

  Restart(Sessions sessions, List<String> logins) throws IOException {
    this.sessions = sessions;
    for (String login : logins) {
      try (FileStore store = sessions.openStore(login)) {
        lastSent.put(login, lastReplyIn(store));
      }
    }
  }

  void add(VenueEvent event) {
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
      default -> addOutcome(event);
    }
  }

  /** Counts as consumed each request that the journal has, so that none is asked for again. */
  void catchUpStores() throws IOException {
    for (Map.Entry<String, Integer> last : lastConsumed.entrySet()) {
      try (FileStore store = sessions.openStore(last.getKey())) {
        store.setNextTargetMsgSeqNum(Math.max(store.getNextTargetMsgSeqNum(), last.getValue() + 1));
      }
    }
  }

  private void addOutcome(VenueEvent event) {
    Long sent = lastSent.get(event.login());
    if (sent == null) {
      throw new BadInputException(
          "the venue's journal has orders of " + event.login() + "; use a new directory");
    } else if (event.number() > sent) {
      unsent.add(event);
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

  private static long lastReplyIn(FileStore store) throws IOException {
    for (int number = store.getNextSenderMsgSeqNum() - 1; number > 0; number--) {
      List<String> messages = new ArrayList<>();
      store.get(number, number, messages);
      Matcher reply = NUMBER.matcher(String.join("", messages));
      if (reply.find()) {
        return Long.parseLong(reply.group(1));
      }
    }
    return 0;
  }
}
