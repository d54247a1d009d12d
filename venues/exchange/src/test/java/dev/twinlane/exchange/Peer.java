package dev.twinlane.exchange;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Names;
import dev.twinlane.wire.PackedRun;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A client of one of the exchange's services. It redials, and keeps every frame that it gets. */
final class Peer implements Agent, LinkHandler {
  private static final ThreadLocal<PackedRun> UNPACKER = ThreadLocal.withInitial(PackedRun::new);

  final List<byte[]> frames = new ArrayList<>();
  int closes;
  Runnable onConnect = () -> {};

  private final Dialer dialer;

  Peer(Environment environment, String service) {
    dialer = new Dialer(environment, Names.EXCHANGE, service, this);
  }

  boolean connected() {
    return dialer.link() != null;
  }

  void send(byte[] frame) {
    Link link = dialer.link();
    if (link != null) {
      link.send(new UnsafeBuffer(frame), 0, frame.length);
    }
  }

  /** Returns the frames that a codec knows and that are of one type. */
  <T, M extends T> List<M> messages(Codec<T> codec, Class<M> type) {
    int tag = codec.tagOf(type);
    return frames.stream()
        .filter(f -> Codec.tag(new UnsafeBuffer(f), 0) == tag)
        .map(codec::fromBytes)
        .map(type::cast)
        .toList();
  }

  List<Report> reports() {
    List<Report> reports = new ArrayList<>();
    for (byte[] frame : frames) {
      if (frame[0] == Report.TAG) {
        Report report = new Report();
        report.read(new UnsafeBuffer(frame), 0, frame.length);
        reports.add(report);
      }
    }
    return reports;
  }

  List<Tick> ticks() {
    return frames.stream().flatMap(frame -> ticksOf(frame).stream()).toList();
  }

  static List<Tick> ticksOf(byte[] frame) {
    List<Tick> ticks = new ArrayList<>();
    MutableDirectBuffer run = new UnsafeBuffer(frame);
    int count = frame[0] == Ticks.TAG ? Ticks.count(frame.length) : 0;
    if (frame[0] == PackedRun.TAG) {
      run = new ExpandableArrayBuffer();
      count = UNPACKER.get().unpack(new UnsafeBuffer(frame), 0, frame.length, run);
    }
    for (int i = 0; i < count; i++) {
      long first = run.getLong(Ticks.at(0, i));
      long second = run.getLong(Ticks.at(0, i) + Long.BYTES);
      ticks.add(
          new Tick(
              Ticks.firstSequence(run, 0) + Ticks.index(second),
              Ticks.baseTimeNs(run, 0) + Ticks.timeOffsetNs(second),
              first,
              Ticks.size(second)));
    }
    return ticks;
  }

  @Override
  public long poll(long nowNs) {
    return dialer.poll(nowNs);
  }

  @Override
  public void onOpen(Link link) {
    onConnect.run();
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    byte[] frame = new byte[length];
    buffer.getBytes(offset, frame);
    frames.add(frame);
  }

  @Override
  public void onClose(Link link) {
    closes++;
  }

  record Tick(long sequence, long timeNs, long firstWord, long size) {}
}
