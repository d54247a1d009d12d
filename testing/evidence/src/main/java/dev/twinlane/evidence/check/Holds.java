package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Conditions;
import dev.twinlane.evidence.Fault;
import dev.twinlane.evidence.Span;
import dev.twinlane.io.Names;
import java.util.ArrayList;
import java.util.List;

/** How long the recorded faults can have held an order between its sender and the exchange. */
public final class Holds {
  /** What the checker allows for scheduling, and for the error in a fault's recorded times. */
  static final long ALLOWANCE_NS = 100_000_000;

  /** A sender may run for this long after its stop was recorded. */
  private static final long STOP_NS = 10_000_000;

  private final List<Fault> faults;
  private final boolean fix;

  public Holds(Conditions run) {
    faults = run.faults();
    fix = run.fix();
  }

  /**
   * Returns the most that faults can have added to an order sent at {@code notBeforeNs} or later.
   */
  public long heldNs(String sender, long notBeforeNs, long arrivalNs) {
    List<Span> holds = new ArrayList<>();
    long heldNs = 0;
    for (Fault fault : faults) {
      // What is sent just after a delay ends still waits behind what was sent during it.
      if (fault.startNs() > arrivalNs || fault.endNs() <= notBeforeNs - fault.addNs()) {
        continue;
      }
      heldNs += fault.addedNs(sender, Names.EXCHANGE) + fault.stallsNs(Names.EXCHANGE);
      heldNs += fault.stutters() ? fault.stallsNs(sender) : 0;
      if (holds(fault, sender, notBeforeNs)) {
        holds.add(
            new Span(Math.max(fault.startNs(), notBeforeNs), Math.min(fault.endNs(), arrivalNs)));
      }
    }
    for (Span hold : Span.union(holds)) {
      heldNs += hold.toNs() - hold.fromNs();
    }
    return Math.max(0, Math.min(heldNs, arrivalNs - notBeforeNs));
  }

  private boolean holds(Fault fault, String sender, long notBeforeNs) {
    boolean pausesExchange = fault.pauses() && fault.hits(Names.EXCHANGE);
    if (fix && pausesExchange) {
      return true; // the gateway's clock goes on, and timers with it
    } else if (fault.stops(sender) || pausesExchange) {
      // A stopped sender decides nothing, and a paused exchange causes nothing. So only an order
      // from before the fault can be waiting on it.
      return notBeforeNs <= fault.startNs() + (fault.stops(sender) ? STOP_NS : ALLOWANCE_NS);
    }
    return fault.silences(sender, Names.EXCHANGE) || fault.blocksDisk(Names.EXCHANGE);
  }
}
