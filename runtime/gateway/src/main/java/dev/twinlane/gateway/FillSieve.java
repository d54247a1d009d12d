package dev.twinlane.gateway;

import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.fill.FillSearch;
import dev.twinlane.gateway.state.fill.FillSearch.Place;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One pass over a site's old fills, for all that the state is seeking. */
final class FillSieve {
  /** An input holds about so many searches and fills. */
  private static final int INPUT_ITEMS = 64;

  private final Map<String, List<FillSearch>> searches = new LinkedHashMap<>();

  /**
   * By where each chunk that was read starts, the number after its last fill. The last is first.
   */
  private final TreeMap<Place, Long> read =
      new TreeMap<>(Comparator.comparingLong(Place::number).reversed());

  FillSieve(List<FillSearch> wanted) {

    wanted.forEach(
        one -> searches.computeIfAbsent(one.sought().id(), id -> new ArrayList<>()).add(one));
  }

  void sift(FillFiles.Chunk chunk) {
    chunk.start().ifPresent(at -> read.merge(at, at.number() + chunk.fills().size(), Math::max));
    for (BookedFill fill : chunk.fills()) {
      List<FillSearch> interested = searches.get(fill.id());
      if (interested != null) {
        interested.replaceAll(search -> search.with(fill));
      }
    }
  }

  /**
   * Returns whether older files can stay unread. A first search ends with its first find. If that
   * does not satisfy the state, the next reads all.
   */
  boolean hasEnough() {

    return searches.values().stream()
        .flatMap(List::stream)
        .noneMatch(search -> search.begun() || search.found().isEmpty());
  }

  List<Input> answers() {
    List<Input> inputs = new ArrayList<>();

    Map<Place, Place> reached = new HashMap<>();
    List<FillSearch.Result> batch = new ArrayList<>();
    int items = 0;
    for (FillSearch search : searches.values().stream().flatMap(List::stream).toList()) {
      Place from = search.searched();
      batch.add(
          new FillSearch.Result(
              from.number(), search.downTo(reached.computeIfAbsent(from, this::firstGapBelow))));
      items += 1 + search.found().size();
      if (items >= INPUT_ITEMS) {
        inputs.add(new Input.Searched(List.copyOf(batch)));
        batch.clear();
        items = 0;
      }
    }
    if (!batch.isEmpty()) {
      inputs.add(new Input.Searched(batch));
    }
    return inputs;
  }

  private Place firstGapBelow(Place from) {
    Place reached = from;
    for (Map.Entry<Place, Long> chunk : read.tailMap(from, false).entrySet()) {
      reached = chunk.getValue() >= reached.number() ? chunk.getKey() : reached;
    }
    return reached;
  }
}
