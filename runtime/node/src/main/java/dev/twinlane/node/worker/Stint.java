package dev.twinlane.node.worker;

import dev.twinlane.engine.Replayer;
import dev.twinlane.engine.Replica;
import dev.twinlane.io.Environment;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Replays one replica on a background thread, a short while at a time. It stops at whatever the
 * agent must hear of, and keeps that for it. The agent touches it only between runs.
 */
final class Stint implements Replayer.Listener {
  private static final int BATCH_BYTES = 16 << 10;
  private static final long RUN_NS = 2_000_000L;

  private final Environment environment;
  private final Replica replica;
  private final Replayer replayer;
  private final ExpandableArrayBuffer records = new ExpandableArrayBuffer(2 * BATCH_BYTES);
  private final UnsafeBuffer oneTick = new UnsafeBuffer(new byte[Records.body(Ticks.at(0, 1))]);
  private final List<Event> events = new ArrayList<>();
  private int eventCount;
  private int readAt;
  private int writeAt;
  private int nextTick;

  private enum Kind {
    INTENT,
    OUTCOME,
    STANDING,
    CHECKPOINT
  }

  private static final class Event {
    final Order order = new Order();
    Kind kind = Kind.STANDING;
    Report.Type outcome = Report.Type.ACCEPTED;
  }

  Stint(Environment environment, Replica replica) {
    this.environment = environment;
    this.replica = replica;
    replayer = new Replayer(List.of(replica), this);
  }

  Replayer replayer() {
    return replayer;
  }

  /** Copies more records if it has run out. Returns whether there are any to replay. */
  boolean refill(StreamInbox inbox) {
    if (readAt == writeAt) {
      readAt = 0;
      writeAt = 0;
      while (writeAt < BATCH_BYTES && !inbox.isEmpty()) {
        int record = inbox.take();
        int length = Records.length(inbox.records(), record);
        records.putBytes(writeAt, inbox.records(), record, length);
        writeAt += length;
      }
    }
    return readAt < writeAt;
  }

  void run() {
    long untilNs = environment.nowNs() + RUN_NS;
    do {
      if (Records.tag(records, readAt) != Ticks.TAG) {
        Cohort.apply(replayer, records, readAt);
        readAt += Records.length(records, readAt);
      } else if (nextTick < Ticks.count(Records.bodyLength(records, readAt))) {
        applyTick(nextTick++);
      } else {
        nextTick = 0;
        readAt += Records.length(records, readAt);
      }
    } while (readAt < writeAt && eventCount == 0 && environment.nowNs() < untilNs);
  }

  /** A whole run could take seconds, so each tick becomes a run of its own. */
  private void applyTick(int i) {
    int from = Records.body(readAt);
    int to = Records.body(0);
    oneTick.putBytes(to, records, from, Ticks.HEADER_BYTES);
    oneTick.putBytes(Ticks.at(to, 0), records, Ticks.at(from, i), Ticks.TICK_BYTES);
    Records.putHeader(oneTick, 0, Records.position(records, readAt), Ticks.at(0, 1));
    replayer.apply(oneTick, 0);
  }

  /** Passes on what the last run produced. The replica has not moved since. */
  void tell(Replayer.Listener listener) {
    for (int i = 0; i < eventCount; i++) {
      Event event = events.get(i);
      switch (event.kind) {
        case INTENT -> listener.onIntent(replica, event.order);
        case OUTCOME -> listener.onOutcome(replica, event.order, event.outcome);
        case STANDING -> listener.onStanding(replica);
        case CHECKPOINT -> listener.onCheckpoint(replayer.position());
      }
    }
    eventCount = 0;
  }

  @Override
  public void onIntent(Replica source, Order order) {
    keep(Kind.INTENT).order.copyFrom(order);
  }

  @Override
  public void onOutcome(Replica source, Order order, Report.Type outcome) {
    Event event = keep(Kind.OUTCOME);
    event.order.copyFrom(order);
    event.outcome = outcome;
  }

  @Override
  public void onStanding(Replica source) {
    keep(Kind.STANDING);
  }

  @Override
  public void onCheckpoint(long position) {
    keep(Kind.CHECKPOINT);
  }

  private Event keep(Kind kind) {
    if (eventCount == events.size()) {
      events.add(new Event());
    }
    Event event = events.get(eventCount++);
    event.kind = kind;
    return event;
  }
}
