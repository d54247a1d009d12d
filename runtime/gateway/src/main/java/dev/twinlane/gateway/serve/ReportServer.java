package dev.twinlane.gateway.serve;

import dev.twinlane.gateway.log.GatewayLog;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.io.Link;
import dev.twinlane.io.Site;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.OthersReports;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Selection;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Topology;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** Serves the reports, and hears how far each lane has logged them. */
public final class ReportServer extends StreamServer {
  private static final int LONGEST_RUN = 64;

  private final UnsafeBuffer report = new UnsafeBuffer(0, 0);
  private final OthersReports others = new OthersReports();
  private final int neighbour;
  private long[] logged;
  private boolean otherSiteGone;
  private List<Site> inMaintenance = List.of();

  public ReportServer(GatewayLog replica, Topology topology) {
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
    if (view(sequence)) {
      return sendOrPassOver(link, sequence);
    }
    long end = Math.min(state.reports().firstKept(), endOf(Sequences.day(sequence)));
    StreamMessage.CODEC.send(link, new StreamMessage.Gap(sequence, end));
    return end;
  }

  /** A lane gets only its own strategies' reports, and one frame for each run of the others. */
  private long sendOrPassOver(Link link, long sequence) {
    Selection strategies = selectionOf(link);
    if (strategies.has(Report.strategy(report, 0))) {
      link.send(report, 0, report.capacity());
      return sequence + 1;
    }
    long next = sequence;
    do {
      others.add(next++);
    } while (next - sequence < LONGEST_RUN
        && view(next)
        && !strategies.has(Report.strategy(report, 0)));
    others.flush(link);
    return next;
  }

  /** Has {@link #report} show a report, and returns whether the state has that. */
  private boolean view(long sequence) {
    byte[] bytes = replica.state().reports().report(sequence);
    if (bytes != null) {
      report.wrap(bytes);
    }
    return bytes != null;
  }
}
