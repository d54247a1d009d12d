package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Arrival;
import dev.twinlane.evidence.Arrivals;
import dev.twinlane.evidence.Conditions;
import dev.twinlane.evidence.Fault;
import dev.twinlane.evidence.MajorityReach;
import dev.twinlane.evidence.Replayed;
import dev.twinlane.evidence.Span;
import dev.twinlane.evidence.VenueOrders;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The times for which faults kept a FIX login closed, and the strategies that had to wait for it.
 * Each ends a second after the venue's record has the login back, and within a fixed limit.
 */
public final class Takeovers implements Arrivals.Listener {
  /** The venue keeps a silent socket for three heartbeats, and the lab's kills are silent too. */
  private static final long TAKEOVER_NS = 5_000_000_000L;

  /** The venue, or both sites, may have to start first. */
  private static final long RECONNECTION_NS = 7_000_000_000L;

  /** From a Logon, or the end of a fault that the socket outlived, until its reports are in. */
  private static final long REPLAY_NS = 1_000_000_000;

  /** New orders avoid a login that is this slow. */
  private static final long SLOW_NS = 100_000_000;

  /**
   * One site's logins were lost or slow while the other site had one.
   *
   * @param elsewhere the strategies whose last request before it went through the other site
   * @param bound those that had a request or a resting order at this one
   */
  private record Trouble(Site site, Span span, BitSet elsewhere, BitSet bound) {}

  private final Conditions run;
  private final VenueOrders orders;
  private final List<Span> closures = new ArrayList<>();
  private final List<Trouble> troubles = new ArrayList<>();

  /** The times in which a login had no holder that could serve it, however long they were. */
  private final List<Span> losses = new ArrayList<>();

  /** A run at the simulated exchange has none. */
  public Takeovers(Path directory, Conditions run, MajorityReach reach, VenueOrders orders)
      throws IOException {
    this.run = run;
    this.orders = orders;
    if (run.fix()) {
      Logons logons = new Logons(directory);
      for (Fault fault : run.faults()) {
        addClosures(fault, logons);
        Stream.of(Site.values())
            .filter(site -> harms(fault, run.gatewayNode(site), reach))
            .forEach(site -> addTrouble(fault, site, logons));
      }
    }
  }

  @Override
  public void onOrder(Arrival.OfOrder order) {
    Arrival at = order.at();
    for (Trouble trouble : troubles) {
      if (at.timeNs() < trouble.span.fromNs()) {
        trouble.elsewhere.set(at.strategy().index(), at.site() != trouble.site);
      }
      long toldNs = trouble.span.fromNs() - run.reportDelayNs() - REPLAY_NS;
      if (at.site() == trouble.site
          && at.timeNs() < trouble.span.toNs()
          && Math.max(at.timeNs(), orders.of(order).endedNs()) > toldNs) {
        trouble.bound.set(at.strategy().index());
      }
    }
  }

  List<Span> all() {
    return Stream.concat(closures.stream(), troubles.stream().map(Trouble::span)).toList();
  }

  boolean lostALogin(Span span) {
    return Stream.concat(closures.stream(), losses.stream()).anyMatch(span::overlaps);
  }

  /** Call it once all arrivals are heard. */
  boolean hold(Replayed.Deployed strategy, Span span) {
    return closures.stream().anyMatch(span::overlaps)
        || troubles.stream()
            .filter(trouble -> trouble.span.overlaps(span))
            .anyMatch(t -> t.bound.get(strategy.index()) || !t.elsewhere.get(strategy.index()));
  }

  private void addClosures(Fault fault, Logons logons) {
    // A login that had no site to go to is taken once a fault ends.
    LongStream.of(fault.startNs(), fault.endNs())
        .filter(timeNs -> timeNs != Fault.NEVER)
        .filter(timeNs -> Stream.of(Site.values()).noneMatch(s -> logons.takesOrders(s, timeNs)))
        .forEach(
            timeNs -> closures.add(new Span(timeNs, reopenedNs(logons, timeNs, RECONNECTION_NS))));
    long endNs = fault.endNs();
    if (fault.stops(Names.EXCHANGE) && endNs != Fault.NEVER) {
      // A venue that wakes sees at once which sockets were closed meanwhile.
      boolean kept = logons.isQuiet(new Span(endNs - Holds.ALLOWANCE_NS, endNs + REPLAY_NS));
      long limitNs = fault.kills() ? RECONNECTION_NS : kept ? REPLAY_NS : TAKEOVER_NS;
      closures.add(new Span(fault.startNs(), reopenedNs(logons, endNs, limitNs)));
    }
  }

  private static long reopenedNs(Logons logons, long fromNs, long limitNs) {
    return Math.min(fromNs + limitNs - REPLAY_NS, logons.allBackNs(fromNs)) + REPLAY_NS;
  }

  private void addTrouble(Fault fault, Site site, Logons logons) {
    long startNs = fault.startNs();
    Span longest = new Span(startNs, startNs + TAKEOVER_NS);
    long endNs = startNs;
    for (String login : logons.heldBy(site, startNs)) {
      long backNs =
          logons.isQuiet(login, longest)
              ? Math.min(fault.endNs(), longest.toNs()) + 2 * fault.addNs()
              : logons.backNs(login, startNs);
      long servedNs = logons.backNs(login, startNs);
      if (fault.endNs() != Fault.NEVER
          && logons.isQuiet(login, new Span(startNs, fault.endNs() + TAKEOVER_NS))) {
        servedNs = fault.endNs() + 2 * fault.addNs();
      }
      losses.add(new Span(startNs, Math.min(servedNs, Fault.NEVER - REPLAY_NS) + REPLAY_NS));
      endNs = Math.max(endNs, Math.min(longest.toNs() - REPLAY_NS, backNs) + REPLAY_NS);
    }
    // Late ticks make every strategy late.
    boolean slowsTicks =
        fault.addNs() > 0 && logons.heldBy(site, startNs).stream().anyMatch(Logons::isForData);
    if (endNs > startNs && !slowsTicks && logons.takesOrders(site.other(), startNs)) {
      troubles.add(new Trouble(site, new Span(startNs, endNs), new BitSet(), new BitSet()));
    } else if (endNs > startNs) {
      closures.add(new Span(startNs, endNs));
    }
  }

  private boolean harms(Fault fault, String holder, MajorityReach reach) {
    Span onset = new Span(fault.startNs(), fault.startNs() + 1);
    // A request and its answer may each meet one sync or stop that is under way, and then its own.
    long addedNs =
        4 * (fault.stallsNs(holder) + fault.stallsNs(Names.EXCHANGE))
            + fault.addedNs(holder, Names.EXCHANGE)
            + fault.addedNs(Names.EXCHANGE, holder);
    return fault.stops(holder)
        || fault.blocksDisk(holder)
        || addedNs >= SLOW_NS
        || fault.silences(holder, Names.EXCHANGE)
        || fault.silences(Names.EXCHANGE, holder)
        || reach.apart(run.gatewayLane(), fault.startNs())
        || reach.cutOffSpans(holder, run.gatewayLane()).stream().anyMatch(onset::overlaps);
  }
}
