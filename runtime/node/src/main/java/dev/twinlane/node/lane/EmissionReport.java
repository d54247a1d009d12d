package dev.twinlane.node.lane;

import dev.twinlane.io.MoveReason;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.Emission;
import dev.twinlane.node.admin.WorkerPath;
import dev.twinlane.node.lane.state.GrantState;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.node.link.Renewal;
import dev.twinlane.wire.VenueSymbols;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Tells operators, as of one moment, which strategies can send and which part is at fault. */
record EmissionReport(LaneState state, WorkerHealth seats, long nowNs) {
  /** Returns the paths of the workers that host strategies and have been heard. */
  List<WorkerPath> paths() {
    List<WorkerPath> paths = new ArrayList<>();
    int[] hosts = state.strategies().stream().mapToInt(StrategyRecord::worker).distinct().toArray();
    for (int worker : hosts) {
      for (Site site : Site.values()) {
        WorkerHealth.Seat seat = seats.at(site, worker);
        Renewal last = seat.latest();
        if (seat.heardNs() != 0) {
          paths.add(
              new WorkerPath(
                  Names.worker(site, worker),
                  nowNs - seat.heardNs(),
                  last.delayNs == Renewal.UNMEASURED_NS ? 0 : last.delayNs,
                  last.echoNs,
                  last.waitingNs,
                  sickness(site, worker)));
        }
      }
    }
    return paths;
  }

  Emission of(StrategyRecord hosted, boolean flowing) {
    GrantState right = hosted.right;
    WorkerHealth.Seat emitter = seats.at(right.site(), hosted.worker());
    boolean measured =
        right.holder() == emitter.holder() && emitter.measured(hosted.strategy(), nowNs);
    return new Emission(
        measured ? emitter.latest().delayNs(hosted.strategy()) : -1,
        obstacle(hosted),
        flowing,
        right.holder() == 0 || right.site() == hosted.deployment.home() ? "" : whyAway(hosted),
        state.feedSilentSinceNs != 0,
        hosted.expiries.goOn(state.timeNs),
        VenueSymbols.venuesOf(hosted.deployment.symbols()));
  }

  private String obstacle(StrategyRecord hosted) {
    GrantState right = hosted.right;
    String suspension = state.suspension(hosted);
    if (!suspension.isEmpty()) {
      return suspension;
    } else if (hosted.isBetweenLanes()) {
      return "it " + hosted.describeCrossing();
    }
    Site site = right.holder() == 0 ? hosted.deployment.home() : right.site();
    WorkerHealth.Seat seat = seats.at(site, hosted.worker());
    String name = Names.worker(site, hosted.worker());
    long delayNs = seat.latest().delayNs(hosted.strategy());
    String symptom;
    if (!seat.ready(hosted.strategy(), nowNs)) {
      return unready(hosted, site);
    } else if (right.holder() != seat.holder()) {
      symptom = "it awaits a grant";
    } else if (!seat.latest().leased) {
      symptom = name + " has no lease";
    } else if (!seat.fenced(hosted)) {
      symptom = name + " awaits the answer to its fence";
    } else if (seat.tooLateFor(hosted)) {
      symptom = "its orders would be " + ms(delayNs) + " old, and expire";
    } else {
      return "";
    }
    String cause = sickness(site, hosted.worker());
    return cause.isEmpty() ? symptom : symptom + ": " + cause;
  }

  private String whyAway(StrategyRecord hosted) {
    MoveReason why = hosted.whyGranted;
    boolean moved = why != MoveReason.NONE && why != MoveReason.NEW;
    return homesTrouble(hosted) + (moved ? "; it moved as " + why.text() : "");
  }

  private String homesTrouble(StrategyRecord hosted) {
    Site home = hosted.deployment.home();
    String name = Names.worker(home, hosted.worker());
    if (state.drained(home, hosted.worker())) {
      return name + " is handed over";
    } else if (!seats.at(home, hosted.worker()).ready(hosted.strategy(), nowNs)) {
      return unready(hosted, home);
    }
    String cause = sickness(home, hosted.worker());
    return cause.isEmpty() ? name + " was slower or absent a short while ago" : cause;
  }

  private String unready(StrategyRecord hosted, Site site) {
    WorkerHealth.Seat seat = seats.at(site, hosted.worker());
    String name = Names.worker(site, hosted.worker());
    String cause = sickness(site, hosted.worker());
    if (seat.fresh(nowNs) && !seat.measured(hosted.strategy(), nowNs)) {
      return name + " has no replica of it that has caught up";
    }
    return cause.isEmpty()
        ? name + " replays it " + ms(seat.lagNs(hosted.strategy())) + " behind the log"
        : cause;
  }

  /** A worker that is slow itself finds both of its round trips slow. */
  private String sickness(Site site, int worker) {
    WorkerHealth.Seat seat = seats.at(site, worker);
    WorkerHealth.Seat twin = seats.at(site.other(), worker);
    Renewal last = seat.latest();
    String name = Names.worker(site, worker);
    boolean slowEcho = slowerThanTwin(seat, twin, renewal -> renewal.echoNs);
    boolean slowRenewal = slowerThanTwin(seat, twin, renewal -> renewal.waitingNs);
    if (seat.heardNs() == 0) {
      return name + " has not been heard from";
    } else if (nowNs - seat.heardNs() >= seats.settings().leaseNs()) {
      return name + " has been silent for " + ms(nowNs - seat.heardNs());
    } else if (last.holder == 0) {
      return name + " has no connection to the exchange";
    } else if (slowEcho && slowRenewal) {
      return name + " takes " + ms(last.echoNs) + " to get any answer";
    } else if (slowEcho || last.echoNs > seats.settings().readyLagNs()) {
      return "the link between " + name + " and the exchange takes " + ms(last.echoNs);
    } else if (slowRenewal) {
      return "the way between " + name + " and the log's leader takes " + ms(last.waitingNs);
    } else if (last.waitingNs > seats.settings().readyLagNs()) {
      return "the way from " + name + " through a commit and back takes " + ms(last.waitingNs);
    } else if (last.delayNs == Renewal.UNMEASURED_NS) {
      return "";
    } else if (slowerThanTwin(seat, twin, renewal -> renewal.delayNs)) {
      return name + " replays " + ms(last.delayNs) + " behind the exchange";
    } else if (last.delayNs - last.waitingNs > seats.settings().readyLagNs()) {
      return "ticks take " + ms(last.delayNs) + " to be logged and replayed";
    }
    return "";
  }

  private boolean slowerThanTwin(
      WorkerHealth.Seat seat, WorkerHealth.Seat twin, ToLongFunction<Renewal> figure) {
    return twin.fresh(nowNs)
        && figure.applyAsLong(seat.latest())
            > figure.applyAsLong(twin.latest()) * 3 / 2 + seats.settings().failureTimeoutNs() / 2;
  }

  private static String ms(long durationNs) {
    return durationNs / 1_000_000 + " ms";
  }
}
