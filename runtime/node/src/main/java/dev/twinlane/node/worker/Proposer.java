package dev.twinlane.node.worker;

import dev.twinlane.api.Ticket;
import dev.twinlane.engine.orders.Outbox;
import dev.twinlane.io.Link;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Asks the lane's leader to log entries. Any of them may be lost. */
final class Proposer {
  private static final long MAX_BACKLOG_BYTES = 1 << 20;

  private final LogLinks control;
  private final UnsafeBuffer frame = new UnsafeBuffer(new byte[Report.legAt(Ticket.MAX_LEGS)]);
  private final Order leg = new Order();

  Proposer(LogLinks control) {
    this.control = control;
  }

  void propose(Entry entry) {
    Entry.CODEC.send(link(), entry);
  }

  /** Proposes a cancellation, with the intents that the outbox holds linked behind its own. */
  void propose(Report cancellation, Outbox outbox) {
    cancellation.write(frame, 0);
    int legs = 0;
    for (long id = cancellation.order.id; outbox.next(id, leg) && leg.linked; id = leg.id) {
      leg.write(frame, Report.legAt(legs++));
    }
    propose(frame, Report.legAt(legs));
  }

  void propose(DirectBuffer encoded, int length) {
    Link link = link();
    if (link != null) {
      link.send(encoded, 0, length);
    }
  }

  private @Nullable Link link() {
    Link link = control.link();
    return link != null && link.backlogBytes() < MAX_BACKLOG_BYTES ? link : null;
  }
}
