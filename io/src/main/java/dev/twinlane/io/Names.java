package dev.twinlane.io;

import java.util.Arrays;
import java.util.Optional;

/** The names of nodes and of their endpoints. Workers count from 1, lanes from 0. */
public final class Names {
  public static final String WITNESS = "witness";
  public static final String EXCHANGE = "exchange";

  /** The certificate that operators' commands present. */
  public static final String OPERATOR = "operator";

  private static final String WORKER = ".worker";

  private Names() {}

  public static String logNode(Site site) {
    return site.label() + ".log";
  }

  public static String worker(Site site, int worker) {
    return site.label() + WORKER + worker;
  }

  /** Returns the endpoint of one lane's agent in a log node or worker. */
  public static String endpoint(String node, int lane) {
    return node + "/" + lane;
  }

  public static String nodeOf(String endpoint) {
    int slash = endpoint.indexOf('/');
    return slash < 0 ? endpoint : endpoint.substring(0, slash);
  }

  /** Returns the site of a log node or worker. */
  public static Optional<Site> siteOf(String node) {
    return Arrays.stream(Site.values()).filter(s -> node.startsWith(s.label() + ".")).findAny();
  }

  /** Returns a worker's number, or 0 for any other node. */
  public static int workerOf(String node) {
    int at = node.indexOf(WORKER);
    return at < 0 ? 0 : Integer.parseInt(node.substring(at + WORKER.length()));
  }
}
