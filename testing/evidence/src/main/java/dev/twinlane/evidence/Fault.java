package dev.twinlane.evidence;

import java.util.List;
import java.util.Set;

/**
 * A fault as it happened. Times count from the open. Targets are spelled as in a scenario.
 *
 * @param action the scenario's {@code do}
 * @param peer the other end of a {@code cut}, {@code delay} or {@code hiccup}, or empty
 * @param startNs when it took effect
 * @param endNs when the lab began to undo it, or {@link #NEVER}
 * @param keep the targets whose links an {@code isolate} spared
 * @param oneWay whether a {@code cut} or {@code hiccup} touched only the way from target to peer
 * @param addNs the {@code add} of a {@code delay}, {@code hiccup}, {@code slow-disk} or {@code
 *     stutter}
 */
public record Fault(
    String action,
    String target,
    String peer,
    long startNs,
    long endNs,
    List<String> keep,
    boolean oneWay,
    long addNs) {
  /** The end of a fault that was not undone. */
  public static final long NEVER = Long.MAX_VALUE;

  /** The target of a halt that reaches every node. */
  public static final String ALL = "all";

  private static final Set<String> HARMS_DISK = Set.of("reboot", "wipe", "rollback", "corrupt");
  private static final Set<String> OVER_AT_ONCE = Set.of("snapshot", "vouch", "site-gone");

  /** Returns whether a target, which may be a whole site, includes a node. */
  public static boolean covers(String target, String node) {
    return target.equals(ALL) || node.equals(target) || node.startsWith(target + ".");
  }

  /**
   * Returns whether it is an operator's halt. Its target is the nodes that the operator reaches.
   */
  public boolean halts() {
    return action.equals("halt") || action.equals("halt-and-cancel");
  }

  public boolean hits(String node) {
    return covers(target, node);
  }

  public boolean activeAt(long timeNs) {
    return startNs <= timeNs && timeNs < endNs;
  }

  /** Returns how long it lasts. A command that leaves nothing to undo takes no time. */
  public Span inForce() {
    return new Span(startNs, endNs == NEVER && OVER_AT_ONCE.contains(action) ? startNs : endNs);
  }

  /** Returns a few words for it, such as {@code cut north to south}. */
  public String label() {
    return action + " " + target + (peer.isEmpty() ? "" : " to " + peer);
  }

  public boolean harmsDisk() {
    return HARMS_DISK.contains(action);
  }

  public boolean kills() {
    return harmsDisk() || action.equals("kill");
  }

  public boolean pauses() {
    return action.equals("pause") || action.equals("pause-at-send");
  }

  /** Returns whether the node runs no code meanwhile. */
  public boolean stops(String node) {
    return (kills() || pauses()) && hits(node);
  }

  /** Returns whether the node's syncs hang or fail meanwhile. */
  public boolean blocksDisk(String node) {
    return (action.equals("disk-stall") || fillsDisk()) && hits(node);
  }

  boolean fillsDisk() {
    return action.equals("disk-full");
  }

  /** Returns whether nothing passes from one node to another meanwhile. */
  public boolean silences(String from, String to) {
    return switch (action) {
      case "cut" -> isOnLink(from, to);
      case "isolate" ->
          hits(from) != hits(to) && keep.stream().noneMatch(k -> covers(k, hits(from) ? to : from));
      default -> false;
    };
  }

  public boolean delays(String from, String to) {
    return action.equals("delay") && joins(from, to);
  }

  public boolean hiccups(String from, String to) {
    return action.equals("hiccup") && isOnLink(from, to);
  }

  /** Returns the most that it adds to the way from one node to another. */
  public long addedNs(String from, String to) {
    return delays(from, to) || hiccups(from, to) ? addNs : 0;
  }

  public boolean impairs(String from, String to) {
    return silences(from, to) || addedNs(from, to) > 0;
  }

  /** Returns how long each of a node's slow syncs, or each of its stops, holds it up. */
  public long stallsNs(String node) {
    return (action.equals("slow-disk") || stutters()) && hits(node) ? addNs : 0;
  }

  public boolean stutters() {
    return action.equals("stutter");
  }

  /** Returns whether a worker runs, but is slowed or told not to emit. */
  public boolean unfitsWorker(String worker) {
    return (action.equals("slow") || action.equals("handover")) && hits(worker);
  }

  private boolean isOnLink(String from, String to) {
    return joins(from, to) || (!oneWay && joins(to, from));
  }

  private boolean joins(String from, String to) {
    return hits(from) && covers(peer, to);
  }
}
