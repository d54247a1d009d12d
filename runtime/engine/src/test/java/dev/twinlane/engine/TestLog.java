package dev.twinlane.engine;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.TickKind;
import dev.twinlane.io.Site;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Builds a lane's records, numbering them from position 2. */
final class TestLog {
  /** A tick to log. */
  record Quote(int symbol, long price) {}

  final List<byte[]> records = new ArrayList<>();
  long position = 1;
  Reason reason = Reason.NONE;
  Report.Details details = Report.Details.NONE;
  long timeNs = 1_000;

  private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer(4096);

  static Deployment deployment(int strategy, Deployment.Limits limits, int... symbols) {
    return new Deployment(
        strategy, "s" + strategy, 0, Site.NORTH, 1, "", "", Map.of(), symbols, 4096, limits);
  }

  /** Copies a replica's memory, as a snapshot would, and resumes from the copy. */
  static Replica resumeCopy(Replica replica, Strategy code) {
    Memory source = replica.memory();
    Memory copy = new Memory(source.bytes());
    for (long offset = 0; offset < source.bytes(); offset += Long.BYTES) {
      copy.putLong(offset, source.getLong(offset));
    }
    return Replica.resume(replica.deployment(), replica.position(), code, copy);
  }

  /** Drops the unwanted ticks from a run, and passes any other record. */
  static DirectBuffer filter(byte[] record, Predicate<long[]> wantsPositionAndSymbol) {
    UnsafeBuffer copy = new UnsafeBuffer(record.clone());
    if (Records.tag(copy, 0) != Ticks.TAG) {
      return copy;
    }
    int run = Records.body(0);
    int kept = 0;
    for (int i = 0; i < Ticks.count(record.length - run); i++) {
      long[] tick = {Records.position(copy, 0) + i, Ticks.symbol(copy.getLong(Ticks.at(run, i)))};
      if (wantsPositionAndSymbol.test(tick)) {
        copy.putBytes(Ticks.at(run, kept++), record, Ticks.at(run, i), Ticks.TICK_BYTES);
      }
    }
    Records.putHeader(copy, 0, Records.position(copy, 0), Ticks.at(0, kept));
    return copy;
  }

  /** Logs a run of ticks, 10 ns apart. */
  DirectBuffer ticks(List<Quote> quotes) {
    int run = Records.body(0);
    Ticks.putHeader(buffer, run, timeNs, position, quotes.size());
    for (int i = 0; i < quotes.size(); i++) {
      Quote quote = quotes.get(i);
      buffer.putLong(Ticks.at(run, i), Ticks.firstWord(TickKind.TRADE, quote.symbol, quote.price));
      buffer.putLong(Ticks.at(run, i) + 8, Ticks.secondWord(300, 10 * (i + 1), i));
    }
    timeNs += 10L * quotes.size();
    return append(Ticks.at(0, quotes.size()), quotes.size());
  }

  DirectBuffer tick(TickKind kind, int symbol, long price, long size) {
    long firstWord = Ticks.firstWord(kind, symbol, price);
    return append(Ticks.putSingle(buffer, Records.body(0), ++timeNs, firstWord, size), 1);
  }

  DirectBuffer entry(Entry entry) {
    return append(Entry.CODEC.encode(entry, buffer, Records.body(0)), 1);
  }

  DirectBuffer report(Report.Type type, Order order, long epoch, long filled, long leaves) {
    Report report = new Report();
    report.type = type;
    report.timeNs = ++timeNs;
    report.epoch = epoch;
    report.fillQuantity = filled;
    report.reason = reason;
    report.fillPrice = order.price;
    report.leavesQuantity = leaves;
    report.order.copyFrom(order);
    report.details = details;
    return append(report.write(buffer, Records.body(0)), 1);
  }

  private DirectBuffer append(int bodyLength, int positions) {
    byte[] record =
        Arrays.copyOf(buffer.byteArray(), Records.putHeader(buffer, 0, position + 1, bodyLength));
    position += positions;
    records.add(record);
    return new UnsafeBuffer(record);
  }
}
