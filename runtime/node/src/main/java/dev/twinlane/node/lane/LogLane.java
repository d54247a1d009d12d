package dev.twinlane.node.lane;

import dev.twinlane.io.About;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Event;
import dev.twinlane.io.Names;
import dev.twinlane.io.Network;
import dev.twinlane.io.Site;
import dev.twinlane.log.Batch;
import dev.twinlane.log.LogConfig;
import dev.twinlane.log.LogReader;
import dev.twinlane.log.Logs;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.log.frame.Packing;
import dev.twinlane.node.LaneHooks;
import dev.twinlane.node.ReplayedAlarms;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.AdminService;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.lane.command.CommandNotes;
import dev.twinlane.node.lane.feed.SitePacking;
import dev.twinlane.node.lane.grant.GrantEvents;
import dev.twinlane.node.lane.grant.GuestPolicy;
import dev.twinlane.node.lane.grant.LeaseTraffic;
import dev.twinlane.node.lane.grant.Leases;
import dev.twinlane.node.lane.grant.SideLinks;
import dev.twinlane.node.lane.grant.SoleSite;
import dev.twinlane.node.lane.grant.TradingSide;
import dev.twinlane.node.lane.grant.WorkerHealth;
import dev.twinlane.node.lane.halt.HaltRelay;
import dev.twinlane.node.lane.limits.LimitService;
import dev.twinlane.node.lane.peer.PeerLog;
import dev.twinlane.node.lane.retention.LastStarts;
import dev.twinlane.node.lane.retention.LogRetention;
import dev.twinlane.node.lane.sequence.Inputs;
import dev.twinlane.node.lane.sequence.LateReportRelay;
import dev.twinlane.node.lane.sequence.ReportWatch;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.node.lane.stream.WorkerStreams;
import dev.twinlane.node.link.Control;
import dev.twinlane.node.link.DataMessage;
import dev.twinlane.node.link.JarClient;
import dev.twinlane.node.link.Streaming;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Input;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One lane of a log node. It follows the committed log, feeds workers, and leads when elected. */
public final class LogLane implements Agent {
  private static final int APPLY_SLICE_BYTES = 1 << 20;

  private final Environment environment;
  private final Topology topology;
  private final Site site;
  private final int lane;
  private final Inputs inputs;
  private final LaneHooks hooks;
  private final Packing packing;
  private final ReplicatedLog log;
  private final LaneFiles files;
  private final Housekeeping housekeeping;
  private final WorkerHealth health;
  private final LeaseTraffic traffic;
  private final WorkerControls controls;
  private final GuestPolicy guests;
  private final SideLinks sideLinks;
  private final WorkerStreams streams;
  private final HaltRelay halts;
  private final Proposals proposals;
  private final Events events = new Events();
  private final ReportWatch reportWatch = new ReportWatch();
  private final LeaderFitness fitness;
  private final CommandNotes notes;
  private final LimitService limits;
  private final LateReportRelay lateReports;
  private LaneState state;
  private @Nullable LogReader reader;
  private @Nullable Leadership leadership;
  private boolean workersCanTrade;
  private final Predicate<Site> inMaintenance = this::isInMaintenance;

  /**
   * The term in which an operator declared the other site gone, or -1. The declaration takes effect
   * before it is logged, because nothing can commit while the witness is at its quota.
   */
  private long peerDeclaredGoneInTerm = -1;

  public LogLane(
      Environment environment,
      Topology topology,
      LogConfig config,
      Site site,
      int lane,
      Inputs inputs,
      TradingSide side,
      LaneHooks hooks) {
    this.hooks = hooks;
    this.environment = environment;
    this.topology = topology;
    this.site = site;
    this.lane = lane;
    this.inputs = inputs;
    String peer = topology.logNodes().name(site.other(), lane);
    fitness = new LeaderFitness(environment, inputs, topology.settings().readyLagNs());
    notes = new CommandNotes(environment, () -> leadership != null);
    proposals = new Proposals();
    files =
        LaneFiles.open(
            environment, topology, lane, Names.endpoint(peer, lane), config.segmentBytes());
    packing = new SitePacking(inputs.share);
    log = Logs.open(environment, config, site, lane, events);
    fitness.onOpened(log.lastPosition());
    hooks.onOpen(log);
    health = new WorkerHealth(topology);
    housekeeping = new Housekeeping(environment, topology, site, lane, log, files, health, inputs);
    PeerLog peerLog = housekeeping.peerLog;
    controls =
        new WorkerControls(
            site,
            log,
            peerLog,
            housekeeping.retention,
            this::onWorkerFrame,
            environment::wallClockNs);
    SoleSite soleSite = new SoleSite(side, site, lane, health);
    traffic = new LeaseTraffic(() -> state, site, log, health, soleSite, controls::send);
    sideLinks = new SideLinks(environment, topology, site, lane, soleSite);
    guests = new GuestPolicy(log, topology.settings().readyLagNs());
    halts =
        new HaltRelay(
            environment,
            lane,
            topology.settings().renewalNs(),
            () -> state,
            controls::sendToAll,
            this::propose);
    streams = new WorkerStreams(site, log, peerLog, topology.settings().streamFramesPerSecond());
    state = new LaneState(new byte[0], events);
    limits = new LimitService(environment, topology, lane, () -> state, inputs.wanted::hold);
    lateReports = new LateReportRelay(environment, topology, () -> state, this::propose);

    Predicate<String> workers = node -> Names.workerOf(node) > 0;
    Network network = environment.network();
    network.listen(Control.SERVICE, workers, controls);
    network.listen(Streaming.SERVICE, workers, streams);

    network.listen(JarClient.SERVICE, workers.or(peer::equals).or(Names::mayOperate), files.jars());
    network.listen(
        DataMessage.SERVICE, workers.or(peer::equals).or(Names::mayOperate), files.data());
    OperatorRequests requests =
        new OperatorRequests(topology, site, lane, log, files, halts, new Operated());
    AdminService.listen(
        environment, (link, request) -> requests.onRequest(link, request, environment.nowNs()));
  }

  /**
   * One round: take in input and peers' messages, apply what has been committed, lead, and stream
   * to workers. The order matters. A worker must hear of a recall before the lease behind it, and
   * what leading has appended is sent by a second poll of the log, so that it waits for no further
   * round, nor for the housekeeping.
   */
  @Override
  public long poll(long nowNs) {
    long deadlineNs = inputs.poll(nowNs);
    fitness.aside = isInMaintenance(site);
    log.setFit(fitness.judge(leadership != null, log.peerIsUnfit(), nowNs));
    log.setInputDelayNs(inputs.delayNs(nowNs));
    workersCanTrade = traffic.ableHere(state, nowNs);
    long logDeadlineNs = log.poll(nowNs);
    boolean applying = log.serving() || log.applicablePosition() > 0;
    boolean more = applying && follow();
    fitness.onApplied(log.serving() && state.position >= log.commitPosition(), nowNs);
    if (log.serving()) {
      inputs.onCommitted(state, fitness.caughtUp(), nowNs);
    }
    long lastPosition = log.lastPosition();
    deadlineNs = Math.min(deadlineNs, halts.poll(nowNs));
    deadlineNs = Math.min(deadlineNs, lead(nowNs));
    if (log.serving()) {
      controls.brief(state, halts, guests.admits(leadership != null, nowNs), nowNs);
      controls.tellTime(state.timeNs, nowNs);
      traffic.poll(state, leadership != null, nowNs);
      deadlineNs = Math.min(deadlineNs, streams.pump(state, nowNs));
    }
    sideLinks.poll(nowNs);
    if (applying) {
      reportWatch.poll(
          inputs.source(Input.REPORTS), state.cursors.next(Input.REPORTS), state.position);
    }
    if (log.lastPosition() != lastPosition) {
      logDeadlineNs = log.poll(nowNs);
    }
    long choresNs = housekeeping.poll(state, applying, fitness.caughtUp(), events, nowNs);
    deadlineNs = Math.min(deadlineNs, Math.min(logDeadlineNs, choresNs));
    return more ? nowNs : deadlineNs;
  }

  /** Applies newly committed entries. Returns whether more are ready. */
  private boolean follow() {
    if (reader == null || reader.trimmed()) {
      if (reader != null) {
        reader.close();
      }
      LaneState saved = new LaneState(log.summary(), events);
      if (saved.position > state.position) {
        state = saved;
        state.strategies().forEach(files.needed()::need);
        state.strategies().forEach(inputs.wanted::update);
        controls.startOver();
        halts.onLogged(state.halts);
      }
      reader = log.ownersReader(state.position + 1);
    }
    int bytes = 0;
    Batch batch;
    while (bytes < APPLY_SLICE_BYTES && (batch = reader.next()) != null) {
      bytes += batch.length();
      hooks.onCommitted(batch);
      limits.onCommitted(batch);
      state.apply(batch);
      files.trail().offer(batch);
    }
    long goneThrough = peerGoneThrough();
    log.setPeerGoneThrough(goneThrough);
    inputs
        .source(Input.REPORTS)
        .onLogged(lane, state.cursors.next(Input.REPORTS), goneThrough > 0, inMaintenance);
    return bytes >= APPLY_SLICE_BYTES;
  }

  private boolean isInMaintenance(Site at) {
    return state.absences.inMaintenance(at, 0);
  }

  private long peerGoneThrough() {
    if (log.peerActive()) {
      peerDeclaredGoneInTerm = -1;
    }
    if (peerDeclaredGoneInTerm == log.term()) {
      return Long.MAX_VALUE;
    }
    // What is committed but not yet applied may say that the site is back.
    return state.gone == site.other() ? state.position : 0;
  }

  private long lead(long nowNs) {
    if (leadership != null && !leadership.current()) {
      leadership.end();
      limits.onTermEnded();
      leadership = null;
    }
    if (leadership == null && log.leading() && state.position >= log.inheritedPosition()) {
      leadership =
          new Leadership(log, state, site, traffic, inputs, topology.settings(), events, nowNs);
      limits.onLeading(leadership.limitAppender(), log.term());
    }
    if (leadership != null) {
      lateReports.poll(nowNs);
    }

    long deadlineNs = leadership == null ? Long.MAX_VALUE : leadership.poll(nowNs);
    return Math.min(deadlineNs, limits.poll(nowNs));
  }

  private void propose(Entry entry) {
    byte[] bytes = Entry.CODEC.toBytes(entry);
    onProposal(site, 0, new UnsafeBuffer(bytes), 0, bytes.length);
  }

  private void onWorkerFrame(Site from, int worker, DirectBuffer buffer, int offset, int length) {
    if (!offerToLeases(from, worker, buffer, offset, length)) {
      onProposal(from, worker, buffer, offset, length);
      halts.onProposal(buffer, offset, length);
    }
  }

  private boolean offerToLeases(
      Site from, int worker, DirectBuffer buffer, int offset, int length) {
    Leases leases = leadership != null && leadership.current() ? leadership.leases() : null;
    return traffic.offer(from, worker, buffer, offset, length, leases, environment.nowNs());
  }

  private void onProposal(Site from, int worker, DirectBuffer buffer, int offset, int length) {
    if (!offerToLeadership(from, worker, buffer, offset, length) && from == site) {
      log.forward(buffer, offset, length);
    }
  }

  private boolean offerToLeadership(
      Site from, int worker, DirectBuffer buffer, int offset, int length) {
    proposals.check(from, worker, buffer, offset, length);
    if (leadership == null || !leadership.current()) {
      return false;
    }
    leadership.propose(buffer, offset, length);
    return true;
  }

  private final class Operated implements OperatorRequests.Owner {
    @Override
    public LaneState state() {
      return state;
    }

    @Override
    public @Nullable Leadership leadership() {
      return leadership;
    }

    @Override
    public AdminMessage status(StatusMessage.GetStatus get) {
      return LaneReport.of(
          get,
          log,
          fitness.aside,
          inputs,
          reportWatch.reported(state),
          fitness.caughtUp(),
          state,
          traffic,
          housekeeping.retention,
          environment.nowNs());
    }

    @Override
    public int workers() {
      return health.workers();
    }

    @Override
    public void declarePeerGone() {
      peerDeclaredGoneInTerm = log.term();
    }

    @Override
    public void readBack(boolean withArchivedLog) {
      housekeeping.readBack(withArchivedLog);
    }
  }

  private final class Events
      implements LaneState.Listener, ReplicatedLog.Owner, GrantEvents.Output, LogRetention.Output {
    @Override
    public void event(Event.Kind kind, About about, long atNs, String text) {
      environment.event(kind, about, atNs, text);
    }

    @Override
    public void onDeployed(StrategyRecord strategy) {
      inputs.wanted.update(strategy);
      files.needed().need(strategy);
      controls.changed(state, strategy);
    }

    @Override
    public void onChanged(StrategyRecord strategy) {
      inputs.wanted.update(strategy);
      controls.changed(state, strategy);
      if (leadership != null && strategy.right.holder() == 0) {
        leadership.onReleased();
      }
    }

    @Override
    public void onCancelled(StrategyRecord strategy, long id) {
      controls.send(
          strategy.right.site(),
          strategy.worker(),
          new Control.Cancelled(strategy.number(), strategy.right.epoch(), id));
    }

    @Override
    public void onPassing(Entry entry) {
      if (entry instanceof Entry.TakeSnapshots wish) {
        controls.send(wish.site(), wish.worker(), new Control.SnapshotsDue(state.position));
      } else if (entry instanceof Entry.Unanswered waiting) {
        files.trail().keep(waiting, state.position);
      } else if (entry instanceof Entry.Halt halt) {
        halts.onLogged(state.halts);
        notes.halted(halt, state.position);
      } else if (entry instanceof Entry.ReduceOnly order) {
        notes.reduced(order, state.position);
      } else if (entry instanceof Entry.Lift lift) {
        notes.lifted(lift, state.position);
      } else if (entry instanceof Entry.EndHalts end) {
        notes.ended(end, state.position);
      } else if (entry instanceof Entry.Change change) {
        files.needed().need(Objects.requireNonNull(state.find(change.deployment().strategy())));
        notes.changed(change, state.position);
      }
    }

    @Override
    public void onAlarm(About about, String message) {
      ReplayedAlarms.tell(environment, !fitness.isNews(state.position), about, message);
    }

    @Override
    public Packing packing() {
      return packing;
    }

    @Override
    public void onSyncEnded() {
      if (leadership != null) {
        leadership.onSyncEnded();
      }
    }

    @Override
    public boolean useful() {
      return workersCanTrade;
    }

    @Override
    public boolean prompt() {
      return traffic.pace.keepsUp() || traffic.catchUp.underWay();
    }

    @Override
    public boolean drained() {
      return traffic.drainedHere(state);
    }

    @Override
    public boolean drawsBacklog() {
      return traffic.catchUp.unbroken();
    }

    @Override
    public void checkSummary(byte[] summary) {
      LaneState.check(summary);
    }

    @Override
    public void refresh(StrategyRecord strategy) {
      controls.changed(state, strategy);
    }

    @Override
    public void propose(Entry order) {
      LogLane.this.propose(order);
    }

    @Override
    public long neededFrom() {
      return state.keepFrom();
    }

    @Override
    public long irreplaceableFrom() {
      return housekeeping.retention.irreplaceableFrom();
    }

    @Override
    public boolean crowded() {
      return LastStarts.mayPass(state, site, housekeeping.retention.crowdedBelow());
    }

    @Override
    public void onExpired(long position) {
      files.sweeper().onExpired(position);
    }

    @Override
    public void onForwarded(DirectBuffer buffer, int offset, int length) {
      if (!offerToLeases(site.other(), 0, buffer, offset, length)) {
        offerToLeadership(site.other(), 0, buffer, offset, length);
      }
    }

    @Override
    public void beforeExpiry(long first, long last, Iterable<Batch> batches) throws IOException {
      files.trail().beforeExpiry(first, last, batches);
    }

    @Override
    public void beforeDrop(long first, long last, Iterable<Batch> batches, boolean archived)
        throws IOException {
      files.trail().beforeDrop(first, last, batches, archived);
    }
  }
}
