package dev.twinlane.io;

import java.util.Arrays;
import java.util.Optional;

/** The names of nodes and of their endpoints. Log nodes and workers count from 1, lanes from 0. */
public final class Names {
  public static final String WITNESS = "witness";
  public static final String EXCHANGE = "exchange";

  /** The certificate that operators' commands present. */
  public static final String OPERATOR = "operator";

  private static final String LOG = ".log";
  private static final String WORKER = ".worker";
  private static final String DESK = ".desk";

  private Names() {}

  /** Returns a site's first log node. {@link LogNodes} says which one holds a given lane. */
  public static String logNode(Site site) {
    return logNode(site, 1);
  }

  /** Returns {@code north.log}, {@code north.log2} and so on. */
  public static String logNode(Site site, int number) {
    return site.label() + LOG + (number == 1 ? "" : number);
  }

  public static boolean isLogNode(String node) {
    return siteOf(node).filter(site -> node.startsWith(site.label() + LOG)).isPresent();
  }

  /** Returns a log node's number, or 0 for any other node. */
  public static int logNodeOf(String node) {
    if (!isLogNode(node)) {
      return 0;
    }
    return node.endsWith(LOG)
        ? 1
        : Integer.parseInt(node.substring(node.indexOf(LOG) + LOG.length()));
  }

  public static String worker(Site site, int worker) {
    return site.label() + WORKER + worker;
  }

  public static String desk(Site site) {
    return site.label() + DESK;
  }

  public static boolean isDesk(String name) {
    return name.equals(desk(Site.NORTH)) || name.equals(desk(Site.SOUTH));
  }

  /** Returns whether a certificate's holder may give an operator's commands. */
  public static boolean mayOperate(String name) {
    return name.equals(OPERATOR) || isDesk(name);
  }

  /** Returns the endpoint of one lane's agent in a log node or worker. */
  public static String endpoint(String node, int lane) {
    return node + "/" + lane;
  }

  /** Returns an endpoint's lane, or 0 for the witness and the exchange. */
  public static int laneOf(String endpoint) {
    int slash = endpoint.indexOf('/');
    return slash < 0 ? 0 : Integer.parseInt(endpoint.substring(slash + 1));
  }

  public static String nodeOf(String endpoint) {
    int slash = endpoint.indexOf('/');
    return slash < 0 ? endpoint : endpoint.substring(0, slash);
  }

  /** Returns the site of a log node or worker. */
  public static Optional<Site> siteOf(String node) {
    return Arrays.stream(Site.values()).filter(s -> node.startsWith(s.label() + ".")).findAny();
  }

  public static boolean atOppositeSites(String node, String other) {
    return siteOf(node).isPresent() && siteOf(node).map(Site::other).equals(siteOf(other));
  }

  /** Returns a worker's number, or 0 for any other node. */
  public static int workerOf(String node) {
    int at = node.indexOf(WORKER);
    return at < 0 ? 0 : Integer.parseInt(node.substring(at + WORKER.length()));
  }
}
