package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.former.InheritedIntents;
import dev.twinlane.gateway.state.table.LongLongMap;
import dev.twinlane.gateway.state.table.SortedKeys;
import dev.twinlane.io.Since;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.VenueMessage;
import dev.twinlane.wire.VenueSymbols;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One strategy's epoch, its tracks, and its orders that are not finished. */
public final class Account {
  private static final int PRUNED_EVERY = 256;
  private static final int CHECKED_FOR_EACH_LEG = 3;

  public final int strategy;

  /** By venue, as far as it has used them. */
  final List<StrategyTrack> tracks = new ArrayList<>(1);

  final Shelf shelf;
  final OrderList orders;

  /** Only a {@link FormerRelease} uses it. */
  public final InheritedIntents inherited;

  /** Where its last fence came from. */
  public Site site = Site.NORTH;

  int lane;
  public int series;
  public String name = "";

  /** By venue, the numbers that its orders may name, as bits. */
  List<Long> profiles = List.of();

  public long epoch;
  public Right right = Right.REVOKED;

  /** Whether the gateway has given intents back to its emitter since it was last fenced. */
  boolean gaveBack;

  /** The intents that a leg which is yet to come may belong to. */
  private final LongLongMap firsts = new LongLongMap();

  /** The intents that a later leg has followed. Some may be finished. */
  private final LongLongMap followed = new LongLongMap();

  /** The last of those that was checked for being finished. */
  private long checkedId;

  /** The last of this epoch's intents that came too late. Its legs share that fate. */
  private long lateId = -1;

  /** Those of its orders that rest though they must end. */
  final OrderList uncancelled;

  /** Whether the router has it among those that {@link #waits wait}. */
  boolean isWaiting;

  /** How many {@link Sweeps} have yet to look at some of its orders. */
  int sweeps;

  /** What the holder of the epoch may do. The log stores these by position. */
  public enum Right {
    /** {@code FENCED} is yet to be reported. */
    FENCING,
    TRADING,
    REVOKED
  }

  record Saved(
      int strategy,
      int lane,
      int series,
      String name,
      List<Long> profiles,
      long epoch,
      Right right,
      boolean gaveBack,
      List<Long> firsts,
      long lateId,
      List<StrategyTrack.Saved> tracks,
      Site site,
      InheritedIntents.Saved inherited,
      @Since(2) List<Long> followed,
      @Since(8) long checkedId) {}

  Account(int strategy, Shelf shelf) {
    this(strategy, shelf, InheritedIntents.Saved.EMPTY);
  }

  private Account(int strategy, Shelf shelf, InheritedIntents.Saved inherited) {
    this.strategy = strategy;
    this.shelf = shelf;
    this.inherited = new InheritedIntents(inherited);
    orders = new OrderList(shelf);
    uncancelled = new OrderList(shelf);
  }

  Account(Saved saved, Shelf shelf) {
    this(saved.strategy, shelf, saved.inherited);
    lane = saved.lane;
    series = saved.series;
    name = saved.name;
    profiles = saved.profiles;
    epoch = saved.epoch;
    right = saved.right;
    gaveBack = saved.gaveBack;
    saved.firsts.forEach(firsts::add);
    lateId = saved.lateId;
    saved.followed.forEach(followed::add);
    site = saved.site;
    checkedId = saved.checkedId;
    saved.tracks.forEach(track -> tracks.add(new StrategyTrack(this, track)));
  }

  Saved saved() {
    List<StrategyTrack.Saved> savedTracks = new ArrayList<>(tracks.size());
    tracks.forEach(track -> savedTracks.add(track.saved()));
    return new Saved(
        strategy,
        lane,
        series,
        name,
        profiles,
        epoch,
        right,
        gaveBack,
        firsts.keys(),
        lateId,
        savedTracks,
        site,
        inherited.saved(),
        followed.keys(),
        checkedId);
  }

  /** A cancel or a replace has the symbol of its order, and so its track. */
  public StrategyTrack trackOf(Order order) {
    return track(venueOf(order));
  }

  /** Like {@link #trackOf}, but it changes nothing. */
  public StrategyTrack peekTrackOf(Order order) {
    int venue = venueOf(order);
    return venue < tracks.size() ? tracks.get(venue) : new StrategyTrack(this, venue);
  }

  private static int venueOf(Order order) {
    return Math.min(VenueSymbols.venueOf(order.symbol), VenueSymbols.MAX_VENUES);
  }

  public StrategyTrack track(int venue) {
    while (tracks.size() <= venue) {
      tracks.add(new StrategyTrack(this, tracks.size()));
    }
    return tracks.get(venue);
  }

  /** Lets the epoch trade, and returns what it takes over from earlier ones. */
  VenueMessage.Inherited beginTrading() {
    right = Right.TRADING;

    gaveBack = false;
    lateId = -1;
    tracks.forEach(track -> track.seenId = track.awaited().reduce(track.answeredId, Math::max));
    long[] awaited = tracks.stream().flatMapToLong(StrategyTrack::awaited).sorted().toArray();
    firsts.clear();
    Arrays.stream(awaited).forEach(firsts::add);
    long[] lastTaken = tracks.stream().mapToLong(track -> track.seenId).toArray();
    return new VenueMessage.Inherited(strategy, epoch, lastTaken, awaited);
  }

  void enqueue(Order intent, long timeNs) {
    long firstId = see(intent);
    if (firstId != lateId) {
      trackOf(intent).queue.add(intent, firstId, timeNs);
    }
  }

  /** From version 5, it forgets finished intents a few at a time. */
  void onLaterLeg(Order leg, boolean inSteps) {
    boolean isNew = followed.add(leg.id - 1);
    if (inSteps) {
      for (int i = 0; i < CHECKED_FOR_EACH_LEG && followed.size() > PRUNED_EVERY; i++) {
        int next = followed.higher(checkedId);
        checkedId = followed.key(next == SortedKeys.NONE ? followed.first() : next);
        unfollowIfFinished(checkedId);
      }
    } else if (isNew && followed.size() % PRUNED_EVERY == 0) {
      followed.keys().forEach(this::unfollowIfFinished);
    }
  }

  private void unfollowIfFinished(long id) {
    for (StrategyTrack track : tracks) {
      if (track.queue.holds(id)) {
        return;
      }
    }
    if (!orders.contains(id)) {
      followed.removeKey(id);
    }
  }

  /** An order has begun, or has ceased, to count as uncancelled. */
  void countUncancelled(LiveOrder order) {
    if (order.countsAsUncancelled) {
      uncancelled.add(order);
    } else {
      uncancelled.remove(order);
    }
  }

  boolean hasOrdersAt(int venue) {
    return venue < tracks.size() && !tracks.get(venue).orders.isEmpty();
  }

  /**
   * Returns what rests though it must end, if anything does. During a sweep, any order may be such.
   */
  @Nullable Uncancelled uncancelled() {
    OrderList such = sweeps > 0 ? orders : uncancelled;
    LiveOrder oldest = such.after(Long.MIN_VALUE);
    return oldest == null
        ? null
        : new Uncancelled(name, such.size(), oldest.ids.get(0), oldest.login.name());
  }

  /** See {@link CancelScope#takes}. */
  boolean isTaken(LiveOrder order, CancelScope scope, long untilNs) {
    return scope.takes(order.root, followed.containsKey(order.root.id), untilNs);
  }

  boolean hasQueuedCausedBy(long timeNs) {
    return tracks.stream()
        .anyMatch(
            track -> track.queue.newestFirst().anyMatch(one -> one.intent().causeTimeNs <= timeNs));
  }

  /** Notes its emitter's next intent, and returns the ID of that one's first leg. */
  public long see(Order intent) {
    int before = intent.linked ? firsts.lower(intent.id) : SortedKeys.NONE;
    long firstId = before == SortedKeys.NONE ? intent.id : firsts.key(before);
    firsts.removeBelow(firstId);
    firsts.add(firstId);
    trackOf(intent).seenId = intent.id;

    return firstId;
  }

  void dropLaterLegs(long firstId) {
    lateId = Math.max(lateId, firstId);
    tracks.forEach(track -> track.queue.removeLaterLegs(firstId));
  }

  /**
   * Returns whether a first leg at another venue may yet be cancelled unsent. On its own track a
   * later leg need not wait, since it would die with the first.
   */
  boolean isInDoubtElsewhere(long firstId, StrategyTrack here) {
    for (StrategyTrack track : tracks) {
      if (track != here && track.holds(firstId)) {
        return true;
      }
    }
    return false;
  }

  /** A member that does not know the venue yet names no profiles for it. */
  boolean hasProfile(int venue, int profile) {
    return venue < profiles.size() ? (profiles.get(venue) >>> profile & 1) != 0 : profile == 0;
  }

  boolean hasSent(long id) {
    return tracks.stream().anyMatch(track -> id <= Math.max(track.seenId, track.answeredId));
  }

  public boolean hasQueued() {
    for (StrategyTrack track : tracks) {
      if (!track.queue.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  void clearQueues() {
    tracks.forEach(track -> track.queue.clear());
  }

  /** Returns whether it waits for something that time, an answer or a login may bring. */
  boolean waits() {
    for (int i = 0; i < tracks.size(); i++) {
      if (!tracks.get(i).queue.isEmpty() || !tracks.get(i).refusals.isEmpty()) {
        return true;
      }
    }
    return right == Right.FENCING;
  }

  public String clientOrderId(Order intent) {
    return OrderIds.text(series, lane, strategy, intent.id);
  }
}
