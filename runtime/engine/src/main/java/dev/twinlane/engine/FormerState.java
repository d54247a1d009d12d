package dev.twinlane.engine;

import dev.twinlane.api.LongArray;
import dev.twinlane.api.LongMap;
import dev.twinlane.api.OldState;
import dev.twinlane.api.StateShape;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The state that a replica had before a change: it is copied by name, and shown read-only. */
final class FormerState implements OldState {
  private final Map<String, NamedState> byName = new LinkedHashMap<>();
  private boolean read;

  FormerState(List<NamedState> state) {
    state.forEach(piece -> byName.put(piece.name(), piece));
  }

  /** Returns whether {@code state} would lie exactly where this does. */
  boolean isLaidOutAs(List<NamedState> state) {
    return layout(byName.values()).equals(layout(state));
  }

  private static List<Map.Entry<String, StateShape>> layout(Collection<NamedState> state) {
    return state.stream().map(piece -> Map.entry(piece.name(), piece.shape())).toList();
  }

  /** Returns whether the new code has asked for any of its values. */
  boolean wasRead() {
    return read;
  }

  /** Says in one line what becomes of each piece. */
  String fate(List<NamedState> state) {
    List<String> kept = state.stream().filter(this::feeds).map(NamedState::name).toList();
    List<String> added =
        state.stream().map(NamedState::name).filter(n -> !kept.contains(n)).toList();
    List<String> dropped = byName.keySet().stream().filter(n -> !kept.contains(n)).toList();
    return "state kept " + kept + ", new " + added + ", dropped " + dropped;
  }

  /** Fills zeroed state from the pieces that have the same name and type. */
  void copyTo(List<NamedState> state) {
    state.stream().filter(this::feeds).forEach(to -> copy(find(to.name()), to));
  }

  private boolean feeds(NamedState to) {
    return has(to.name()) && shape(to.name()).kind() == to.shape().kind();
  }

  private static void copy(NamedState from, NamedState to) {
    if (from.shape().equals(to.shape())) {
      copyWords(from, to);
      return;
    }
    switch (to.shape().kind()) {
      case TABLE -> copyTable(from, to);
      case MAP -> copyMap(from, to);
      case RING -> to.region().reshape(from.region(), new ResizedRing(from.shape(), to.shape()));
      default -> copyWords(from, to);
    }
  }

  private static void copyWords(NamedState from, NamedState to) {
    to.region().copyColumn(0, 1, from.region(), 0, 1);
  }

  private static void copyTable(NamedState from, NamedState to) {
    List<String> before = from.shape().fields();
    List<String> after = to.shape().fields();
    for (int field = 0; field < after.size(); field++) {
      int source = before.indexOf(after.get(field));
      if (source >= 0) {
        to.region().copyColumn(field, after.size(), from.region(), source, before.size());
      }
    }
  }

  private static void copyMap(NamedState from, NamedState to) {
    if (to.shape().size() > from.shape().size()) {
      to.region().reshape(from.region(), new GrownMap(from.shape(), to.shape()));
      return;
    }
    LongMap source = from.shape().asMap(from.words());
    if (source.size() > to.shape().size()) {
      throw new IllegalStateException(
          "the map " + to.name() + " has " + source.size() + " keys, more than its new capacity");
    }
    source.forEach(to.shape().asMap(to.words())::put);
  }

  @Override
  public boolean has(String name) {
    return byName.containsKey(name);
  }

  @Override
  public StateShape shape(String name) {
    return find(name).shape();
  }

  @Override
  public LongArray words(String name, StateShape.Kind kind) {
    read = true;
    if (shape(name).kind() != kind) {
      throw new IllegalArgumentException(
          "the old state " + name + " is of type " + shape(name).kind() + ", not " + kind);
    }
    LongArray words = find(name).words();
    return new ReadOnlyWords(words.length(), words::get);
  }

  private NamedState find(String name) {
    NamedState piece = byName.get(name);
    if (piece == null) {
      throw new IllegalArgumentException("the old code declared no state named " + name);
    }
    return piece;
  }
}
