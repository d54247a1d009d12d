package dev.twinlane.lab.faults;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Which nodes have answered each of the lab's looks. Any thread may call. */
final class Sightings {
  private record Look(long askedNs, Set<String> answering) {}

  private final List<Look> looks = new ArrayList<>();

  synchronized void add(long askedNs, Set<String> answering) {
    looks.add(new Look(askedNs, answering));
    notifyAll();
  }

  /** Waits until all these nodes have answered so many looks within a stretch, or that is over. */
  synchronized void await(int count, Collection<String> nodes, long fromNs, long toNs)
      throws InterruptedException {
    while (looks.stream().noneMatch(look -> look.askedNs > toNs)
        && looks.stream()
                .filter(look -> look.askedNs > fromNs && look.answering.containsAll(nodes))
                .count()
            < count) {
      wait();
    }
  }
}
