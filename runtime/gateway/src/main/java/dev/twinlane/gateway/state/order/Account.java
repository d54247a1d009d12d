package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.former.InheritedIntents;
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
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One strategy's epoch, its tracks, and its orders that are not finished. */
public final class Account {
  private static final int PRUNED_EVERY = 256;

  public final int strategy;

  /** By venue, as far as it has used them. */
  final List<StrategyTrack> tracks = new ArrayList<>(1);

  /** By the ID of their first intent. */
  public final TreeMap<Long, LiveOrder> orders = new TreeMap<>();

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
  private final TreeSet<Long> firsts = new TreeSet<>();

  /** The intents that a later leg has followed. Some may be finished. */
  private final TreeSet<Long> followed = new TreeSet<>();

  /** The last of this epoch's intents that came too late. Its legs share that fate. */
  private long lateId = -1;

  /** How many of its orders rest though they must end, and an ID that none of those precedes. */
  private int uncancelled;

  private long uncancelledFrom = Long.MAX_VALUE;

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
      @Since(2) List<Long> followed) {}

  Account(int strategy) {
    this.strategy = strategy;
    inherited = new InheritedIntents(InheritedIntents.Saved.EMPTY);
  }

  Account(Saved saved) {
    strategy = saved.strategy;
    lane = saved.lane;
    series = saved.series;
    name = saved.name;
    profiles = saved.profiles;
    epoch = saved.epoch;
    right = saved.right;
    gaveBack = saved.gaveBack;
    firsts.addAll(saved.firsts);
    lateId = saved.lateId;
    followed.addAll(saved.followed);
    site = saved.site;
    inherited = new InheritedIntents(saved.inherited);
    saved.tracks.forEach(track -> tracks.add(new StrategyTrack(this, track)));
  }

  Saved saved() {
    return new Saved(
        strategy,
        lane,
        series,
        name,
        profiles,
        epoch,
        right,
        gaveBack,
        List.copyOf(firsts),
        lateId,
        tracks.stream().map(StrategyTrack::saved).toList(),
        site,
        inherited.saved(),
        List.copyOf(followed));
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

  void enqueue(Order intent, byte[] bytes, long timeNs) {
    long firstId = see(intent);
    if (firstId != lateId) {
      trackOf(intent).queue.add(intent, firstId, bytes, timeNs);
    }
  }

  /** From version 5, it forgets finished intents only once they are at least half of all. */
  void onLaterLeg(Order leg, boolean prunesSeldom) {
    if (followed.add(leg.id - 1)
        && followed.size() % PRUNED_EVERY == 0
        && (!prunesSeldom
            || followed.size()
                > 2
                    * tracks.stream()
                        .mapToInt(one -> one.orders.size() + one.queue.size())
                        .sum())) {
      followed.removeIf(
          id -> !orders.containsKey(id) && tracks.stream().noneMatch(one -> one.queue.holds(id)));
    }
  }

  /** An order has begun, or has ceased, to count as uncancelled. */
  void countUncancelled(LiveOrder order) {
    uncancelled += order.countsAsUncancelled ? 1 : -1;
    uncancelledFrom =
        uncancelled == 0
            ? Long.MAX_VALUE
            : order.countsAsUncancelled
                ? Math.min(uncancelledFrom, order.root.id)
                : uncancelledFrom;
  }

  boolean hasOrdersAt(int venue) {
    return venue < tracks.size() && !tracks.get(venue).orders.isEmpty();
  }

  /**
   * Returns what rests though it must end, if anything does. During a sweep, any order may be such.
   */
  @Nullable Uncancelled uncancelled() {
    if (sweeps > 0 && !orders.isEmpty()) {
      LiveOrder oldest = orders.firstEntry().getValue();
      return new Uncancelled(name, orders.size(), oldest.ids.get(0), oldest.login.name());
    } else if (uncancelled > 0) {
      for (LiveOrder order : orders.tailMap(uncancelledFrom).values()) {
        if (order.countsAsUncancelled) {
          uncancelledFrom = order.root.id;
          return new Uncancelled(name, uncancelled, order.ids.get(0), order.login.name());
        }
      }
    }
    return null;
  }

  /** See {@link CancelScope#takes}. */
  boolean isTaken(LiveOrder order, CancelScope scope, long untilNs) {
    return scope.takes(order.root, followed.contains(order.root.id), untilNs);
  }

  boolean hasQueuedCausedBy(long timeNs) {
    return tracks.stream()
        .anyMatch(
            track ->
                track
                    .queue
                    .newestFirst()
                    .anyMatch(one -> OrderBytes.read(one.intent()).causeTimeNs <= timeNs));
  }

  /** Notes its emitter's next intent, and returns the ID of that one's first leg. */
  public long see(Order intent) {
    long firstId =
        intent.linked ? Objects.requireNonNullElse(firsts.lower(intent.id), intent.id) : intent.id;
    firsts.headSet(firstId).clear();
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
    return right == Right.FENCING
        || hasQueued()
        || tracks.stream().anyMatch(track -> !track.refusals.isEmpty());
  }

  public String clientOrderId(Order intent) {
    return OrderIds.text(series, lane, strategy, intent.id);
  }
}
