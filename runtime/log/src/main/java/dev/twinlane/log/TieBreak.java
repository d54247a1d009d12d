package dev.twinlane.log;

import dev.twinlane.io.About;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Event;
import dev.twinlane.io.Site;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.log.frame.Flags;
import dev.twinlane.log.store.PatientWrites;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The witness's one choice, for all lanes, when the sites cannot hear each other. Without it each
 * site would keep the lanes that it leads, and both would trade. No commit's safety depends on it,
 * so it takes effect before it is saved.
 *
 * <p>While a split lasts the choice may pass to the other site, but never to nobody.
 */
final class TieBreak {
  private static final String FILE = "tie-break";
  private static final Codec<Stored> CODEC = Codec.of(Stored.class);
  private static final int HEALED_TIMEOUTS = 5;
  private static final int UNFIT_TIMEOUTS = 3;

  private static final long LONGEST_BACK_OFF_NS = 8_000_000_000L;
  private static final long SPLIT_REMEMBERED_NS = 30_000_000_000L;

  /** TCP resends a lost packet within this. The {@link BatchRelay} covers such a silence. */
  private static final long LOST_PACKET_NS = 215_000_000L;

  /** After a start, the chosen site has this long to dial in before it counts as failed. */
  private static final long START_GRACE_NS = 3_000_000_000L;

  /** A chosen site whose backlog shrinks this often is catching up. */
  private static final long FETCH_PAUSE_NS = 1_000_000_000L;

  private final Environment environment;
  private final List<Member> lanes;
  private final long timeoutNs;
  private final PatientWrites writes;
  private final ReconnectGrace reconnectGrace;
  private long graceEndsNs;
  private @Nullable Site chosen;
  private Stored saved;
  private boolean writing;
  private final List<SplitWatch> splitWatches = new ArrayList<>();

  /** Stands in for the choice while a site that comes back may be about to find the other. */
  private @Nullable Site provisional;

  /** The provisional choice, once it has led a lane. It may hold leases though it is deposed. */
  private @Nullable Site helped;

  /** Whether the choice fell to the chosen site only because the other had failed. */
  private boolean standIn;

  /** What the chosen site lacked at the last look, and how fit it was before it began to fetch. */
  private long backlog;

  private int fitnessAtRest;
  private long fetchesUntilNs;

  /** The last time at which there was no reason to change the choice. */
  private long settledNs;

  private Reason reason = Reason.NONE;

  /**
   * How long the chosen site has failed for in all, since it last led every lane. Lapses that are
   * each too short to end the choice can still keep it from ever being elected.
   */
  private long lapsedNs;

  /** How long a link that has split before must hold before the choice ends. */
  private long backOffNs;

  /** The last time at which the other site could trade no better than the chosen one. */
  private long matchedNs;

  private long healedNs = Long.MIN_VALUE / 2;

  TieBreak(Environment environment, long timeoutNs, List<Member> lanes) throws IOException {
    this.environment = environment;
    this.lanes = lanes;
    this.timeoutNs = timeoutNs;
    this.writes = new PatientWrites(environment, environment.background(FILE));
    this.reconnectGrace = new ReconnectGrace(lanes, splitPatienceNs());
    this.graceEndsNs = environment.nowNs() + START_GRACE_NS;
    saved =
        SmallFiles.read(environment.disk(), FILE)
            .map(CODEC::fromBytes)
            .orElse(new Stored(List.of()));
    chosen = saved.chosen().stream().findAny().orElse(null);
  }

  /** Returns the site that was chosen for a split that is proven. */
  @Nullable Site chosen() {
    return chosen;
  }

  /** Returns the only site that the witness may help now, or null if it may help both. */
  @Nullable Site favoured() {
    return chosen != null ? chosen : provisional;
  }

  /** Starts to look for splits, once every lane is there. */
  void start() {
    lanes.forEach(lane -> splitWatches.add(new SplitWatch(List.of(lane), splitPatienceNs())));
    if (lanes.size() > 1) {
      splitWatches.add(new SplitWatch(lanes, splitPatienceNs()));
    }
  }

  /** Returns whether it has changed whom the witness may help. */
  boolean poll(long nowNs) {
    writes.poll(nowNs);
    Site before = favoured();
    decide(nowNs);
    boolean news = before != favoured();
    for (int i = 0; i < lanes.size(); i++) {
      for (Peer peer : lanes.get(i).peers) {
        news |= peer.weighed != peer.inTouch();
        peer.weighed = peer.inTouch();
      }
    }
    return news;
  }

  private void decide(long nowNs) {
    SplitWatch.Stage stage = watch(nowNs);
    boolean comingBack = reconnectGrace.watch(nowNs);
    if (chosen != null) {
      review(chosen, stage, nowNs);
    } else if (stage == SplitWatch.Stage.PROVEN) {
      long longerNs = Math.min(8 * HEALED_TIMEOUTS * timeoutNs, LONGEST_BACK_OFF_NS);
      backOffNs = nowNs - healedNs < SPLIT_REMEMBERED_NS ? longerNs : 0;
      choose(candidate());
    } else if (comingBack) {
      provisional = provisional != null && mayTrade(provisional) ? provisional : candidate();
    } else if (stage == SplitWatch.Stage.NONE) {
      provisional = null;
    } else {
      provisional = provisionalCandidate();
    }
    helped = provisional != null && mayTrade(provisional) ? provisional : null;
  }

  /** Returns the furthest stage that any split has reached. */
  private SplitWatch.Stage watch(long nowNs) {
    SplitWatch.Stage furthest = SplitWatch.Stage.NONE;
    for (int i = 0; i < splitWatches.size(); i++) {
      SplitWatch.Stage stage = splitWatches.get(i).watch(nowNs);
      furthest = stage.compareTo(furthest) > 0 ? stage : furthest;
    }
    return furthest;
  }

  private void review(Site current, SplitWatch.Stage stage, long nowNs) {
    watchBacklog(current, nowNs);
    Reason present = reasonToEnd(current, stage, nowNs);
    if (present != reason) {
      lapsedNs = reason == Reason.FAILED ? nowNs - settledNs : lapsedNs;
      settledNs = present == Reason.FAILED ? nowNs - lapsedNs : nowNs;
      reason = present;
    }
    if (lanesLed(current) == lanes.size()) {
      lapsedNs = 0;
    }
    boolean outdone =
        reason == Reason.HEALED
            && able(current.other())
            && fitness(current.other()) > fitness(current);
    matchedNs = outdone ? matchedNs : nowNs;
    // The wait for a healed link to prove itself must not shut out the only site that can trade.
    boolean shutsOut =
        outdone && (fitness(current) == 0 || nowNs - matchedNs >= UNFIT_TIMEOUTS * timeoutNs);
    if (reason == Reason.NONE || (!shutsOut && nowNs - settledNs < patienceNs(reason, current))) {
      return;
    }
    environment.event(
        Event.Kind.ELECTION,
        About.ALL,
        "the choice of " + current.label() + " has ended: " + reason.text);
    if (reason == Reason.HEALED || healed(current) || !able(current.other())) {
      chosen = null;
      healedNs = nowNs;
      splitWatches.forEach(SplitWatch::forgetSites);
      save();
    } else {
      choose(current.other());
      standIn = reason == Reason.FAILED;
    }
    reason = Reason.NONE;
  }

  private void choose(Site site) {
    chosen = site;
    provisional = null;
    standIn = false;
    lapsedNs = 0;
    backlog = backlog(site);
    fitnessAtRest = fitness(site);
    fetchesUntilNs = environment.nowNs() + FETCH_PAUSE_NS;
    environment.alarm(
        "the sites cannot hear each other; " + site.label() + " is chosen to lead all lanes");
    save();
  }

  /**
   * Prefers a site that already leads a lane. Lanes connect one by one, so it may be trading before
   * it is {@link #able} in all.
   */
  private Site provisionalCandidate() {
    for (Site site : Site.values()) {
      if (mayTrade(site) && !able(site) && (site == provisional || !leadsAny(site.other()))) {
        return site;
      }
    }
    return candidate();
  }

  /** A provisional choice is kept once it leads a lane, and so may be trading. */
  private Site candidate() {
    Site site = provisional;
    if (site != null && able(site) && mayTrade(site)) {
      return site;
    }
    return merit(Site.SOUTH) > merit(Site.NORTH) ? Site.SOUTH : Site.NORTH;
  }

  private long splitPatienceNs() {
    return Math.max(timeoutNs / 2, Math.min(5 * timeoutNs, LOST_PACKET_NS - timeoutNs));
  }

  private long patienceNs(Reason why, Site site) {
    return switch (why) {
      case HEALED -> Math.max(HEALED_TIMEOUTS * timeoutNs, backOffNs);
      // A site reports a stalled disk itself, so no lost packet can feign that.
      case UNFIT -> (lanesWith(site, Flags.STALLED) > 0 ? 1 : UNFIT_TIMEOUTS) * timeoutNs;
      case BEHIND -> leadsAny(site) ? UNFIT_TIMEOUTS * timeoutNs : 0;
      // One lost packet, or as short a pause, must not make both sites trade in one split.
      case FAILED -> Math.max(timeoutNs, splitPatienceNs());
      case NONE -> 0;
    };
  }

  private Reason reasonToEnd(Site site, SplitWatch.Stage stage, long nowNs) {
    // A backlog that fills the link makes its site look late, and even deaf.
    boolean fetching = nowNs < fetchesUntilNs && heardInEveryLane(site);
    if (!able(site) && !fetching) {
      // With a log node lost at each site, each must lead the lanes that are left to it.
      boolean shutsOut = stage == SplitWatch.Stage.NONE && aloneInALane(site.other());
      return (able(site.other()) || shutsOut) && nowNs >= graceEndsNs ? Reason.FAILED : Reason.NONE;
    }
    graceEndsNs = 0;
    if (healed(site.other())) {
      return Reason.HEALED;
    }
    if (!able(site.other())) {
      return Reason.NONE;
    }
    int lead = fitness(site.other()) - (fetching ? fitnessAtRest : fitness(site));
    if (standIn && lead >= 0 && backlog > 2 * backlog(site.other())) {
      return Reason.BEHIND;
    }
    return lead > 0 ? Reason.UNFIT : Reason.NONE;
  }

  private void watchBacklog(Site site, long nowNs) {
    long left = backlog(site);
    fetchesUntilNs = left == 0 ? 0 : left < backlog ? nowNs + FETCH_PAUSE_NS : fetchesUntilNs;
    backlog = left;
  }

  /** Returns how many entries a site must fetch from here before it can lead every lane. */
  private long backlog(Site site) {
    long entries = 0;
    for (int i = 0; i < lanes.size(); i++) {
      Member lane = lanes.get(i);
      Peer peer = lane.peers[site.ordinal()];
      entries += leads(lane, peer) ? 0 : Math.max(0, lane.store.last() - peer.last);
    }
    return entries;
  }

  private boolean heardInEveryLane(Site site) {
    for (int i = 0; i < lanes.size(); i++) {
      Peer peer = lanes.get(i).peers[site.ordinal()];
      if (peer.session.link() == null || !peer.heardWithin(timeoutNs)) {
        return false;
      }
    }
    return true;
  }

  private boolean leadsAny(Site site) {
    return lanesLed(site) > 0;
  }

  private boolean mayTrade(Site site) {
    return leadsAny(site) || (site == helped && inTouchInAnyLane(site));
  }

  private boolean inTouchInAnyLane(Site site) {
    for (int i = 0; i < lanes.size(); i++) {
      if (lanes.get(i).peers[site.ordinal()].active()) {
        return true;
      }
    }
    return false;
  }

  private int lanesLed(Site site) {
    int led = 0;
    for (int i = 0; i < lanes.size(); i++) {
      Peer peer = lanes.get(i).peers[site.ordinal()];
      led += peer.active() && leads(lanes.get(i), peer) ? 1 : 0;
    }
    return led;
  }

  private boolean aloneInALane(Site site) {
    for (int i = 0; i < lanes.size(); i++) {
      Peer[] sites = lanes.get(i).peers;
      if (sites[site.ordinal()].active() && !sites[site.other().ordinal()].active()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the sites hear each other again. Lanes whose log node is down do not count, or
   * one dead node would keep the site's others shut out.
   */
  private boolean healed(Site other) {
    boolean anyJoined = false;
    for (int i = 0; i < lanes.size(); i++) {
      Member lane = lanes.get(i);
      if (SplitWatch.joined(lane)) {
        anyJoined = true;
      } else if (lane.peers[other.ordinal()].heardWithin(timeoutNs)) {
        return false;
      }
    }
    return anyJoined;
  }

  /** Ranks a site by whether it could lead, then whether it can trade, then the lanes it leads. */
  private int merit(Site site) {
    int led = 0;
    for (Member lane : lanes) {
      led += ledLast(lane, lane.peers[site.ordinal()]) ? 1 : 0;
    }
    int wanted = lanesWith(site, Flags.DRAINED) == 0 ? 1 : 0;
    return ((able(site) ? 8 : 0) + 2 * fitness(site) + wanted) * (lanes.size() + 1) + led;
  }

  /** While nobody leads, as when the witness comes back, the longer log shows who did. */
  private static boolean ledLast(Member lane, Peer site) {
    Peer other = lane.thirdOf(site);
    boolean ahead =
        site.lastTerm == other.lastTerm ? site.last > other.last : site.lastTerm > other.lastTerm;
    return leads(lane, site) || (ahead && !leads(lane, other));
  }

  private static boolean leads(Member lane, Peer site) {
    return site.has(Flags.LEADER) && site.term == lane.ballot.term();
  }

  /** Returns whether a site is in touch in every lane, and lacks nothing that was dropped here. */
  private boolean able(Site site) {
    for (int i = 0; i < lanes.size(); i++) {
      Member lane = lanes.get(i);
      Peer peer = lane.peers[site.ordinal()];
      if (!peer.active() || (!peer.has(Flags.LEADER) && lane.cannotSupply(peer))) {
        return false;
      }
    }
    return true;
  }

  /** Returns 3 if a site can trade in time, 2 if only late, 1 if it only has its inputs, else 0. */
  private int fitness(Site site) {
    if (!inEveryLane(site, Flags.FIT) || deliversTooLate(site)) {
      return 0;
    }
    return !inEveryLane(site, Flags.USEFUL) ? 1 : inEveryLane(site, Flags.PROMPT) ? 3 : 2;
  }

  private boolean deliversTooLate(Site site) {
    // A leader that fetches a backlog of ticks fills the link that all its lanes share, so it only
    // seems late.
    if (site == chosen && lanesWith(site, Flags.DRAWS_BACKLOG) > 0) {
      return false;
    }
    for (int i = 0; i < lanes.size(); i++) {
      Peer[] sites = lanes.get(i).peers;
      long otherNs = sites[site.other().ordinal()].deliveryNs();
      if (Timings.tooLate(sites[site.ordinal()].deliveryNs(), otherNs)) {
        return true;
      }
    }
    return false;
  }

  private boolean inEveryLane(Site site, int flag) {
    return lanesWith(site, flag) == lanes.size();
  }

  private int lanesWith(Site site, int flag) {
    int count = 0;
    for (int i = 0; i < lanes.size(); i++) {
      count += lanes.get(i).peers[site.ordinal()].has(flag) ? 1 : 0;
    }
    return count;
  }

  /** One write is under way at a time, and the next takes the latest choice. */
  private void save() {
    Stored latest = new Stored(chosen == null ? List.of() : List.of(chosen));
    if (writing || latest.equals(saved)) {
      return;
    }
    writing = true;
    saved = latest;
    writes.submit(
        () -> SmallFiles.write(environment.disk(), FILE, CODEC.toBytes(latest)),
        () -> {
          writing = false;
          save();
        });
  }

  private enum Reason {
    NONE(""),
    HEALED("the split has healed"),
    FAILED("it has failed"),
    UNFIT("it cannot trade"),
    BEHIND("it has yet to catch up, and the other site is back");

    final String text;

    Reason(String text) {
      this.text = text;
    }
  }

  /** The file's content: one site or none. Its tag is the format's version. */
  record Stored(List<Site> chosen) {}
}
