package dev.twinlane.node.lane.grant;

import dev.twinlane.io.MoveReason;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.Emission;
import dev.twinlane.node.admin.WorkerPath;
import dev.twinlane.node.lane.state.GrantState;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.node.link.Renewal;
import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.VenueSymbols;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Tells operators, as of one moment, which strategies can send and which part is at fault. */
public record EmissionReport(LaneState state, WorkerHealth health, long nowNs) {
  /** Returns the paths of the workers that host strategies and have been heard. */
  public List<WorkerPath> paths() {
    List<WorkerPath> paths = new ArrayList<>();
    int[] hosts = state.strategies().stream().mapToInt(StrategyRecord::worker).distinct().toArray();
    for (int worker : hosts) {
      for (Site site : Site.values()) {
        WorkerHealth.Vitals vitals = health.at(site, worker);
        Renewal last = vitals.latest();
        if (vitals.heardNs() != 0) {
          paths.add(
              new WorkerPath(
                  Names.worker(site, worker),
                  nowNs - vitals.heardNs(),
                  last.delayNs == Renewal.UNMEASURED_NS ? 0 : last.delayNs,
                  last.echoNs,
                  last.waitingNs,
                  sickness(site, worker)));
        }
      }
    }
    return paths;
  }

  public Emission of(StrategyRecord strategy, boolean flowing) {
    return of(strategy, flowing, List.of());
  }

  /** {@code lostFeeds} are the named feeds of its symbols that the lane has given up. */
  public Emission of(StrategyRecord strategy, boolean flowing, List<String> lostFeeds) {
    GrantState right = strategy.right;
    WorkerHealth.Vitals emitter = health.at(right.site(), strategy.worker());
    boolean measured =
        right.holder() == emitter.holder() && emitter.measured(strategy.number(), nowNs);
    return new Emission(
        measured ? emitter.latest().delayNs(strategy.number()) : -1,
        obstacle(strategy),
        flowing,
        right.holder() == 0
                || right.site() == strategy.deployment.home()
                || strategy.current().retired()
            ? ""
            : whyAway(strategy),
        state.feedSilentSinceNs != 0 || !lostFeeds.isEmpty(),
        strategy.expiries.goOn(state.timeNs),
        VenueSymbols.venuesOf(strategy.deployment.symbols()),
        state.tradesAfterHours(strategy),
        state.version() >= NamedFeed.TOLD_SINCE ? lostFeeds : List.of());
  }

  private String obstacle(StrategyRecord strategy) {
    GrantState right = strategy.right;
    String suspension = state.suspension(strategy);
    if (!suspension.isEmpty()) {
      return suspension;
    } else if (strategy.isBetweenLanes() || state.barsEmitter(strategy)) {
      return "it " + strategy.describeCrossing();
    }
    Site site = right.holder() == 0 ? strategy.deployment.home() : right.site();
    WorkerHealth.Vitals vitals = health.at(site, strategy.worker());
    String name = Names.worker(site, strategy.worker());
    long delayNs = vitals.latest().delayNs(strategy.number());
    String symptom;
    if (!vitals.ready(strategy.number(), nowNs)) {
      return unready(strategy, site);
    } else if (right.holder() != vitals.holder()) {
      symptom = "it awaits a grant";
    } else if (!vitals.latest().leased) {
      symptom = name + " has no lease";
    } else if (!vitals.fenced(strategy)) {
      symptom = name + " awaits the answer to its fence";
    } else if (vitals.tooLateFor(strategy)) {
      symptom = "its orders would be " + ms(delayNs) + " old, and expire";
    } else {
      return "";
    }
    String cause = sickness(site, strategy.worker());
    return cause.isEmpty() ? symptom : symptom + ": " + cause;
  }

  private String whyAway(StrategyRecord strategy) {
    MoveReason why = strategy.whyGranted;
    boolean moved = why != MoveReason.NONE && why != MoveReason.NEW;
    return homesTrouble(strategy) + (moved ? "; it moved as " + why.text() : "");
  }

  private String homesTrouble(StrategyRecord strategy) {
    Site home = strategy.deployment.home();
    String name = Names.worker(home, strategy.worker());
    if (state.drained(home, strategy.worker())) {
      return name + " is handed over";
    } else if (!health.at(home, strategy.worker()).ready(strategy.number(), nowNs)) {
      return unready(strategy, home);
    }
    String cause = sickness(home, strategy.worker());
    return cause.isEmpty() ? name + " was slower or absent a short while ago" : cause;
  }

  private String unready(StrategyRecord strategy, Site site) {
    WorkerHealth.Vitals vitals = health.at(site, strategy.worker());
    String name = Names.worker(site, strategy.worker());
    String cause = sickness(site, strategy.worker());
    if (vitals.fresh(nowNs) && !vitals.measured(strategy.number(), nowNs)) {
      return name + " has no replica of it that has caught up";
    }
    return cause.isEmpty()
        ? name + " replays it " + ms(vitals.lagNs(strategy.number())) + " behind the log"
        : cause;
  }

  /** A worker that is slow itself finds both of its round trips slow. */
  private String sickness(Site site, int worker) {
    WorkerHealth.Vitals vitals = health.at(site, worker);
    WorkerHealth.Vitals twin = health.at(site.other(), worker);
    Renewal last = vitals.latest();
    String name = Names.worker(site, worker);
    boolean slowEcho = slowerThanTwin(vitals, twin, renewal -> renewal.echoNs);
    boolean slowRenewal = slowerThanTwin(vitals, twin, renewal -> renewal.waitingNs);
    if (vitals.heardNs() == 0) {
      return name + " has not been heard from";
    } else if (nowNs - vitals.heardNs() >= health.settings().leaseNs()) {
      return name + " has been silent for " + ms(nowNs - vitals.heardNs());
    } else if (last.holder == 0) {
      return name + " has no connection to the exchange";
    } else if (slowEcho && slowRenewal) {
      return name + " takes " + ms(last.echoNs) + " to get any answer";
    } else if (slowEcho || last.echoNs > health.settings().readyLagNs()) {
      return "the link between " + name + " and the exchange takes " + ms(last.echoNs);
    } else if (slowRenewal) {
      return "the way between " + name + " and the log's leader takes " + ms(last.waitingNs);
    } else if (last.waitingNs > health.settings().readyLagNs()) {
      return "the way from " + name + " through a commit and back takes " + ms(last.waitingNs);
    } else if (last.delayNs == Renewal.UNMEASURED_NS) {
      return "";
    } else if (slowerThanTwin(vitals, twin, renewal -> renewal.delayNs)) {
      return name + " replays " + ms(last.delayNs) + " behind the exchange";
    } else if (last.delayNs - last.waitingNs > health.settings().readyLagNs()) {
      return "ticks take " + ms(last.delayNs) + " to be logged and replayed";
    }
    return "";
  }

  private boolean slowerThanTwin(
      WorkerHealth.Vitals vitals, WorkerHealth.Vitals twin, ToLongFunction<Renewal> figure) {
    return twin.fresh(nowNs)
        && figure.applyAsLong(vitals.latest())
            > figure.applyAsLong(twin.latest()) * 3 / 2 + health.settings().failureTimeoutNs() / 2;
  }

  private static String ms(long durationNs) {
    return durationNs / 1_000_000 + " ms";
  }
}
