package dev.twinlane.node.worker;

import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Proposes replicas' hashes. They reach a checkpoint one by one, so it gathers them for a moment.
 */
final class HashPublisher {
  private static final long GATHER_NS = 5_000_000;

  private final Site site;
  private final Proposer proposer;
  private final TreeMap<Long, List<Entry.Hash>> byCheckpoint = new TreeMap<>();
  private long dueNs = Long.MAX_VALUE;

  HashPublisher(Site site, Proposer proposer) {
    this.site = site;
    this.proposer = proposer;
  }

  void add(long checkpoint, Entry.Hash hash, long nowNs) {
    byCheckpoint.computeIfAbsent(checkpoint, any -> new ArrayList<>()).add(hash);
    dueNs = Math.min(dueNs, nowNs + GATHER_NS);
  }

  long poll(long nowNs) {
    if (nowNs >= dueNs) {
      dueNs = Long.MAX_VALUE;
      byCheckpoint.forEach((at, hashes) -> proposer.propose(new Entry.Hashes(site, at, hashes)));
      byCheckpoint.clear();
    }
    return dueNs;
  }
}
