package dev.twinlane.admin.setup;

import dev.twinlane.admin.toml.Section;
import dev.twinlane.gateway.TradingCalendar;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.HostedVenue;
import dev.twinlane.wire.Topology;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How an edited {@code cluster.toml} differs from the cluster that was made from it. */
final class Changes {
  private static final String FIXED = " cannot change once a cluster is made";

  private final ClusterConfig before;
  private final ClusterToml file;
  private final ClusterConfig after;
  private final @Nullable HostedVenue exchangeBefore;
  private final @Nullable HostedVenue exchangeAfter;

  /** Throws {@link BadInputException} at the first change that a live cluster could not take. */
  Changes(ClusterConfig before, ClusterToml file) {
    this.before = before;
    this.file = file;
    this.after = file.config();
    exchangeBefore = HostedVenue.of(before).orElse(null);
    exchangeAfter = HostedVenue.of(after).orElse(null);
    file.top.require(
        before.feeds().size() == after.feeds().size(),
        "feed",
        "whether a cluster has a [feed]" + FIXED);
    VenueTable.checkChange(file.top, before.venues(), after.venues());
    checkShape(before.topology(), after.topology());
    file.top
        .table("exchange")
        .require(
            exchangeBefore == null
                || (exchangeAfter != null && exchangeBefore.canBecome(exchangeAfter)),
            "market",
            "the market"
                + FIXED
                + ", except for sizes and further names at the end of its listings");
    ClusterConfig.nodeNames(before.topology()).forEach(this::checkNode);
    checkCopies();
  }

  /** Returns the nodes that now run on another host. */
  List<String> moved() {
    return before.processes().stream().filter(this::moved).toList();
  }

  /** Returns the nodes that keep their host, and take a change only when they are restarted. */
  List<String> toRestart() {
    return before.processes().stream().filter(node -> !moved(node) && hasNews(node)).toList();
  }

  private boolean hasNews(String node) {
    boolean settingsDiffer =
        !before.topology().settings().equals(after.topology().settings())
            || !before.topology().preferredLeaders().equals(after.topology().preferredLeaders());
    if (Names.isDesk(node)) {
      // A desk takes new lanes as it runs, with the defaults that follow from them.
      boolean onlyGrows =
          before.topology().lanes() < after.topology().lanes()
              && before.topology().settings().failureTimeoutMs()
                  == after.topology().settings().failureTimeoutMs();
      return (settingsDiffer && !onlyGrows)
          || !before.venues().equals(after.venues())
          || !before.topology().feeds().equals(after.topology().feeds())
          || !Objects.equals(exchangeBefore, exchangeAfter)
          || !before.desk(node).equals(after.desk(node));
    }
    return (node.equals(Names.EXCHANGE)
            ? !Objects.equals(exchangeBefore, exchangeAfter)
            : settingsDiffer)
        || !before.venuesOf(node).equals(after.venuesOf(node))
        || (Names.isLogNode(node)
            && !before.calendars().equals(after.calendars())
            && after.calendars().stream().anyMatch(TradingCalendar::exists))
        || (!before.venuesOf(node).isEmpty() && !before.feeds().equals(after.feeds()))
        || (Names.isLogNode(node)
            && !(before.topology().feeds().equals(after.topology().feeds())
                && before.origins().equals(after.origins())))
        || !before.node(node).equals(after.node(node))
        || !first(before, node).equals(first(after, node));
  }

  private void checkShape(Topology was, Topology is) {
    Section cluster = file.top.table("cluster");
    // A node takes a peer for dead whose heartbeats and renewals are much rarer than its own.
    long oldMs = was.settings().failureTimeoutMs();
    long newMs = is.settings().failureTimeoutMs();
    cluster.require(
        newMs <= 2 * oldMs && oldMs <= 2 * newMs,
        "failure_timeout",
        "failure_timeout is "
            + oldMs
            + "ms, and can at most be doubled or halved for one round of restarts");
    Section north = file.top.table(Site.NORTH.label());
    north.require(
        was.workersPerSite() <= is.workersPerSite(),
        "workers",
        "workers can be added but not removed; each site has " + was.workersPerSite());
  }

  /** Returns what follows a key's name in the refusal of its change. */
  static String fixedAt(Object value) {
    return FIXED + "; it is " + value;
  }

  private void checkNode(String node) {
    int port = first(before, node).dial().port();
    if (!moved(node) && port != first(after, node).dial().port()) {
      String cause = node + " listens at port " + port + ", which can change only with its host";
      throw file.own(node).has("port")
          ? file.own(node).refusal("port", cause)
          : file.top.refusal("base_port", cause);
    }
    if (node.equals(Names.EXCHANGE) && movesArchive(node)) {
      throw file.refusal(node, "the exchange's archive" + FIXED + ": it holds the older journal");
    }
    if (node.equals(Names.EXCHANGE) && losesDisk(node)) {
      throw file.refusal(
          node, "the exchange's host and data" + FIXED + ": it holds the only journal");
    }
  }

  /** Two of a lane's members, or both twins, may between them hold the only copy of something. */
  private void checkCopies() {
    List<String> emptied =
        ClusterConfig.nodeNames(before.topology()).stream().filter(this::losesDisk).toList();
    for (String node : emptied) {
      for (String other : emptied.subList(0, emptied.indexOf(node))) {
        if (backsUp(other, node)) {
          throw file.refusal(
              node,
              other
                  + " and "
                  + node
                  + " hold each other's copies; change the host, data or archive of one, and of the other once the cluster is whole again");
        }
      }
    }
  }

  private static boolean backsUp(String first, String second) {
    return first.equals(Names.WITNESS)
        ? Names.isLogNode(second)
        : Names.logNodeOf(first) == Names.logNodeOf(second)
            && Names.workerOf(first) == Names.workerOf(second);
  }

  private boolean losesDisk(String node) {
    return moved(node)
        || !before.node(node).data().equals(after.node(node).data())
        || (Names.isLogNode(node) && movesArchive(node));
  }

  private boolean movesArchive(String node) {
    return !before.node(node).archive().equals(after.node(node).archive());
  }

  private boolean moved(String node) {
    return !before.host(node).equals(after.host(node));
  }

  private static ClusterConfig.Endpoint first(ClusterConfig config, String node) {
    return config.endpoint(ClusterConfig.endpointsOf(config.topology(), node).get(0));
  }
}
