package dev.twinlane.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Site;
import dev.twinlane.log.Batch;
import dev.twinlane.log.LogConfig;
import dev.twinlane.log.Logs;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Ticks;
import org.agrona.DirectBuffer;

/**
 * One site's end of the {@link FakeLane}. It reads both streams, and is a member of the lane's log.
 */
final class FakeLogLane implements Agent, ReplicatedLog.Owner {
  private final FakeLane lane;
  private final ReplicatedLog log;
  private final Reader reports;
  private final Reader feed;
  private long acknowledgeAtNs;

  FakeLogLane(Environment environment, LogConfig config, Site site, FakeLane lane) {
    this.lane = lane;
    log = Logs.open(environment, config, site, 0, this);
    String endpoint = Rig.TOPOLOGY.gatewayEndpoint(site);
    reports = new Reader(environment, endpoint, StreamMessage.REPORTS);
    feed = new Reader(environment, endpoint, StreamMessage.FEED);
  }

  @Override
  public long poll(long nowNs) {
    if (nowNs >= acknowledgeAtNs) {
      acknowledgeAtNs = nowNs + 100 * Rig.MS;
      StreamMessage.CODEC.send(
          reports.dialer.link(), new StreamMessage.Logged(0, lane.nextReport, false));
      StreamMessage.CODEC.send(
          reports.dialer.link(), new StreamMessage.Maintenance(0, lane.inMaintenance));
    }
    return Math.min(log.poll(nowNs), Math.min(reports.dialer.poll(nowNs), feed.dialer.poll(nowNs)));
  }

  @Override
  public void onForwarded(DirectBuffer buffer, int offset, int length) {}

  @Override
  public void beforeExpiry(long first, long last, Iterable<Batch> batches) {}

  private final class Reader implements LinkHandler {
    final Dialer dialer;

    Reader(Environment environment, String endpoint, String service) {
      dialer = new Dialer(environment, endpoint, service, this);
    }

    private long next() {
      return this == feed ? lane.nextTick : lane.nextReport;
    }

    private void moveTo(long next) {
      lane.nextTick = this == feed ? next : lane.nextTick;
      lane.nextReport = this == feed ? lane.nextReport : next;
    }

    @Override
    public void onOpen(Link link) {
      StreamMessage.CODEC.send(link, new StreamMessage.Subscribe(next(), Long.MAX_VALUE));
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
      if (Codec.tag(buffer, offset) == Report.TAG) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        lane.onReport(bytes);
      } else if (Codec.tag(buffer, offset) == Ticks.TAG) {
        assertThat(Ticks.firstSequence(buffer, offset)).isLessThanOrEqualTo(next());
        lane.lastTicksNs = Ticks.baseTimeNs(buffer, offset);
        for (int i = 0; i < Ticks.count(length); i++) {
          lane.tickedSymbols.add(Ticks.symbol(buffer.getLong(Ticks.at(offset, i))));
        }
        lane.ticks += Math.max(0, Ticks.nextSequence(buffer, offset) - next());
        moveTo(Math.max(next(), Ticks.nextSequence(buffer, offset)));
      } else {
        take(link, StreamMessage.CODEC.decode(buffer, offset, length));
      }
    }

    private void take(Link link, StreamMessage message) {
      if (message instanceof StreamMessage.Gap gap && next() < gap.to()) {
        assertThat(this).as("the stream with a gap").isSameAs(feed);
        lane.feedNews.add(gap);
        moveTo(gap.to());
      } else if (message instanceof StreamMessage.Session session && session.sequence() == next()) {
        lane.feedNews.add(session);
        moveTo(next() + 1);
      } else if (message instanceof StreamMessage.Heartbeat beat && this != feed) {
        lane.reportedUpToNs = Math.max(lane.reportedUpToNs, beat.timeNs());
      } else if (message instanceof StreamMessage.Heartbeat beat) {
        lane.feedTimeNs = Math.max(lane.feedTimeNs, beat.timeNs());
      } else if (message instanceof StreamMessage.DayEnd end) {
        moveTo(end.next() == next() ? Sequences.first(Sequences.day(next()) + 1) : next());
        onOpen(link);
      }
    }
  }
}
