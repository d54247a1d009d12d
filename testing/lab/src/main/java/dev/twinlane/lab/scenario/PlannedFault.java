package dev.twinlane.lab.scenario;

import dev.twinlane.evidence.Fault;
import java.util.List;

/**
 * One {@code [[faults]]} table. A value that its action does not take is empty, 0 or false.
 *
 * @param forNs how long it lasts, or {@link Fault#NEVER}
 * @param amountNs an {@code add}, a clock jump's {@code by} or a rollback's {@code copy_at}
 * @param looks how often its target must be seen while its orders are lost, before it is killed
 */
public record PlannedFault(
    long atNs,
    Action action,
    String target,
    long forNs,
    String peer,
    List<String> keep,
    boolean oneWay,
    long amountNs,
    double factor,
    long everyNs,
    int looks) {

  public boolean isUndone() {
    return forNs != Fault.NEVER;
  }

  /** Returns the same fault aimed at one node. */
  public PlannedFault aimedAt(String node) {
    return new PlannedFault(
        atNs, action, node, forNs, peer, keep, oneWay, amountNs, factor, everyNs, looks);
  }

  /** Returns another action on the same target. */
  public PlannedFault as(Action other) {
    return new PlannedFault(
        atNs, other, target, forNs, peer, keep, oneWay, amountNs, factor, everyNs, looks);
  }

  /** Returns the record of this fault, had it lasted from {@code startNs} to {@code endNs}. */
  public Fault during(long startNs, long endNs) {
    long addNs = action.keys().contains("add") ? amountNs : 0;
    return new Fault(action.label(), target, peer, startNs, endNs, keep, oneWay, addNs);
  }

  /** Returns which nodes and links it touches. */
  public Fault effect() {
    return during(atNs, Fault.NEVER);
  }
}
