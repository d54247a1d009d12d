package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Conditions;
import dev.twinlane.evidence.Fault;
import dev.twinlane.evidence.Replayed;
import dev.twinlane.evidence.Row;
import dev.twinlane.evidence.Table;
import dev.twinlane.evidence.replay.ReplayHashes;
import dev.twinlane.io.Site;
import dev.twinlane.output.Spelling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/** P4: live hashes equal the fresh replay's, and so each other's, and the sites overlap. */
public final class SameStateCheck extends Check {
  /** Replicas publish twice a second, but one that lags when it is killed never does. */
  private static final long NS_PER_COMMON_HASH = 4_000_000_000L;

  private static final long LEAST_UNDISTURBED_NS = 1_000_000_000L;

  private record At(int strategy, long position) {}

  private record Sighting(int strategy, Site site) {}

  private final Replayed log;
  private final Conditions conditions;
  private final ReplayHashes replay;
  private final Map<Sighting, BitSet> confirmed = new HashMap<>();
  private final Map<At, Long> hashesPastTheEnd = new HashMap<>();
  private final Map<Site, String> firstMismatch = new EnumMap<>(Site.class);
  private long matches;

  public SameStateCheck(Path directory, Conditions conditions, Replayed log, ReplayHashes replay)
      throws IOException {
    super(Promise.P4);
    this.log = log;
    this.conditions = conditions;
    this.replay = replay;
    Row.readSome(directory, Table.HASHES, this::onHash);
  }

  /** Returns the first row in which a site's replicas depart from the replay, or empty. */
  String firstMismatch(Site site) {
    return firstMismatch.getOrDefault(site, "");
  }

  private void onHash(Row row) {
    Replayed.Deployed strategy = log.strategy(row);
    Site site = row.site("site");
    long position = row.number("position");
    // Replicas go on publishing between the lab's last look at the log and their stop.
    if (position > log.endPosition(strategy)) {
      long hash = row.number("hash");
      if (hashesPastTheEnd.computeIfAbsent(new At(strategy.index(), position), at -> hash)
          != hash) {
        breach(
            row.place(), "the replicas of " + strategy.name() + " differ at position " + position);
      }
      return;
    }
    String mismatch = replay.mismatch(strategy, row);
    if (mismatch.isEmpty()) {
      matches++;
      confirmed(strategy, site).set(replay.find(strategy, position));
    } else {
      breach(row.place(), mismatch);
      firstMismatch.putIfAbsent(site, row.place() + ": " + mismatch);
    }
  }

  private BitSet confirmed(Replayed.Deployed strategy, Site site) {
    return confirmed.computeIfAbsent(new Sighting(strategy.index(), site), s -> new BitSet());
  }

  @Override
  String conclude() {
    long undisturbedNs =
        conditions.faults().stream()
            .mapToLong(Fault::startNs)
            .reduce(conditions.durationNs(), Math::min);
    boolean disturbedAtOnce =
        undisturbedNs < Math.min(LEAST_UNDISTURBED_NS, conditions.durationNs());
    long needed = disturbedAtOnce ? 0 : Math.max(1, undisturbedNs / NS_PER_COMMON_HASH);
    long pairs = 0;
    for (Replayed.Deployed strategy : log.strategies) {
      BitSet north = confirmed(strategy, Site.NORTH);
      BitSet south = confirmed(strategy, Site.SOUTH);
      long common = north.stream().filter(south::get).count();
      pairs += common;
      if (common < needed || (north.isEmpty() && south.isEmpty())) {
        breach(
            Table.HASHES.file,
            "the sites have "
                + common
                + " hashes of "
                + strategy.name()
                + " in common, too few to compare");
      }
    }
    return Spelling.count(matches)
        + " live hashes equal those of a fresh replay, and the two sites agree at all "
        + Spelling.count(pairs)
        + " points that both reached";
  }
}
