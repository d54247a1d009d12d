package dev.twinlane.wire;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Since;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/**
 * What operators have done to an instrument in a running cluster.
 *
 * @param revision that of the {@link SymbolTable} which last changed it, or 0 if it is as
 *     configured
 * @param formerNames the oldest first. Commands and strategies can still use them
 * @param split the latest
 * @param reusedNames the former names that another symbol had first, each with the revision at
 *     which this one gave it up
 */
public record Lineage(
    long revision,
    List<String> formerNames,
    Split split,
    boolean delisted,
    @Since(6) Map<String, Long> reusedNames) {
  public static final Lineage NONE = new Lineage(0, List.of(), Split.NONE, false);

  /** What a split has yet to convert. It is stored by its place, so a new constant goes last. */
  public enum Reach {
    /** Before cluster version 4, it was for the operator to convert the groups' limits. */
    STRATEGIES,
    GROUPS_TOO,
    /** It comes from a backup, and all that the cluster is told holds it already. */
    NOTHING
  }

  /** In the night after a trading day, each {@code oldShares} became {@code newShares}. */
  public record Split(int day, long newShares, long oldShares, @Since(6) Reach reach) {
    public static final Split NONE = new Split(0, 1, 1);
    private static final long MOST_SHARES = 100_000;

    public Split {
      if (Math.min(newShares, oldShares) < 1 || Math.max(newShares, oldShares) > MOST_SHARES) {
        throw new BadInputException("both numbers of a split are from 1 to " + MOST_SHARES);
      }
    }

    public Split(int day, long newShares, long oldShares) {
      this(day, newShares, oldShares, Reach.STRATEGIES);
    }

    /** Returns false for none, and for one that only undoes another. */
    public boolean changesShares() {
      return newShares != oldShares;
    }

    public Split with(Reach other) {
      return new Split(day, newShares, oldShares, other);
    }
  }

  public Lineage {
    formerNames = List.copyOf(formerNames);
  }

  public Lineage(long revision, List<String> formerNames, Split split, boolean delisted) {
    this(revision, formerNames, split, delisted, Map.of());
  }

  /** Gives each former name with its symbol. The symbol that had a name last comes first. */
  public static void forEachFormerName(
      Map<Integer, Instrument> symbols, ObjIntConsumer<String> action) {
    record Former(String name, int symbol, long until) {}
    List<Former> all = new ArrayList<>();
    symbols.forEach(
        (symbol, one) ->
            one.lineage()
                .formerNames
                .forEach(
                    name ->
                        all.add(
                            new Former(
                                name, symbol, one.lineage().reusedNames.getOrDefault(name, 0L)))));
    all.sort(Comparator.comparingLong(Former::until).reversed());
    all.forEach(former -> action.accept(former.name, former.symbol));
  }

  public Lineage withReused(String name, long untilRevision) {
    Map<String, Long> all = new TreeMap<>(reusedNames);
    all.put(name, untilRevision);
    return new Lineage(revision, formerNames, split, delisted, all);
  }

  public Lineage at(long otherRevision) {
    return new Lineage(otherRevision, formerNames, split, delisted, reusedNames);
  }

  public Lineage with(Split other) {
    return new Lineage(revision, formerNames, other, delisted, reusedNames);
  }

  public Lineage withDelisted(boolean gone) {
    return new Lineage(revision, formerNames, split, gone, reusedNames);
  }

  Lineage formerly(String name) {
    List<String> all = Stream.concat(formerNames.stream(), Stream.of(name)).distinct().toList();
    return new Lineage(revision, all, split, delisted, reusedNames);
  }
}
