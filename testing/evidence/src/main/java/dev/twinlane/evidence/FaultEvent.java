package dev.twinlane.evidence;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One row of {@code faults.csv}. */
public record FaultEvent(long timeNs, String phase, String action, String target, String peer) {
  /** Returns the starts and ends of faults, in the order of time. */
  public static List<FaultEvent> of(List<Fault> faults) {
    List<FaultEvent> events = new ArrayList<>();
    for (Fault f : faults) {
      events.add(new FaultEvent(f.startNs(), "start", f.action(), f.target(), f.peer()));
      if (f.endNs() != Fault.NEVER) {
        events.add(new FaultEvent(f.endNs(), "end", f.action(), f.target(), f.peer()));
      }
    }
    events.sort(Comparator.comparingLong(FaultEvent::timeNs));
    return events;
  }

  static FaultEvent read(Row row) {
    return new FaultEvent(
        row.number("time_ns"),
        row.text("phase"),
        row.text("do"),
        row.text("target"),
        row.text("peer"));
  }
}
