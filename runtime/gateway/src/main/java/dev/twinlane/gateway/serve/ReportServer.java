package dev.twinlane.gateway.serve;

import dev.twinlane.gateway.log.GatewayReplica;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.io.Link;
import dev.twinlane.io.Site;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Topology;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** Serves the reports, and hears how far each lane has logged them. */
public final class ReportServer extends StreamServer {
  private final int neighbour;
  private long[] logged;
  private boolean otherSiteGone;
  private List<Site> inMaintenance = List.of();

  public ReportServer(GatewayReplica replica, Topology topology) {
    super(replica, topology.settings());
    logged = new long[topology.lanes()];
    neighbour = topology.logNodes().foundingLanes() - 1;
  }

  /** Returns the number below which every lane has committed the reports. */
  public long loggedByAll() {
    return Arrays.stream(logged).min().orElseThrow();
  }

  /** Returns whether an operator has declared the other site gone. */
  public boolean otherSiteGone() {
    return otherSiteGone;
  }

  /** Returns the sites whose member lives in a log node that is in maintenance. */
  public List<Site> inMaintenance() {
    return inMaintenance;
  }

  @Override
  protected void onOther(Link link, StreamMessage message) {
    if (message instanceof StreamMessage.Maintenance news) {
      inMaintenance = sharesProcess(news.lane()) ? news.sites() : inMaintenance;
      return;
    }
    if (!(message instanceof StreamMessage.Logged news)
        || news.lane() < 0
        || news.lane() >= OrderIds.MAX_LANES) {
      super.onOther(link, message);
      return;
    }
    if (news.lane() >= logged.length) {
      // The lane was added since this process started.
      logged = Arrays.copyOf(logged, news.lane() + 1);
    }
    logged[news.lane()] = Math.max(logged[news.lane()], news.next());
    otherSiteGone = sharesProcess(news.lane()) ? news.otherSiteGone() : otherSiteGone;
  }

  /** One lane lives in the gateway's process, so what holds of its members holds of these. */
  private boolean sharesProcess(int lane) {
    return lane == neighbour;
  }

  @Override
  protected long published() {
    return replica.state().reports().next();
  }

  @Override
  long timeNs(GatewayState state) {
    return state.reports().completeUpToNs();
  }

  @Override
  protected long endOf(int day) {
    return replica.state().reports().endOf(day);
  }

  @Override
  protected long send(Link link, long sequence) {
    GatewayState state = replica.state();
    byte[] report = state.reports().report(sequence);
    if (report != null) {
      link.send(new UnsafeBuffer(report), 0, report.length);
      return sequence + 1;
    }
    long end = Math.min(state.reports().firstKept(), endOf(Sequences.day(sequence)));
    StreamMessage.CODEC.send(link, new StreamMessage.Gap(sequence, end));
    return end;
  }
}
