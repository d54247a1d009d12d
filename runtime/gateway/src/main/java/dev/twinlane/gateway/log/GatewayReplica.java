package dev.twinlane.gateway.log;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.GatewayClock;
import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.Tenure;
import dev.twinlane.io.About;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Event;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Site;
import dev.twinlane.log.Batch;
import dev.twinlane.log.LogConfig;
import dev.twinlane.log.LogReader;
import dev.twinlane.log.Logs;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One site's copy of the gateway's log and state. It applies what is committed, leads when it is
 * elected, and keeps a tenure for its member.
 */
public final class GatewayReplica implements Agent, GatewayLog {
  /** A member that has committed nothing for this long gives up its tenure, and all its sockets. */
  private static final long LEAST_PATIENCE_NS = 1_000_000_000L;

  /** Pulses move the feed's time on, so they come this often whatever the failure timeout. */
  private static final long PULSE_GAP_NS = 10_000_000L;

  /** On an open market they come sooner, so that a lost holder's logins are soon avoided. */
  private static final long TRADING_PULSE_GAP_NS = 4_000_000L;

  private static final long READING_GAP_NS = 100_000_000L;
  private static final long SUMMARY_GAP_NS = 5_000_000_000L;

  /** A large book takes long to encode and to load, so its summaries lie further apart. */
  private static final long SUMMARY_GAP_PER_ORDER_NS = 50_000;

  /**
   * A round prepares so many orders for the next summary, beyond one for each input that it
   * applied.
   */
  private static final int SAVED_IN_A_ROUND = 512;

  /** How long a summary waits for an archive that takes no old fills, while the log has room. */
  private static final long ARCHIVE_PATIENCE_NS = 300_000_000_000L;

  /**
   * A round applies about so many entries, so that it soon writes their requests and reads its
   * sockets again. Of a longer backlog it takes a quarter, or the sockets would outrun it.
   */
  private static final int APPLIED_IN_A_ROUND = 128;

  private static final int MOST_APPLIED_BYTES = 1 << 20;

  private final Environment environment;
  private final Site site;
  private final Settings settings;
  private final List<FixSettings> venues;
  private final Member member;
  private final ReplicatedLog log;
  private final Proposer proposer;
  private final Eviction eviction;
  private final Background summaries;
  private final long patienceNs;
  private final ExpandableArrayBuffer payload = new ExpandableArrayBuffer();
  private GatewayState state;
  private @Nullable LogReader reader;
  private @Nullable GatewaySequencer sequencer;
  private long term;

  /** Once this position is applied, a new leader takes proposals, so the lost ones go again. */
  private long leaderWorksAt = Long.MAX_VALUE;

  private long polledNs;

  /** How many inputs the last poll applied. */
  private int applied;

  private boolean appliedNews;

  /** The latest time that the venue has named in the batch that is being applied, or 0. */
  private long venueTimeNs;

  private long joiningLife;
  private long joinAtNs;
  private long pulseAtNs;
  private boolean pulsing;
  private long pulsedNs;
  private long pulseSentNs;

  /** When the last of its pulses that is applied was proposed. */
  private long appliedPulseNs;

  /** The other site makes a pulse only once it has applied its last, and so all before that. */
  private long otherPulsesAfterNs;

  private long otherPulses;
  private long readingAtNs;
  private long summaryAtNs;
  private long unsummedBytes;
  private boolean summing;
  private @Nullable Summed summed;

  /** A summary that may replace the log once the fills that it lacks are on this site's disk. */
  private record Summed(long position, byte[] bytes, BooleanSupplier fillsAreKept) {}

  /** The rest of the site's member. */
  public interface Member extends Effects {
    GatewayClock clock();

    /** Returns the number below which every lane is known to have logged the reports. */
    long reportsLogged();

    /** Returns whether the venue has been within reach lately, as far as it was tried. */
    boolean reachesVenue();

    /** Has the fills made durable that the state has forgotten, and returns a test of that. */
    BooleanSupplier keepForgottenFills();

    /** Effects and inputs may have been lost, so every connection must end. */
    void onTenureEnded();
  }

  public GatewayReplica(
      Environment environment,
      Topology topology,
      LogConfig config,
      Site site,
      List<FixSettings> venues,
      Member member) {
    this.environment = environment;
    this.site = site;
    this.venues = venues;
    this.member = member;
    settings = topology.settings();
    patienceNs = Math.max(LEAST_PATIENCE_NS, 6 * settings.failureTimeoutNs());
    summaries = environment.bulkBackground("gateway-summary");
    state = new GatewayState(new byte[0], member);
    proposer = new Proposer(site, this::toLeader);
    log = Logs.open(environment, config, site, topology.gatewayLog(), new Owner());
    eviction = new Eviction(site, log, proposer, settings.failureTimeoutNs(), patienceNs);
    joiningLife = environment.random().nextLong() | 1;
  }

  public ReplicatedLog log() {
    return log;
  }

  @Override
  public GatewayState state() {
    return state;
  }

  @Override
  public Proposer proposer() {
    return proposer;
  }

  @Override
  public boolean current() {
    return proposer.joined() && state.timeNs() > 0 && proposer.stalledNs() < patienceNs / 4;
  }

  @Override
  public boolean hasCompany() {
    return state.tenure(site.other()).present() && log.peerActive();
  }

  @Override
  public long otherPulses() {
    return otherPulses;
  }

  /** Returns whether it has applied anything but intents and reports since the last call. */
  public boolean takeNews() {
    boolean any = appliedNews;
    appliedNews = false;
    return any;
  }

  /** Applies what is committed. The member then acts on that, and calls {@link #flush}. */
  @Override
  public long poll(long nowNs) {
    if (proposer.joined() && nowNs - polledNs > patienceNs) {
      endTenure("it stood still for " + (nowNs - polledNs) / 1_000_000 + " ms");
    }
    polledNs = nowNs;
    proposer.setTime(nowNs);
    flushSequencer(nowNs);
    long deadlineNs = log.poll(nowNs);
    long before = state.position();
    if (isApplying() && follow()) {
      deadlineNs = nowNs;
    }
    lead();
    applied = (int) Math.min(state.position() - before, MOST_APPLIED_BYTES);
    return Math.min(deadlineNs, keepTenure(nowNs));
  }

  private boolean isApplying() {
    return log.serving() || log.applicablePosition() > 0;
  }

  /**
   * Appends and sends what this round has proposed, and then does what no order waits for. Returns
   * when the log is due, if it has appended.
   */
  public long flush(long nowNs) {
    long lastPosition = log.lastPosition();
    long dueNs = flushSequencer(nowNs);
    if (isApplying()) {
      summarize(nowNs);
    }
    return log.lastPosition() == lastPosition ? dueNs : pollAgain(nowNs);
  }

  private long pollAgain(long nowNs) {
    long deadlineNs = log.poll(nowNs);
    return log.commitPosition() > state.position() && log.serving() ? nowNs : deadlineNs;
  }

  private long flushSequencer(long nowNs) {
    return sequencer == null ? Long.MAX_VALUE : sequencer.flushUnlessSyncing(nowNs);
  }

  /** Returns whether more is ready. */
  private boolean follow() {
    if (reader == null || reader.trimmed()) {
      if (reader != null) {
        reader.close();
      }
      GatewayState saved = new GatewayState(log.summary(), member);
      if (saved.position() > state.position()) {
        state = saved;
        endTenure("it fell too far behind");
      }
      reader = log.ownersReader(state.position() + 1);
    }
    long backlog = log.applicablePosition() - state.position();
    long untilPosition = state.position() + Math.max(APPLIED_IN_A_ROUND, backlog / 4);
    for (int bytes = 0; bytes < MOST_APPLIED_BYTES && state.position() < untilPosition; ) {
      Batch batch = reader.next();
      if (batch == null) {
        return false;
      }
      bytes += batch.length();
      unsummedBytes += batch.length();
      // An effect may propose, and an append would end the view.
      payload.putBytes(0, batch.buffer(), batch.offset(), batch.length());
      applyPayload(batch.length(), batch.lastPosition());
    }
    return true;
  }

  private void applyPayload(int length, long lastPosition) {
    for (int record = 0; record < length; record += Records.length(payload, record)) {
      if (Records.position(payload, record) > state.position()) {
        int body = Records.body(record);
        state.moveTo(Records.position(payload, record), payload.getLong(body));
        apply(payload, body + Long.BYTES, Records.bodyLength(payload, record) - Long.BYTES);
      }
    }
    state.moveTo(Math.max(state.position(), lastPosition), 0);
    if (venueTimeNs != 0) {
      // A time that was only long on its way refutes no lead.
      member.clock().onVenueTime(venueTimeNs + state.choice().leastDelayNs());
      venueTimeNs = 0;
    }
  }

  private void apply(DirectBuffer buffer, int offset, int length) {
    Site from = Proposal.site(buffer, offset);
    long life = Proposal.life(buffer, offset);
    Input input = Proposal.input(buffer, offset, length);
    appliedNews |= !(input instanceof Input.Submit || input instanceof Input.Received);
    if (input instanceof Input.Join join) {
      state.join(from, life, join);
    } else if (state.admit(from, life, Proposal.number(buffer, offset))) {
      String refusal = state.apply(from, input);
      if (input instanceof Input.Timed timed) {
        venueTimeNs = Math.max(venueTimeNs, timed.sentNs());
      }
      if (from == site && life == proposer.life()) {
        proposer.onApplied(refusal);
      } else if (from != site && proposer.joined() && input instanceof Input.Reading reading) {
        long ageNs =
            otherPulsesAfterNs == 0 ? Long.MAX_VALUE : environment.nowNs() - otherPulsesAfterNs;
        member.clock().onReading(reading.timeNs(), ageNs, reading.isSet());
        member.clock().onOthersOwnTime(reading.ownNs());
      } else if (from != site && input instanceof Input.Pulse pulse) {
        member.clock().onPulse(pulse.nextDueNs(), otherPulsesAfterNs);
        otherPulsesAfterNs = appliedPulseNs;
        otherPulses++;
      }
    }
    long logged = state.tenure(site).life();
    if (proposer.joined() && logged != proposer.life()) {
      endTenure("the other site found it silent");
    } else if (!proposer.joined() && logged == joiningLife) {
      proposer.begin(logged);
    }
  }

  private void lead() {
    if (sequencer != null && !sequencer.current()) {
      sequencer = null;
    }
    boolean begins =
        sequencer == null && log.leading() && state.position() >= log.inheritedPosition();
    if (begins) {
      sequencer = new GatewaySequencer(log, state, settings.segmentBytes());
    }
    if (sequencer != null) {
      sequencer.addWaiting(member.clock().timeNs());
    }
    boolean changed = begins || log.term() != term || state.position() >= leaderWorksAt;
    if (changed) {
      // A term is known from its vote, when nobody takes proposals yet. Its first entry is empty.
      leaderWorksAt = log.term() == term ? Long.MAX_VALUE : log.lastPosition() + 2;
    }
    term = log.term();
    proposer.repeatAfter(changed ? 0 : settings.failureTimeoutNs() / 2);
  }

  private boolean toLeader(DirectBuffer proposal) {
    if (offer(proposal, 0, proposal.capacity())) {
      return true;
    }
    boolean hasRoom = log.hasRoomToForward();
    if (hasRoom) {
      log.forward(proposal, 0, proposal.capacity());
    }
    return hasRoom;
  }

  private boolean offer(DirectBuffer buffer, int offset, int length) {
    if (sequencer == null || !sequencer.current()) {
      return false;
    }
    sequencer.offer(buffer, offset, length, member.clock().timeNs());
    return true;
  }

  private long keepTenure(long nowNs) {
    if (proposer.stalledNs() > patienceNs) {
      endTenure("it has committed nothing for " + patienceNs / 1_000_000 + " ms");
    } else if (proposer.stalledNs() > settings.failureTimeoutNs() && log.aloneInReserve()) {
      endTenure("its data disk has no room for the log");
    }
    if (!proposer.joined()) {
      if (nowNs >= joinAtNs && log.serving() && state.position() >= log.commitPosition()) {
        joinAtNs = nowNs + settings.failureTimeoutNs();
        Input.Join join = Input.Join.of(state.tenure(site).generation(), state.version(), venues);
        toLeader(Proposal.of(site, joiningLife, Proposal.JOIN, join));
      }
      return nowNs + PULSE_GAP_NS;
    }
    if (!pulsing && nowNs >= readingAtNs) {
      readingAtNs = nowNs + READING_GAP_NS;
      GatewayClock clock = member.clock();

      proposer.propose(new Input.Reading(clock.readingNs(), clock.isSet(), clock.ownNs()));
    }
    if (!pulsing && nowNs >= pulseAtNs) {
      pulsing = true;
      pulse(nowNs);
    }
    return pulsing ? nowNs + PULSE_GAP_NS : pulseAtNs;
  }

  /** Each pulse says by when the next should be committed. */
  private void pulse(long nowNs) {
    boolean hasSuccessor = state.tenure(site.other()).present();
    long gapNs = state.feed().isOpen() && hasSuccessor ? TRADING_PULSE_GAP_NS : PULSE_GAP_NS;
    long commitNs = Math.max(0, Math.min(pulsedNs - pulseSentNs, patienceNs / 10));
    long nextDueNs =
        member.clock().timeNs() + member.clock().doubtNs() + Math.max(gapNs, commitNs) + commitNs;
    pulseSentNs = nowNs;
    pulseAtNs = nowNs + gapNs;
    proposer.propose(new Input.Pulse(member.reportsLogged(), nextDueNs), refusal -> onPulsed());
  }

  private void onPulsed() {
    pulsing = false;
    long nowNs = environment.nowNs();
    pulsedNs = nowNs;
    appliedPulseNs = pulseSentNs;
    Tenure other = state.tenure(site.other());
    if (!other.present() && state.logins().stream().noneMatch(login -> login.holding().isOpen())) {
      member.clock().onHeard(); // Nobody can be asked, and a Logon will tell the time.
    }
    eviction.onOwnPulse(state, nowNs);
  }

  private void endTenure(String why) {
    joiningLife = environment.random().nextLong() | 1;
    if (proposer.joined()) {
      environment.event(
          Event.Kind.PAUSE, About.NONE, "the gateway here closes its connections: " + why);
      pulsing = false;
      proposer.end();
      member.onTenureEnded();
    }
  }

  private void summarize(long nowNs) {
    long position = state.position();
    // A small disk may not last until the next is due, and a full one has no room for it.
    boolean crowded = unsummedBytes > Math.max(settings.segmentBytes(), log.dataRoomBytes() / 2);
    trimIfSafe(crowded || nowNs - summaryAtNs > ARCHIVE_PATIENCE_NS);
    boolean due =
        !summing
            && (nowNs >= summaryAtNs || crowded)
            && position > 0
            && position <= log.applicablePosition();
    if (!state.saveOrders(SAVED_IN_A_ROUND + applied, due) || !due) {
      return;
    }
    summaryAtNs = nowNs + SUMMARY_GAP_NS + state.openOrders() * SUMMARY_GAP_PER_ORDER_NS;
    unsummedBytes = 0;
    summing = true;
    Supplier<byte[]> summary = state.summary();
    BooleanSupplier fillsAreKept = member.keepForgottenFills();
    summaries.submit(
        summary::get,
        bytes -> {
          summed = new Summed(position, bytes, fillsAreKept);
          trimIfSafe(false);
        });
  }

  private void trimIfSafe(boolean pressed) {
    Summed ready = summed;
    if (ready != null && (pressed || ready.fillsAreKept.getAsBoolean())) {
      summed = null;
      summing = false;
      log.trim(ready.position, ready.bytes);
    }
  }

  private final class Owner implements ReplicatedLog.Owner {
    @Override
    public void onSyncEnded() {
      if (sequencer != null) {
        sequencer.flush();
      }
    }

    @Override
    public boolean useful() {
      return member.reachesVenue();
    }

    @Override
    public void checkSummary(byte[] summary) {
      GatewayState.check(summary);
    }

    @Override
    public void onForwarded(DirectBuffer buffer, int offset, int length) {
      // What cannot be read must not get into the log, where it would stop both sites.
      Proposal.input(buffer, offset, length);
      MalformedException.check(
          Proposal.site(buffer, offset) == site.other(), "a proposal names another site");
      offer(buffer, offset, length);
    }

    /** The lanes' audit trail has every order and outcome, so nothing is kept for good here. */
    @Override
    public void beforeExpiry(long first, long last, Iterable<Batch> batches) {}
  }
}
