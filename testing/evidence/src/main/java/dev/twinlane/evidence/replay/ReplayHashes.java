package dev.twinlane.evidence.replay;

import dev.twinlane.evidence.Replayed;
import dev.twinlane.evidence.Row;
import dev.twinlane.evidence.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** The fresh replay's hashes, against which the live replicas' are held. */
public final class ReplayHashes {
  private final List<LongArrayList> positions = new ArrayList<>();
  private final List<LongArrayList> hashes = new ArrayList<>();
  private final List<long[]> sortedPositions;

  public ReplayHashes(Path directory, Replayed log) throws IOException {
    for (int i = 0; i < log.strategies.size(); i++) {
      positions.add(new LongArrayList());
      hashes.add(new LongArrayList());
    }
    Row.readSome(directory, Table.REPLAY_HASHES, row -> add(row, log.strategy(row).index()));
    sortedPositions = positions.stream().map(LongArrayList::toLongArray).toList();
  }

  private void add(Row row, int strategy) {
    LongArrayList known = positions.get(strategy);
    long position = row.number("position");
    if (!known.isEmpty() && position <= known.getLong(known.size() - 1)) {
      throw row.malformed("it is out of log order");
    }
    known.addLong(position);
    hashes.get(strategy).addLong(row.number("hash"));
  }

  /** Returns which of a strategy's hashes is at a position, or a negative number if none is. */
  public int find(Replayed.Deployed strategy, long position) {
    return Arrays.binarySearch(sortedPositions.get(strategy.index()), position);
  }

  /** Returns how a live replica's row departs from the replay, or empty. */
  public String mismatch(Replayed.Deployed strategy, Row row) {
    long position = row.number("position");
    long hash = row.number("hash");
    int found = find(strategy, position);
    if (found >= 0 && hashes.get(strategy.index()).getLong(found) == hash) {
      return "";
    }
    return strategy.name()
        + " at "
        + row.text("site")
        + (found < 0 ? " has a hash that the log cannot confirm" : " differs from a fresh replay")
        + " at position "
        + position;
  }
}
