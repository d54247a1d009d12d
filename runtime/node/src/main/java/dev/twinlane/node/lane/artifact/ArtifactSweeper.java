package dev.twinlane.node.lane.artifact;

import dev.twinlane.io.Background;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Environment;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Deletes the data sets that nothing retained can need, and the jars that no entry has named. Other
 * jars stay for good, and are fetched again if they are lost. The sweeper marks a file with the
 * position at which it finds that no strategy runs under it, and deletes it once the log up to
 * there has expired from the archive. Every snapshot that can still be used is later than that.
 */
public final class ArtifactSweeper {
  private static final String FILE = "unused-files";
  private static final Codec<Marks> CODEC = Codec.of(Marks.class);
  private static final long MAX_INTERVAL_MS = 3_600_000;

  /** The entry for an upload waits until both sites have it, which no short retention may undo. */
  public static final long UPLOAD_GRACE_NS = TimeUnit.HOURS.toNanos(1);

  /** Files of one kind, by hash. */
  public interface Shelf {
    Set<String> hashes();

    void delete(String hash);

    /** Sends for a file, if it is not here. */
    void need(String hash);
  }

  /** The stored form. Its tag is its version. Losing it only puts deletions off. */
  record Marks(List<Mark> marks) {}

  record Mark(String hash, long position) {}

  private final Environment environment;
  private final Background background;
  private final long intervalNs;
  private final Map<String, Long> unusedAt = new TreeMap<>();

  /**
   * When each file's grace ends. A file not listed may have been uploaded just before the start.
   */
  private final Map<String, Long> graceUntilNs = new HashMap<>();

  private final long startedNs;
  private long expiredThrough;
  private long sweepAtNs;
  private boolean saveFailed;

  public ArtifactSweeper(Environment environment, long retentionMs) {
    this.environment = environment;
    startedNs = environment.nowNs();
    background = environment.background("jars");
    intervalNs = Math.max(100, Math.min(retentionMs / 4, MAX_INTERVAL_MS)) * 1_000_000;
    try {
      SmallFiles.read(environment.archive(), FILE)
          .map(CODEC::fromBytes)
          .ifPresent(saved -> saved.marks.forEach(m -> unusedAt.put(m.hash, m.position)));
    } catch (IOException away) {
      saveFailed = true; // so that marks which were not read are replaced
    }
  }

  public void onUploaded(String hash) {
    spare(hash, environment.nowNs() + UPLOAD_GRACE_NS);
  }

  void onNamed(String hash) {
    spare(hash, Long.MIN_VALUE);
  }

  private void spare(String hash, long untilNs) {
    graceUntilNs.put(hash, untilNs);
    if (unusedAt.remove(hash) != null) {
      save();
    }
  }

  public void onExpired(long position) {
    expiredThrough = position;
  }

  /** The state must be up to date. */
  public void poll(LaneState state, Shelf jars, Shelf data, long nowNs) {
    if (nowNs < sweepAtNs) {
      return;
    }
    sweepAtNs = nowNs + intervalNs;
    state.changedJars.forEach(jars::need);
    Set<String> used =
        Stream.concat(
                state.strategies().stream().flatMap(StrategyRecord::files),
                state.changedJars.stream())
            .collect(Collectors.toSet());
    Map<String, Long> marked = new TreeMap<>(unusedAt);
    unusedAt.clear();
    for (Shelf shelf : List.of(jars, data)) {
      for (String hash : new TreeSet<>(shelf.hashes())) {
        long position = marked.getOrDefault(hash, state.position);
        if (used.contains(hash)) {
          continue;
        }
        if (position < expiredThrough
            && nowNs >= graceUntilNs.getOrDefault(hash, startedNs + UPLOAD_GRACE_NS)) {
          graceUntilNs.remove(hash);
          shelf.delete(hash);
          environment.note("deleted the jar or data set " + hash + ", which nothing kept needs");
        } else {
          unusedAt.put(hash, position);
        }
      }
    }
    if (saveFailed || !unusedAt.equals(marked)) {
      save();
    }
  }

  private void save() {
    List<Mark> marks = new ArrayList<>();
    unusedAt.forEach((hash, position) -> marks.add(new Mark(hash, position)));
    byte[] bytes = CODEC.toBytes(new Marks(marks));
    background.submit(
        () -> {
          try {
            SmallFiles.write(environment.archive(), FILE, bytes);
            return true;
          } catch (IOException full) {
            return false;
          }
        },
        written -> saveFailed = !written);
  }
}
