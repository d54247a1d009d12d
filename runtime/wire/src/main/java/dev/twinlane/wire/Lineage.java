package dev.twinlane.wire;

import dev.twinlane.io.BadInputException;
import java.util.List;
import java.util.stream.Stream;

/**
 * What operators have done to an instrument in a running cluster.
 *
 * @param revision that of the {@link SymbolTable} which last changed it, or 0 if it is as
 *     configured
 * @param formerNames the oldest first. Commands and strategies can still use them
 * @param split the latest
 */
public record Lineage(long revision, List<String> formerNames, Split split, boolean delisted) {
  public static final Lineage NONE = new Lineage(0, List.of(), Split.NONE, false);

  /** In the night after a trading day, each {@code oldShares} became {@code newShares}. */
  public record Split(int day, long newShares, long oldShares) {
    public static final Split NONE = new Split(0, 1, 1);
    private static final long MOST_SHARES = 100_000;

    public Split {
      if (Math.min(newShares, oldShares) < 1 || Math.max(newShares, oldShares) > MOST_SHARES) {
        throw new BadInputException("both numbers of a split are from 1 to " + MOST_SHARES);
      }
    }
  }

  public Lineage {
    formerNames = List.copyOf(formerNames);
  }

  public Lineage at(long otherRevision) {
    return new Lineage(otherRevision, formerNames, split, delisted);
  }

  public Lineage with(Split other) {
    return new Lineage(revision, formerNames, other, delisted);
  }

  public Lineage withDelisted(boolean gone) {
    return new Lineage(revision, formerNames, split, gone);
  }

  Lineage formerly(String name) {
    List<String> all = Stream.concat(formerNames.stream(), Stream.of(name)).distinct().toList();
    return new Lineage(revision, all, split, delisted);
  }
}
