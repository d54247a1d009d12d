package dev.twinlane.gateway;

import dev.twinlane.gateway.log.GatewayReplica;
import dev.twinlane.gateway.serve.FeedServer;
import dev.twinlane.gateway.serve.OperatorLinks;
import dev.twinlane.gateway.serve.ReportServer;
import dev.twinlane.gateway.serve.WorkerLinks;
import dev.twinlane.gateway.session.DataLine;
import dev.twinlane.gateway.session.LoginHolder;
import dev.twinlane.gateway.session.Schedule;
import dev.twinlane.gateway.session.SiteContext;
import dev.twinlane.gateway.session.Switchboard;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.fill.FillSearch;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.io.About;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Event;
import dev.twinlane.io.Names;
import dev.twinlane.io.Network;
import dev.twinlane.io.Site;
import dev.twinlane.log.LogConfig;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.log.StandIn;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Topology;
import dev.twinlane.wire.VenueMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * One site's member of the gateway. Toward its site's workers and lanes it plays the simulated
 * exchange, and toward the venues it holds whichever logins the log gives it.
 */
public final class Gateway implements Agent {
  /** While only intents and reports come, the calendars and logins are looked after this seldom. */
  private static final long TENDING_GAP_NS = 1_000_000;

  private final Environment environment;
  private final Site site;
  private final GatewayClock clock;
  private final GatewayReplica replica;
  private final List<Schedule> schedules;
  private final List<LoginHolder> holders = new ArrayList<>();
  private final List<DataLine> dataLines = new ArrayList<>();
  private final OldFills oldFills;
  private final OldFills oldOrders;
  private final WorkerLinks workers;
  private final FeedServer feed;
  private final ReportServer reports;
  private final OperatorLinks operators;
  private final StandIn standIn = new StandIn();
  private final Switchboard switchboard = new Switchboard();
  private long inServiceNs;
  private long tendAtNs;
  private ReplicatedLog.PeerState tendedPeer = ReplicatedLog.PeerState.APART;
  private boolean reachesVenue = true;

  public Gateway(
      Environment environment,
      Topology topology,
      LogConfig config,
      Site site,
      List<FixSettings> venues,
      Passwords passwords) {
    this.environment = environment;
    this.site = site;
    clock = new GatewayClock(environment);
    replica = new GatewayReplica(environment, topology, config, site, venues, new Events());
    Site usualLeader = config.preferredLeader(topology.gatewayLog());
    schedules = Schedule.of(venues, clock, replica.proposer());
    for (FixSettings venue : venues) {
      Schedule schedule = schedules.get(venue.number());
      SiteContext context =
          SiteContext.of(
              environment,
              venue,
              venues,
              passwords,
              replica::state,
              clock,
              schedule,
              replica.proposer(),
              switchboard);
      DataLine dataLine = new DataLine(environment, topology, site, venue, replica::state);
      dataLines.add(dataLine);
      holders.add(new LoginHolder(context, site, usualLeader, dataLine));
    }
    oldFills = new OldFills(environment, replica.proposer(), FillFiles.Kind.FILLS);
    oldOrders = new OldFills(environment, replica.proposer(), FillFiles.Kind.ORDERS);
    workers = new WorkerLinks(replica, clock, venues);
    feed = new FeedServer(replica, topology, clock, venues);
    reports = new ReportServer(replica, topology);
    operators = new OperatorLinks(replica, holders, clock, venues);

    Predicate<String> here = node -> Names.siteOf(node).equals(Optional.of(site));
    Network network = environment.network();
    network.listen(VenueMessage.SERVICE, here.and(node -> Names.workerOf(node) > 0), workers);
    network.listen(StreamMessage.FEED, here.and(Names::isLogNode), feed);
    network.listen(StreamMessage.REPORTS, here.and(Names::isLogNode), reports);
    network.listen(GatewayControl.SERVICE, Names::mayOperate, operators);
  }

  /** One round: apply what is committed, write and serve what that gave, and log what is new. */
  @Override
  public long poll(long nowNs) {
    replica.log().setPeerGoneThrough(reports.otherSiteGone() ? replica.state().position() : 0);
    boolean inMaintenance = reports.inMaintenance().contains(site);
    boolean needed = standIn.isNeeded(inMaintenance, replica.log().peerIsUnfit(), nowNs);
    boolean aside = inMaintenance && !needed;
    inServiceNs = aside ? inServiceNs : nowNs;
    replica.log().setFit(nowNs - inServiceNs < LoginHolder.MOVE_GAP_NS);
    long deadlineNs = replica.poll(nowNs);
    clock.onReached(replica.state().timeNs());
    if (replica.takeNews() || nowNs >= tendAtNs || replica.log().peerState() != tendedPeer) {
      tend(needed, nowNs);
    }
    switchboard.poll(nowNs);
    if (switchboard.takeEndings()) {
      tend(needed, nowNs);
    }
    if (replica.proposer().joined()) {
      workers.poll(nowNs);
    }
    deadlineNs = Math.min(deadlineNs, Math.min(feed.poll(nowNs), reports.poll(nowNs)));
    oldFills.poll(replica.state(), nowNs);
    oldOrders.poll(replica.state(), nowNs);
    return Math.min(deadlineNs, replica.flush(nowNs));
  }

  private void tend(boolean needed, long nowNs) {
    tendAtNs = nowNs + TENDING_GAP_NS;
    tendedPeer = replica.log().peerState();
    reachesVenue = false;
    for (int venue = 0; venue < holders.size(); venue++) {
      if (replica.proposer().joined()) {
        schedules.get(venue).poll(replica.state(), nowNs);
        holders.get(venue).setOtherIsDown(tendedPeer == ReplicatedLog.PeerState.DOWN);
        holders.get(venue).poll(replica.state(), givingWay(needed), nowNs);
      }
      dataLines.get(venue).poll(nowNs);
      reachesVenue |= holders.get(venue).reachesVenue();
    }
  }

  /** A full disk ends a tenure, so the logins leave before that, as they do for maintenance. */
  private List<Site> givingWay(boolean needed) {
    if (replica.log().aloneInReserve()) {
      return List.of(site);
    }
    return needed && reports.inMaintenance().equals(List.of(site))
        ? List.of()
        : reports.inMaintenance();
  }

  public GatewayControl.Status status() {
    return operators.status();
  }

  GatewayState state() {
    return replica.state();
  }

  private final class Events implements GatewayReplica.Member {
    @Override
    public void onNumbered(long connection, Outgoing message) {
      switchboard.onNumbered(connection, message);
    }

    @Override
    public void onAnswer(VenueMessage.Answer answer) {
      workers.onAnswer(answer);
    }

    @Override
    public void onForgotten(BookedFill fill, Optional<FillSearch.Place> place) {
      oldFills.add(fill, place);
      oldOrders.add(fill, place);
    }

    @Override
    public BooleanSupplier keepForgottenFills() {
      oldOrders.flush(); // No position depends on these, so no summary waits for them.
      return oldFills.flush();
    }

    @Override
    public void onGap(long sequence, int venue) {
      feed.onGap(sequence, venue);
    }

    @Override
    public void onTicks(byte[] run) {
      feed.onTicks(run);
    }

    /** Without a tenure it is replaying what the other site or an earlier life has told. */
    @Override
    public void onNote(String text) {
      if (replica.proposer().joined()) {
        environment.event(Event.Kind.RESUME, About.NONE, text);
      }
    }

    @Override
    public void onAlarm(String text) {
      if (replica.proposer().joined()) {
        environment.alarm(text);
      }
    }

    @Override
    public GatewayClock clock() {
      return clock;
    }

    @Override
    public long reportsLogged() {
      return reports.loggedByAll();
    }

    @Override
    public boolean reachesVenue() {
      return reachesVenue;
    }

    @Override
    public void onTenureEnded() {
      holders.forEach(LoginHolder::closeAll);
      workers.closeAll();
    }
  }
}
