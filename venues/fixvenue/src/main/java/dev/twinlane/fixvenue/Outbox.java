package dev.twinlane.fixvenue;

import dev.twinlane.fixvenue.Replies.Wording;
import dev.twinlane.market.Dice;
import java.util.ArrayDeque;

/** Decides who hears of each happening, when, and in which words. */
final class Outbox {
  private static final Wording[] WORDINGS = Wording.values();

  /** Leaves a key room for more wordings. */
  private static final int WORDING_BITS = 4;

  /** A reply that a login is yet to be sent. {@code offset} is its happening's in the journal. */
  record Owed(String login, VenueEvent event, long offset) {}

  private final VenueConfig config;
  private final Sessions sessions;
  private final VenueJournal journal;
  private final Replies replies;
  private final ArrayDeque<Owed> owed;

  Outbox(
      VenueConfig config,
      Sessions sessions,
      VenueJournal journal,
      Replies replies,
      ArrayDeque<Owed> owed) {
    this.config = config;
    this.sessions = sessions;
    this.journal = journal;
    this.replies = replies;
    this.owed = owed;
  }

  void add(VenueEvent event, long offset) {
    if (event.refusesAnUnknownOrder() && isOdd(event)) {
      send(new Owed(event.login(), event, offset), Wording.OUT_OF_TURN);
    } else if (event.hasReply()) {
      owed.add(new Owed(event.login(), event, offset));
    }
    if (event.isCopied()) {
      for (String login : config.dropCopyLogins()) {
        owed.add(new Owed(login, event, offset));
      }
    }
  }

  /** Hands the engine what is due. */
  void sendDue(long nowNs) {
    while (nextDueNs() <= nowNs) {
      send(owed.remove());
    }
  }

  long nextDueNs() {
    return owed.isEmpty()
        ? Long.MAX_VALUE
        : owed.getFirst().event.timeNs() + config.exchange().reportDelayNs();
  }

  boolean isEmpty() {
    return owed.isEmpty() && sessions.isIdle();
  }

  Outbound recall(long key) {
    VenueEvent event = journal.read((key >> WORDING_BITS) - 1);
    return replies.to(event, WORDINGS[(int) key & ((1 << WORDING_BITS) - 1)]);
  }

  /** An odd reply says the same in a rarer way: as a business reject, or in several messages. */
  private void send(Owed reply) {
    VenueEvent event = reply.event;
    if (!reply.login.equals(event.login())) {
      send(reply, Wording.COPY);
    } else if (!isOdd(event)) {
      send(reply, Wording.PLAIN);
    } else if (event.request() != null && event.kind() == VenueEvent.Kind.REJECTED) {
      send(reply, Wording.BUSINESS_REJECT);
    } else {
      if (event.request() != null) {
        send(reply, Wording.PENDING);
      }
      send(reply, Wording.PLAIN);
      send(reply, Wording.REPEAT);
    }
  }

  private void send(Owed reply, Wording wording) {
    Outbound message = replies.to(reply.event, wording);
    message.key = (reply.offset + 1) << WORDING_BITS | wording.ordinal();
    boolean answers = wording != Wording.OUT_OF_TURN && wording != Wording.PENDING;
    message.settles = answers ? reply.event.number() : 0;
    sessions.send(reply.login, message);
  }

  private boolean isOdd(VenueEvent event) {
    return Dice.fraction(Dice.roll(config.exchange().seed(), -event.number()))
        < config.exchange().surpriseRatio();
  }
}
