package dev.twinlane.admin.client;

import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.gateway.state.order.Uncancelled;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The last step of a halt at a FIX venue: both members of the gateway take back what the workers
 * handed over before they stopped.
 */
final class Recalling {
  /** A current member's time is at most about this old. */
  private static final long STATUS_AGE_NS = 250_000_000L;

  private final Calls calls;
  private final Topology topology;
  private final Predicate<String> inReach;
  private final Duration patience;
  private final Map<Site, Calls.Call> asked = new EnumMap<>(Site.class);

  /** By node, why its member may still write. */
  private final Map<String, String> unconfirmed = new TreeMap<>();

  private Site confirmedLast = Site.NORTH;
  private List<Uncancelled> uncancelled = List.of();

  Recalling(Calls calls, Topology topology, Predicate<String> inReach, Duration patience) {
    this.inReach = inReach;
    this.calls = calls;
    this.topology = topology;
    this.patience = patience;
  }

  /** Returns, by node, why its member may still write an order of the strategy. */
  Map<String, String> run(GatewayControl.Recall recall) {
    Set<Site> undated = EnumSet.noneOf(Site.class);
    long endNs = System.nanoTime() + patience.toNanos();
    for (Site site : Site.values()) {
      if (inReach.test(node(site))) {
        doubt(site, "no answer in time");
        // A recall that outlasts its halt must not cancel later orders, so it needs a date.
        if (recall.cancels() != CancelScope.NONE) {
          undated.add(site);
        }
        ask(site, undated.contains(site) ? new GatewayControl.GetStatus() : recall);
      } else {
        doubt(site, "not asked");
      }
    }
    while (!unconfirmed.isEmpty() && !asked.isEmpty() && Halting.waitUntil(endNs)) {
      for (Site site : Site.values()) {
        Calls.Call call = asked.get(site);
        if (call != null && call.done()) {
          asked.remove(site);
          if (undated.remove(site)) {
            askDated(site, recall, call);
          } else {
            take(site, call);
          }
        }
      }
    }
    return unconfirmed;
  }

  /** Waits for the venue to end the orders that the recall has cancelled, and says what is left. */
  List<String> awaitCancels(String strategy) {
    long endNs = System.nanoTime() + patience.toNanos();
    byte[] question = GatewayControl.CODEC.toBytes(new GatewayControl.GetStatus());
    String endpoint = topology.gatewayEndpoint(confirmedLast);
    try {
      while (!resting(strategy).isEmpty() && Halting.waitUntil(endNs)) {
        Calls.Call call = calls.start(endpoint, GatewayControl.SERVICE, question, patience);
        if (call.await(GatewayControl.CODEC) instanceof GatewayControl.Status status) {
          uncancelled = status.uncancelled();
        }
      }
    } catch (IOException silent) {
      // What it said last stands.
    }
    return resting(strategy);
  }

  private List<String> resting(String strategy) {
    return uncancelled.stream()
        .filter(one -> Entry.names(strategy, one.strategy()))
        .map(Uncancelled::describe)
        .toList();
  }

  private void askDated(Site site, GatewayControl.Recall recall, Calls.Call question) {
    try {
      long asOfNs =
          question.await(GatewayControl.CODEC) instanceof GatewayControl.Status status
                  && status.current()
              ? status.timeNs() + STATUS_AGE_NS
              : 0;
      ask(site, new GatewayControl.Recall(recall.strategy(), recall.cancels(), asOfNs));
    } catch (IOException silent) {
      if (unconfirmed.containsKey(node(site))) {
        doubt(site, String.valueOf(silent.getMessage()));
      }
    }
  }

  private void take(Site site, Calls.Call call) {
    String problem;
    try {
      GatewayControl answer = call.await(GatewayControl.CODEC);
      if (answer instanceof GatewayControl.Status status) {
        onConfirmed(site, status);
        return;
      }
      problem = answer instanceof GatewayControl.Refused no ? no.reason() : "it answered " + answer;
    } catch (IOException e) {
      problem = String.valueOf(e.getMessage());
    }
    if (unconfirmed.containsKey(node(site))) {
      doubt(site, problem);
    }
  }

  /** A silent member may only be paused, so it counts until its logins have been taken over. */
  private void onConfirmed(Site site, GatewayControl.Status status) {
    unconfirmed.remove(node(site));
    confirmedLast = site;
    uncancelled = status.uncancelled();
    if (status.logins().stream().allMatch(login -> !login.forOrders() || isOnlyAt(site, login))) {
      unconfirmed.clear();
    } else if (!unconfirmed.isEmpty() && inReach.test(node(site.other()))) {
      ask(site, new GatewayControl.GetStatus());
    }
  }

  private static boolean isOnlyAt(Site site, GatewayControl.LoginStatus login) {
    return switch (login.stage()) {
      case OPEN, SILENT -> login.holder().equals(site.label());
      case IDLE -> !login.holder().equals(site.other().label());
      case CONNECTING, STOPPED -> false;
    };
  }

  private void ask(Site site, GatewayControl request) {
    byte[] bytes = GatewayControl.CODEC.toBytes(request);
    asked.put(
        site, calls.start(topology.gatewayEndpoint(site), GatewayControl.SERVICE, bytes, patience));
  }

  private void doubt(Site site, String why) {
    unconfirmed.put(node(site), "its gateway has not confirmed: " + why);
  }

  private String node(Site site) {
    return Names.nodeOf(topology.gatewayEndpoint(site));
  }
}
