package dev.twinlane.node.lane.state;

import dev.twinlane.wire.SignalEntry.Published;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a lane remembers of signals: the last batch of each source, and of each strategy. */
public final class SignalSources {
  /** Each publisher has room of its own, so that none can push out another's keys. */
  public static final int MOST_OF_A_PUBLISHER = 8192;

  public static final int MOST_IN_A_MESSAGE = 4 * MOST_OF_A_PUBLISHER;

  private static final long KEPT_AT_LEAST_NS = 3_600_000_000_000L;

  /** The form kept in a lane's summary. */
  record Saved(List<Published> ofSources, List<Published> ofStrategies) {}

  private record Source(int strategy, String name) {}

  /** Each publisher's sources, the longest silent first. */
  private final Map<String, Map<Source, Published>> byPublisher = new TreeMap<>();

  private final Map<Integer, Published> byStrategy = new TreeMap<>();

  public Optional<Published> last(int strategy, String publisher, String source) {
    return Optional.ofNullable(
        byPublisher.getOrDefault(publisher, Map.of()).get(new Source(strategy, source)));
  }

  /** Returns how many signals a strategy has had. */
  public long count(int strategy) {
    Published last = byStrategy.get(strategy);
    return last == null ? 0 : last.through();
  }

  /** Returns the last batch of each of a strategy's latest sources, the oldest first. */
  public List<Published> latestOf(int strategy, int most) {
    Comparator<Published> inOrder = Comparator.comparingLong(Published::through);
    return Stream.concat(save().ofSources.stream(), byStrategy.values().stream())
        .filter(batch -> batch.strategy() == strategy)
        .distinct()
        .sorted(inOrder.reversed())
        .limit(most)
        .sorted(inOrder)
        .toList();
  }

  public List<Published> lastOfEachStrategy() {
    return List.copyOf(byStrategy.values());
  }

  /** Returns whether a further source would push out none that was used within the hour. */
  public boolean hasRoom(String publisher, long timeNs) {
    Map<Source, Published> own = byPublisher.getOrDefault(publisher, Map.of());
    return own.size() < MOST_OF_A_PUBLISHER
        || timeNs - own.values().iterator().next().timeNs() > KEPT_AT_LEAST_NS;
  }

  public void apply(Published batch) {
    boolean isNew = last(batch.strategy(), batch.publisher(), batch.source()).isEmpty();
    Map<Source, Published> own = keep(batch);
    if (isNew && own.size() > MOST_OF_A_PUBLISHER) {
      own.remove(own.keySet().iterator().next());
    }
  }

  /** Pushes no other source out. Returns those of its publisher. */
  private Map<Source, Published> keep(Published batch) {
    Map<Source, Published> own =
        byPublisher.computeIfAbsent(batch.publisher(), any -> new LinkedHashMap<>());
    Source source = new Source(batch.strategy(), batch.source());
    own.remove(source);
    own.put(source, batch);
    byStrategy.put(batch.strategy(), batch);
    return own;
  }

  void takeOver(List<Published> batches) {
    batches.forEach(this::keep);
  }

  public SignalSources copy() {
    SignalSources copy = new SignalSources();
    copy.load(save());
    return copy;
  }

  Saved save() {
    return new Saved(
        byPublisher.values().stream().flatMap(own -> own.values().stream()).toList(),
        lastOfEachStrategy());
  }

  void load(Saved saved) {
    takeOver(saved.ofSources);
    saved.ofStrategies.forEach(last -> byStrategy.put(last.strategy(), last));
  }
}
