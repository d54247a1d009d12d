package dev.twinlane.fixvenue;

import java.net.ProtocolException;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The session rules of FIX for one login of the built-in engine. A {@link ProtocolException} tells
 * the caller to end the connection, once what has been queued is written.
 */
final class Session {
  private static final long SECOND_NS = 1_000_000_000L;

  /** After so many heartbeats of silence the client is asked for a sign of life, and given up. */
  private static final double TEST_AFTER = 1.5;

  private static final double FREE_AFTER = 2.4;

  /** Messages beyond a gap that are kept. The resend brings the others again. */
  private static final int MOST_EARLY = 100_000;

  private static final int TAG_MISSING = 1;
  private static final int VALUE_OUT_OF_RANGE = 5;
  private static final int WRONG_FORMAT = 6;
  private static final int UNSUPPORTED_TYPE = 3;

  final String login;
  final Store store;

  private final VenueConfig config;
  private final Sessions.Listener venue;
  private final Outbound own = new Outbound();
  private final TreeMap<Integer, Inbound> early = new TreeMap<>();
  private @Nullable Link link;
  private long heartbeatNs;
  private long heardNs;
  private long sentNs;
  private boolean tested;

  Session(String login, Store store, VenueConfig config, Sessions.Listener venue) {
    this.login = login;
    this.store = store;
    this.config = config;
    this.venue = venue;
  }

  /** Returns why a Logon cannot be accepted, or nothing. */
  String objection(Inbound logon) {
    boolean resets = logon.is(Tag.RESET_SEQ_NUM_FLAG, "Y");
    int number = logon.count(Tag.MSG_SEQ_NUM);
    return !resets && number < store.nextIn
        ? tooLow(number)
        : config.rules().objectionToHeartbeat(logon.count(Tag.HEART_BT_INT));
  }

  void refuse(Link refused, String reason) {
    link = refused;
    logOut(reason);
    link = null;
  }

  /** Answers a Logon to which there is no objection. */
  void accept(Link accepted, Inbound logon, long nowNs) {
    link = accepted;
    heartbeatNs = logon.count(Tag.HEART_BT_INT) * SECOND_NS;
    heardNs = nowNs;
    tested = false;
    own.begin(Type.LOGON).add(Tag.ENCRYPT_METHOD, 0).add(Tag.HEART_BT_INT, heartbeatNs / SECOND_NS);
    if (logon.is(Tag.RESET_SEQ_NUM_FLAG, "Y")) {
      store.reset();
      own.add(Tag.RESET_SEQ_NUM_FLAG, 'Y');
    }
    int number = logon.count(Tag.MSG_SEQ_NUM);
    store.nextIn += number == store.nextIn ? 1 : 0;
    send(own);
    if (number >= store.nextIn) {
      holdBack(number, logon);
    }
  }

  void onDisconnect() {
    link = null;
    early.clear();
  }

  void onMessage(Inbound message, long arrivedNs) throws ProtocolException {
    heardNs = arrivedNs;
    tested = false;
    int number = message.count(Tag.MSG_SEQ_NUM);
    char type = message.type();
    if (!message.is(Tag.SENDER_COMP_ID, login)
        || !message.is(Tag.TARGET_COMP_ID, config.compId())) {
      throw logOut("CompID problem");
    } else if (type == Type.SEQUENCE_RESET && !message.is(Tag.GAP_FILL_FLAG, "Y")) {
      act(number, message, arrivedNs);
    } else if (number < store.nextIn) {
      if (!message.is(Tag.POSS_DUP_FLAG, "Y")) {
        throw logOut(tooLow(number));
      }
    } else if (number == store.nextIn) {
      store.nextIn++;
      act(number, message, arrivedNs);
    } else {
      // Both sides may have a gap, and neither may wait for the other's resend.
      if (type == Type.RESEND_REQUEST || type == Type.LOGOUT) {
        act(number, message, arrivedNs);
      }
      holdBack(number, message);
    }
    takeEarly(arrivedNs);
  }

  /** Keeps the heartbeats going. All that had come by {@code nowNs} must have been taken. */
  void tend(long nowNs) throws ProtocolException {
    if (heartbeatNs == 0) {
      return;
    }
    double silentBeats = (double) (nowNs - heardNs) / (double) heartbeatNs;
    if (silentBeats >= FREE_AFTER) {
      throw new ProtocolException("timed out waiting for a heartbeat");
    } else if (silentBeats >= TEST_AFTER && !tested) {
      tested = true;
      send(own.begin(Type.TEST_REQUEST).add(Tag.TEST_REQ_ID, "TEST"));
    } else if (nowNs - sentNs >= heartbeatNs) {
      send(own.begin(Type.HEARTBEAT));
    }
  }

  void send(Outbound message) {
    sentNs = Wire.nowNs();
    queue(message, store.add(message, sentNs), 0);
  }

  ProtocolException logOut(String reason) {
    send(own.begin(Type.LOGOUT).add(Tag.TEXT, reason));
    return new ProtocolException(reason);
  }

  private String tooLow(int number) {
    return "MsgSeqNum too low, expecting " + store.nextIn + " but received " + number;
  }

  private void holdBack(int number, Inbound message) {
    if (early.isEmpty()) {
      send(
          own.begin(Type.RESEND_REQUEST)
              .add(Tag.BEGIN_SEQ_NO, store.nextIn)
              .add(Tag.END_SEQ_NO, 0));
    }
    if (early.size() < MOST_EARLY) {
      early.put(number, message.copy());
    }
  }

  private void takeEarly(long nowNs) throws ProtocolException {
    while (!early.isEmpty() && early.firstKey() <= store.nextIn) {
      int number = early.firstKey();
      Inbound message = early.pollFirstEntry().getValue();
      if (number == store.nextIn) {
        store.nextIn++;
        if (message.type() != Type.LOGON && message.type() != Type.RESEND_REQUEST) {
          act(number, message, nowNs);
        }
      }
    }
  }

  private void act(int number, Inbound message, long arrivedNs) throws ProtocolException {
    try {
      switch (message.type()) {
        case Type.HEARTBEAT, Type.REJECT -> {}
        case Type.TEST_REQUEST ->
            send(own.begin(Type.HEARTBEAT).add(Tag.TEST_REQ_ID, message.text(Tag.TEST_REQ_ID)));
        case Type.RESEND_REQUEST ->
            resend(message.count(Tag.BEGIN_SEQ_NO), message.count(Tag.END_SEQ_NO));
        case Type.SEQUENCE_RESET -> skipTo(message.count(Tag.NEW_SEQ_NO), number, message);
        case Type.LOGOUT -> {
          send(own.begin(Type.LOGOUT));
          throw new ProtocolException("the client logged out");
        }
        case Type.LOGON -> throw logOut("the login is logged on already");
        default -> {
          if (!venue.onMessage(login, message, arrivedNs)) {
            refusal(Type.BUSINESS_REJECT, number, message, "Unsupported Message Type");
            send(own.add(Tag.BUSINESS_REJECT_REASON, UNSUPPORTED_TYPE));
          }
        }
      }
    } catch (Inbound.BadField bad) {
      refusal(Type.REJECT, number, message, String.valueOf(bad.getMessage()));
      own.add(Tag.REF_TAG_ID, bad.tag);
      send(own.add(Tag.SESSION_REJECT_REASON, bad.missing ? TAG_MISSING : WRONG_FORMAT));
    }
  }

  private void skipTo(int next, int number, Inbound reset) {
    if (next < store.nextIn) {
      refusal(Type.REJECT, number, reset, "NewSeqNo is below " + store.nextIn);
      send(
          own.add(Tag.REF_TAG_ID, Tag.NEW_SEQ_NO)
              .add(Tag.SESSION_REJECT_REASON, VALUE_OUT_OF_RANGE));
    } else {
      store.nextIn = next;
    }
  }

  private void refusal(char type, int number, Inbound message, String reason) {
    own.begin(type).add(Tag.REF_SEQ_NUM, number).add(Tag.TEXT, reason);
    own.add(Tag.REF_MSG_TYPE, message.text(Tag.MSG_TYPE));
  }

  private void resend(int from, int to) {
    int end = to == 0 || to >= store.nextOut() ? store.nextOut() : to + 1;
    int gap = Math.max(1, from);
    for (int number = gap; number < end; number++) {
      Store.Slot slot = store.get(number);
      if (slot.key() != 0) {
        fillGap(gap, number);
        queue(venue.recall(slot.key()), number, slot.sentNs());
        gap = number + 1;
      }
    }
    fillGap(gap, end);
  }

  private void fillGap(int from, int next) {
    if (from < next) {
      own.begin(Type.SEQUENCE_RESET).add(Tag.NEW_SEQ_NO, next).add(Tag.GAP_FILL_FLAG, 'Y');
      queue(own, from, store.get(from).sentNs());
    }
  }

  private void queue(Outbound message, int number, long firstSentNs) {
    if (link != null) {
      long nowNs = firstSentNs == 0 ? sentNs : Wire.nowNs();
      link.queue(message, config.compId(), login, number, nowNs, firstSentNs);
    }
  }
}
