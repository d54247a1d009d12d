package dev.twinlane.cli.doctor;

import dev.twinlane.admin.client.Echo;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.wire.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Whether the peers that a node dials answer, with mutual TLS, well within the failure timeout. */
final class LinkCheck {
  private static final String SUBJECT = "link";
  private static final int ROUND_TRIPS = 21;
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private LinkCheck() {}

  /** Returns the nodes that {@code name} dials. The witness and the exchange dial none. */
  static List<String> peers(ClusterConfig config, String name) {
    List<String> all = ClusterConfig.nodeNames(config.topology());
    Site site = Names.siteOf(name).orElse(null);
    if (Names.mayOperate(name)) {
      return all;
    } else if (site == null) {
      return List.of();
    }
    List<String> peers = new ArrayList<>(all.stream().filter(Names.EXCHANGE::equals).toList());
    if (Names.isLogNode(name)) {
      peers.addAll(List.of(Names.WITNESS, Names.logNode(site.other(), Names.logNodeOf(name))));
    } else {
      all.stream()
          .filter(n -> Names.isLogNode(n) && Names.siteOf(n).orElseThrow() == site)
          .forEach(peers::add);
      peers.add(Names.worker(site.other(), Names.workerOf(name)));
    }
    return peers;
  }

  /** Reaches each of a peer's ports, and times the last. */
  static Finding of(ClusterConfig config, String name, String peer, Echo echo) {
    String endpoint = peer;
    try {
      for (String next : ClusterConfig.endpointsOf(config.topology(), peer)) {
        endpoint = next;
        echo.roundTripNs(endpoint, PATIENCE);
      }
      long[] timesNs = new long[ROUND_TRIPS];
      for (int i = 0; i < timesNs.length; i++) {
        timesNs[i] = echo.roundTripNs(endpoint, PATIENCE);
      }
      Arrays.sort(timesNs);
      return judge(
          name,
          peer,
          timesNs[ROUND_TRIPS / 2],
          timesNs[ROUND_TRIPS - 1],
          config.topology().settings());
    } catch (IOException e) {
      String place = endpoint + " at " + config.dialAddress(name, endpoint) + ": ";
      String reason = String.valueOf(e.getMessage());
      return reason.startsWith("Connection refused")
          ? Finding.warn(SUBJECT, place + "nothing listens there; check again once it runs")
          : Finding.fail(SUBJECT, place + reason);
    }
  }

  /** Judges round trips. The operator's are part of no lease. */
  static Finding judge(String name, String peer, long medianNs, long worstNs, Settings settings) {
    String text =
        peer + " answers in " + Finding.millis(medianNs) + ", at worst " + Finding.millis(worstNs);
    long timeoutNs = settings.failureTimeoutNs();
    String timeout = " the failure timeout of " + settings.failureTimeoutMs() + " ms";
    if (Names.mayOperate(name)) {
      return Finding.ok(SUBJECT, text);
    } else if (medianNs > timeoutNs / 2) {
      return Finding.fail(SUBJECT, text + ": mostly over half" + timeout);
    }
    return worstNs > timeoutNs / 2
        ? Finding.warn(SUBJECT, text + ": at times over half" + timeout)
        : Finding.ok(SUBJECT, text);
  }
}
