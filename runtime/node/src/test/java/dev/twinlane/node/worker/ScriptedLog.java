package dev.twinlane.node.worker;

import dev.twinlane.api.TickKind;
import dev.twinlane.io.Link;
import dev.twinlane.node.link.Streaming;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import org.agrona.ExpandableArrayBuffer;

/** A committed log that a test writes record by record. Each {@code add} returns the position. */
final class ScriptedLog {
  private boolean hasRules;
  private final ExpandableArrayBuffer chunk = new ExpandableArrayBuffer();
  private int length = Streaming.CHUNK_HEADER_BYTES;
  private long lastPosition;

  long lastPosition() {
    return lastPosition;
  }

  /** Returns the ID of the first intent that the latest entry, at a position, causes. */
  long firstIdAt(long position) {
    return hasRules ? OrderIds.of(position, 0) : OrderIds.former(position, 0);
  }

  long add(Entry entry) {
    hasRules |= entry instanceof Entry.Rules;
    return finish(Entry.CODEC.encode(entry, chunk, Records.body(length)));
  }

  /** Adds a trade in symbol 0. */
  long addTick(long timeNs, long price) {
    return addTick(timeNs, 0, price);
  }

  long addTick(long timeNs, int symbol, long price) {
    int run = Records.body(length);
    Ticks.putHeader(chunk, run, timeNs, 0, 1);
    chunk.putLong(Ticks.at(run, 0), Ticks.firstWord(TickKind.TRADE, symbol, price));
    chunk.putLong(Ticks.at(run, 0) + Long.BYTES, Ticks.secondWord(1, 0, 0));
    return finish(Ticks.at(0, 1));
  }

  long addReport(Report.Type type, long epoch, Order order) {
    Report report = new Report();
    report.type = type;
    report.epoch = epoch;
    report.order.copyFrom(order);
    report.write(chunk, Records.body(length));
    return finish(Report.BYTES);
  }

  /** Sends the whole log, since a replica skips what it has seen. */
  void send(Link link, int subscription) {
    chunk.putByte(0, (byte) Streaming.CHUNK_TAG);
    chunk.putInt(1, subscription);
    link.send(chunk, 0, length);
  }

  private long finish(int bodyLength) {
    length = Records.putHeader(chunk, length, ++lastPosition, bodyLength);
    return lastPosition;
  }
}
