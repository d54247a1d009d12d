package dev.twinlane.gateway.state.fill;

import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.gateway.state.table.LongMap;
import dev.twinlane.io.Since;
import dev.twinlane.wire.Order;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest fills and restatements by their execution IDs, which busts and repeats name. Older
 * fills are left to the members' disks, and a report that concerns one waits here for a search.
 */
public final class Executions {
  public static final int KEPT = 20_000;

  /** How long the members may search their disks for a fill. */
  private static final long SEARCH_NS = 120_000_000_000L;

  /** Oldest first. */
  public final List<Waiting> waiting = new ArrayList<>();

  private final Effects effects;

  /** By the order of their coming. */
  private final LongMap<BookedFill> plain = new LongMap<>();

  /** What a bust or a correction has touched stays longer, so that few searches must be whole. */
  private final LongMap<BookedFill> amended = new LongMap<>();

  /** By ID and name, the keys of those. An inner map of one entry cannot be changed. */
  private final Map<String, Map<Name, Long>> byId = new HashMap<>();

  private long nextKey;
  private final Map<String, List<FillSearch>> searches = new TreeMap<>();
  private @Nullable List<FillSearch> wanted;
  private long forgottenUpToNs;
  private long amendedForgottenUpToNs;
  private long forgottenCount;

  /** A venue may use an ID again on a later day, but then for another order. */
  private record Name(BookedFill.Key key, int strategy, long orderId) {
    static Name of(BookedFill fill) {
      Order order = fill.order();
      return new Name(new BookedFill.Key(fill.login(), order, fill.id()), order.strategy, order.id);
    }
  }

  /**
   * A trade that cannot be booked before a search has ended.
   *
   * @param fill the login that heard it, and the ID that it waits for
   * @param orderUpdated whether what it says of its order's totals has been taken in
   */
  public record Waiting(BookedFill.Key fill, Execution news, long sinceNs, boolean orderUpdated) {
    public Waiting awaiting(String id) {
      BookedFill.Key sought = new BookedFill.Key(fill.login(), fill.symbol(), fill.side(), id);
      return new Waiting(sought, news, sinceNs, orderUpdated);
    }

    /** The wait for its order starts anew, since the search for a repeat may have been long. */
    public Waiting awaitingOrder(String id, long nowNs) {
      return id.equals(fill.id())
          ? this
          : new Waiting(fill, news, nowNs, orderUpdated).awaiting(id);
    }

    public Waiting withOrderUpdated() {
      return new Waiting(fill, news, sinceNs, true);
    }

    public boolean hasWaited() {
      return !fill.id().isEmpty();
    }

    public boolean isOverdue(long nowNs) {
      return nowNs - sinceNs > SEARCH_NS;
    }
  }

  public record Saved(
      List<BookedFill> plain,
      List<BookedFill> amended,
      List<Waiting> waiting,
      long forgottenUpToNs,
      long amendedForgottenUpToNs,
      @Since(2) long forgottenCount,
      @Since(2) List<FillSearch> searches) {
    public static final Saved EMPTY =
        new Saved(List.of(), List.of(), List.of(), 0, 0, 0, List.of());
  }

  public Executions(Saved saved, Effects effects) {
    this.effects = effects;
    saved.plain.forEach(fill -> put(fill, false, false));
    saved.amended.forEach(fill -> put(fill, true, false));
    waiting.addAll(saved.waiting);
    forgottenUpToNs = saved.forgottenUpToNs;
    amendedForgottenUpToNs = saved.amendedForgottenUpToNs;
    forgottenCount = saved.forgottenCount;
    saved.searches.forEach(this::add);
  }

  public Saved saved() {
    return new Saved(
        plain.values(),
        amended.values(),
        List.copyOf(waiting),
        forgottenUpToNs,
        amendedForgottenUpToNs,
        forgottenCount,
        searches.values().stream().flatMap(List::stream).toList());
  }

  /** Returns what memory has under an ID, in no order. */
  public Stream<BookedFill> withId(String id) {
    Map<Name, Long> keys = id.isEmpty() ? Map.of() : byId.getOrDefault(id, Map.of());
    return keys.values().stream()
        .map(key -> Objects.requireNonNull((plain.containsKey(key) ? plain : amended).get(key)));
  }

  /** {@code numbered} says whether the one that makes room gets a number. */
  public void put(BookedFill fill, boolean isAmended, boolean numbered) {
    Name name = Name.of(fill);
    LongMap<BookedFill> into = isAmended ? amended : plain;
    remove(name);
    Map<Name, Long> others = byId.putIfAbsent(fill.id(), Map.of(name, nextKey));
    if (others != null) {
      Map<Name, Long> all = others.size() == 1 ? new LinkedHashMap<>(others) : others;
      all.put(name, nextKey);
      byId.put(fill.id(), all);
    }
    into.put(nextKey++, fill);
    if (into.size() > KEPT) {
      forget(into.value(into.first()), isAmended, numbered);
    }
  }

  private void forget(BookedFill oldest, boolean isAmended, boolean numbered) {
    remove(Name.of(oldest));
    if (numbered) {
      effects.onForgotten(oldest, Optional.of(end()));
      forgottenCount++;
      if (hasSearches()) {
        searchesFor(oldest.id()).replaceAll(search -> search.with(oldest));
      }
    } else if (!isAmended) {
      effects.onForgotten(oldest, Optional.empty());
    }
    if (isAmended) {
      amendedForgottenUpToNs = Math.max(amendedForgottenUpToNs, oldest.timeNs());
    } else {
      forgottenUpToNs = Math.max(forgottenUpToNs, oldest.timeNs());
    }
  }

  /** Gives a fill that was booked from a copy the ExecID that an order login has told. */
  public void rename(BookedFill copied, BookedFill told) {
    BookedFill now =
        withId(copied.id()).filter(one -> one.isOf(copied.order())).findAny().orElse(null);
    if (now != null) {
      remove(Name.of(now));
    }
    boolean isAmended = now != null && !now.stands();
    put(now != null && isAmended ? told.replacedBy(now.successor()) : told, isAmended, true);
  }

  public void remove(BookedFill.Key key) {
    byId.getOrDefault(key.id(), Map.of()).keySet().stream()
        .filter(name -> name.key.equals(key))
        .toList()
        .forEach(this::remove);
  }

  private void remove(Name name) {
    Map<Name, Long> keys = byId.get(name.key.id());
    Long key = keys == null ? null : keys.get(name);
    if (keys == null || key == null) {
      return;
    } else if (keys.size() == 1) {
      byId.remove(name.key.id());
    } else {
      keys.remove(name);
    }
    if (!plain.removeKey(key)) {
      amended.removeKey(key);
    }
  }

  public boolean hasForgottenPlainFills() {
    return forgottenUpToNs != 0;
  }

  /** Returns when the latest of the forgotten fills traded, or 0. */
  public long anyForgottenUpToNs() {
    return Math.max(forgottenUpToNs, amendedForgottenUpToNs);
  }

  /** Returns whether a bust of a fill from a disk may have been forgotten too. */
  public boolean mayHaveAmended(BookedFill fill) {
    return fill.timeNs() <= amendedForgottenUpToNs;
  }

  private FillSearch.Place end() {
    return new FillSearch.Place(forgottenCount, anyForgottenUpToNs());
  }

  /** Returns how far a search has come, and begins it if need be. */
  public FillSearch search(FillSearch.Sought sought) {
    wanted = null;
    return searchesFor(sought.id()).stream()
        .filter(search -> search.sought().equals(sought))
        .findAny()
        .orElseGet(() -> add(new FillSearch(sought, end(), false, List.of())));
  }

  private FillSearch add(FillSearch search) {
    searches.computeIfAbsent(search.sought().id(), id -> new ArrayList<>(1)).add(search);
    return search;
  }

  private List<FillSearch> searchesFor(String id) {
    return searches.getOrDefault(id, new ArrayList<>());
  }

  public void onSearched(FillSearch.Result result) {
    FillSearch theirs = result.search();
    searchesFor(theirs.sought().id())
        .replaceAll(
            ours -> {
              if (!ours.sought().equals(theirs.sought())
                  || result.below() < ours.searched().number()) {
                return ours;
              }
              FillSearch both = theirs.downTo(ours.searched());
              for (BookedFill later : ours.found()) {
                both = both.with(later);
              }
              return both;
            });
  }

  public boolean hasSearches() {
    return !searches.isEmpty();
  }

  /** Call it when reports have ceased to wait. */
  public void tidySearches() {
    wanted = null;
    if (waiting.isEmpty()) {
      searches.clear();
    }
  }

  /** Returns the searches that a report waits for. It is the same list until they change. */
  public List<FillSearch> wanted() {
    if (wanted == null) {
      wanted =
          waiting.stream()
              .map(trade -> trade.fill.id())
              .distinct()
              .flatMap(id -> searchesFor(id).stream())
              .toList();
    }
    return wanted;
  }

  public List<Waiting> take(Predicate<Waiting> which) {
    List<Waiting> taken = waiting.stream().filter(which).toList();
    waiting.removeIf(which);
    return taken;
  }
}
