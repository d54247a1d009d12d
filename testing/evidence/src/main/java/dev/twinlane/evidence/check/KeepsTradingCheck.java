package dev.twinlane.evidence.check;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.twinlane.evidence.Arrival;
import dev.twinlane.evidence.Conditions;
import dev.twinlane.evidence.Emitters;
import dev.twinlane.evidence.Fault;
import dev.twinlane.evidence.HealthLog;
import dev.twinlane.evidence.Replayed;
import dev.twinlane.evidence.Span;
import dev.twinlane.evidence.Table;
import dev.twinlane.evidence.Words;
import dev.twinlane.output.Spelling;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * P9: each intent that had a healthy {@link WayToOrder} reached the exchange in time, and the
 * status and an alert told of each strategy that stood still. In a run with no fault, nothing
 * excuses an expiry.
 */
public final class KeepsTradingCheck extends Check {
  /** A strategy whose intents wait this long does not trade, whatever their age limits. */
  private static final long OUTAGE_NS = 2_000_000_000;

  /** Waits that follow each other this closely, with no order between them, are one outage. */
  private static final long GAP_NS = 500_000_000;

  /** A halt may latch on a worker this long before the log has it. */
  private static final long LATCHED_NS = 3_000_000_000L;

  private static final int TIMEOUTS_PER_FAILOVER = 4;

  private record Place(int lane, Set<Integer> workers) {}

  private final Conditions run;
  private final Replayed log;
  private final HealthLog health;
  private final Takeovers takeovers;
  private final long failoverNs;
  private final long[] takenNs;
  private final NavigableSet<Long> changesNs = new TreeSet<>();
  private final List<List<WayToOrder>> waysByStrategy;
  private long owed;
  private long missed;
  private long starved;
  private long outages;
  private long untold;
  private long expiredBesideAWay;
  private long expiredWithNoWay;
  private long expiredExcused;

  public KeepsTradingCheck(Conditions run, Replayed log, HealthLog health, Takeovers takeovers) {
    super(Promise.P9);
    this.run = run;
    this.log = log;
    this.health = health;
    this.takeovers = takeovers;
    failoverNs = failoverNs(run);
    takenNs = new long[log.intents.size()];
    Arrays.fill(takenNs, Fault.NEVER);
    run.faults().forEach(fault -> changesNs.addAll(List.of(fault.startNs(), fault.endNs())));
    Map<Place, List<WayToOrder>> ways = new HashMap<>();
    long stateBytes = log.strategies.stream().mapToLong(Replayed.Deployed::stateBytes).sum();
    Recovery recovery = new Recovery(health, stateBytes);
    Stranding stranding = new Stranding(run, log);
    waysByStrategy =
        log.strategies.stream()
            .map(KeepsTradingCheck::place)
            .map(
                place ->
                    ways.computeIfAbsent(
                        place, s -> WayToOrder.of(run, recovery, stranding, s.lane, s.workers)))
            .toList();
  }

  /** Returns how long one may take. Its fence waits its turn among the exchange's reports. */
  static long failoverNs(Conditions run) {
    return TIMEOUTS_PER_FAILOVER * run.failureTimeoutNs() + run.reportDelayNs();
  }

  @Override
  public void onOrder(Arrival.OfOrder order) {
    Replayed.Intent intent = order.intent();
    if (intent != null && order.taken()) {
      takenNs[intent.index()] = Math.min(takenNs[intent.index()], order.at().timeNs());
    }
  }

  @Override
  String conclude() {
    // What the gateway rejects by itself has no time at the venue. P1 judges those.
    List<Replayed.Intent> sendable =
        log.intents.stream()
            .filter(i -> takenNs[i.index()] != Fault.NEVER || !i.outcome().equals(Words.REJECTED))
            .toList();
    sendable.forEach(this::checkTaken);
    sendable.stream()
        .collect(Collectors.groupingBy(intent -> intent.strategy().index()))
        .values()
        .forEach(this::checkOutagesTold);
    if (starved > owed) {
      breach(
          Table.HEALTH.file,
          "this machine had too few cores for %s intents, and only %s could be judged"
              .formatted(Spelling.count(starved), Spelling.count(owed)));
    }
    return "Of "
        + Spelling.count(log.intents.size())
        + " intents, "
        + Spelling.count(owed)
        + " had a healthy way, and the exchange took each of those in time; the status told of "
        + Spelling.count(outages)
        + " longer outages of a strategy"
        + (starved == 0
            ? ""
            : "; "
                + Spelling.count(starved)
                + " were late while this machine had too few cores for any way");
  }

  /** Call it after {@link #verdict}. */
  public void writeTo(ObjectNode figures) {
    figures
        .putObject("healthy_way")
        .put("intents", owed)
        .put("missed", missed)
        .put("missed_while_starved", starved)
        .put("outages", outages)
        .put("outages_untold", untold);
    figures
        .putObject("expired")
        .put("beside_a_healthy_way", expiredBesideAWay)
        .put("with_no_healthy_way", expiredWithNoWay)
        .put("excused", expiredExcused);
  }

  /** Says how many intents expired, and how each counted. Call it after {@link #verdict}. */
  public String expiries() {
    long expired = expiredBesideAWay + expiredWithNoWay + expiredExcused;
    String all = "Of " + Spelling.count(log.intents.size()) + " intents, ";
    return expired == 0
        ? all + "none expired."
        : "%s%s expired: %s beside a healthy way, %s with none, and %s excused."
            .formatted(
                all,
                Spelling.count(expired),
                Spelling.count(expiredBesideAWay),
                Spelling.count(expiredWithNoWay),
                Spelling.count(expiredExcused));
  }

  private void checkTaken(Replayed.Intent intent) {
    boolean unsent = takenNs[intent.index()] == Fault.NEVER;
    long waitNs = takenNs[intent.index()] - Math.max(0, knownNs(intent));
    if (!unsent && waitNs <= OUTAGE_NS) {
      owed += healthyWays(intent).findAny().isPresent() ? 1 : 0;
      return;
    } else if (isHeldOnPurpose(intent)) {
      return;
    }
    int expired = unsent ? 1 : 0;
    Optional<WayToOrder> way = healthyWays(intent).filter(w -> !isStarved(w, intent)).findFirst();
    if (unsent && run.faults().isEmpty()) {
      expiredBesideAWay++;
      miss(intent, "was never sent, though the run had no fault");
    } else if (healthyWays(intent).findAny().isEmpty()) {
      expiredWithNoWay += expired;
    } else if (isExcused(intent)) {
      expiredExcused += expired;
    } else if (way.isEmpty()) {
      expiredExcused += expired;
      starved++;
    } else {
      expiredBesideAWay += expired;
      String fate = unsent ? "was never sent" : "waited " + Words.millis(waitNs);
      miss(intent, fate + ", though " + way.get() + " was healthy");
    }
  }

  private void miss(Replayed.Intent intent, String how) {
    owed++;
    missed++;
    breach(
        intent.place(),
        "an intent of %s from %s %s"
            .formatted(intent.strategy().name(), Words.seconds(intent.causeTimeNs()), how));
  }

  /**
   * Returns the ways that were open throughout an intent's life, and quick enough for its age
   * limit. When a fault begins or ends, that limit must also leave time for a failover, whose fence
   * waits its turn among the exchange's reports.
   */
  private Stream<WayToOrder> healthyWays(Replayed.Intent intent) {
    Span life = life(intent);
    if (takeovers.hold(intent.strategy(), life)) {
      return Stream.empty();
    }
    long leftNs = leftNs(intent, false);
    return waysByStrategy.get(intent.strategy().index()).stream()
        .filter(way -> way.worstNs(life) <= Math.min(WayToOrder.GOOD_TIME_NS, leftNs));
  }

  /** Returns how long a way may take, if it is to bring an intent to the exchange in time. */
  private long leftNs(Replayed.Intent intent, boolean upset) {
    Span life = life(intent);
    boolean steady = !upset && changesNs.subSet(life.fromNs() - failoverNs, life.toNs()).isEmpty();
    return life.toNs() - knownNs(intent) - Holds.ALLOWANCE_NS - (steady ? 0 : failoverNs);
  }

  /**
   * Returns whether a way's waits for a core used up the time that was left. Waits as long as the
   * failure timeout can set off a failover too.
   */
  private boolean isStarved(WayToOrder way, Replayed.Intent intent) {
    Span life = life(intent);
    long starvedNs = way.starvedNs(health, new Span(life.fromNs() - failoverNs, life.toNs()));
    boolean upset = starvedNs >= run.failureTimeoutNs();
    return way.starves(health, life)
        && way.worstNs(life) + (upset ? starvedNs : way.starvedNs(health, life))
            > leftNs(intent, upset);
  }

  /** Returns whether a halt, the day's end, a full witness or its own code held an intent back. */
  private boolean isExcused(Replayed.Intent intent) {
    Span around = around(life(intent));
    return isHeldOnPurpose(intent)
        || health.found(HealthLog.Finding.ALERT, "WitnessFull", around)
        || health.found(HealthLog.Finding.SLOW_CODE, intent.strategy().name(), around);
  }

  /** What a halt or the day's end cancels has not expired. */
  private boolean isHeldOnPurpose(Replayed.Intent intent) {
    return isHalted(intent) || log.days.endNs(intent.causeTimeNs()) < life(intent).toNs();
  }

  /** Widens a span by what a backlog may last, and by the time between two looks. */
  private static Span around(Span span) {
    return new Span(span.fromNs() - OUTAGE_NS, span.toNs() + OUTAGE_NS);
  }

  private boolean isHalted(Replayed.Intent intent) {
    Span life = life(intent);
    return log.halts.catchesNs(intent) < life.toNs() + LATCHED_NS
        || run.faults().stream().anyMatch(fault -> fault.halts() && fault.inForce().overlaps(life));
  }

  /** Takes one strategy's intents, in log order. */
  private void checkOutagesTold(List<Replayed.Intent> intents) {
    List<Span> waits = new ArrayList<>();
    NavigableSet<Long> ordersNs = new TreeSet<>();
    for (Replayed.Intent intent : intents) {
      long fromNs = knownNs(intent);
      long toNs = takenNs[intent.index()];
      if (toNs != Fault.NEVER) {
        ordersNs.add(toNs);
      } else {
        toNs = isExcused(intent) ? fromNs : life(intent).toNs();
      }
      if (toNs > fromNs + WayToOrder.GOOD_TIME_NS) {
        waits.add(new Span(fromNs, toNs + GAP_NS));
      }
    }
    for (Span waiting : Span.union(waits)) {
      long fromNs = waiting.fromNs();
      long endNs = waiting.toNs() - GAP_NS;
      for (long orderNs : ordersNs.subSet(fromNs, endNs)) {
        checkTold(intents.get(0).strategy(), new Span(fromNs, orderNs));
        fromNs = orderNs;
      }
      checkTold(intents.get(0).strategy(), new Span(fromNs, endNs));
    }
  }

  /** The first look that comes 2 s into an outage is the last chance to tell of it. */
  private void checkTold(Replayed.Deployed strategy, Span outage) {
    Span first = new Span(outage.fromNs(), outage.fromNs() + OUTAGE_NS);
    long dueNs = health.nextLookNs(first.toNs() + health.statusStarvedNs(first));
    if (dueNs > outage.toNs() - GAP_NS) {
      return;
    }
    outages++;
    Span due = new Span(outage.fromNs(), dueNs + 1);
    if (!health.toldOfOutage(strategy, due)) {
      untold++;
      breach(
          Table.HEALTH.file,
          "%s could send nothing from %s to %s, and by %s the status and an alert had not said so"
              .formatted(
                  strategy.name(),
                  Words.seconds(outage.fromNs()),
                  Words.seconds(outage.toNs()),
                  Words.seconds(dueNs)));
    }
  }

  /** Returns the time from its cause until it expires, or until its strategy counts as stopped. */
  private Span life(Replayed.Intent intent) {
    long causeNs = causeNs(intent);
    long longestNs = knownNs(intent) - causeNs + OUTAGE_NS;
    return new Span(causeNs, causeNs + Math.max(0, Math.min(longestNs, intent.maxAgeNs())));
  }

  /** Returns when the exchange let its cause be known. */
  private long knownNs(Replayed.Intent intent) {
    return causeNs(intent) + (intent.cause().equals("report") ? run.reportDelayNs() : 0);
  }

  /** Evidence may hold any number, and sums of times must not overflow. */
  private static long causeNs(Replayed.Intent intent) {
    return Math.max(Long.MIN_VALUE / 2, Math.min(intent.causeTimeNs(), Long.MAX_VALUE / 2));
  }

  private static Place place(Replayed.Deployed strategy) {
    Stream<Integer> granted = strategy.grants().values().stream().map(Emitters.Worker::number);
    return new Place(
        strategy.lane(),
        Stream.concat(granted, Stream.of(strategy.worker())).collect(Collectors.toSet()));
  }
}
