package dev.twinlane.wire;

import dev.twinlane.io.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * The one table of who proposes, applies, receives and audits each kind of {@link Entry}. It is
 * made of their {@link Handling}s, and does not load unless it is complete.
 */
public final class EntryKinds {
  /** A {@link Handling}'s values, which cost no reflection to read. */
  public record Kind(
      Handling.Origin from, Handling.Replicas replicas, boolean laneState, boolean audited) {}

  private static final @Nullable Kind[] BY_TAG = new Kind[1 << Byte.SIZE];

  static {
    Entry.CODEC.types().forEach(type -> BY_TAG[Entry.CODEC.tagOf(type)] = read(type));
  }

  private EntryKinds() {}

  private static Kind read(Class<?> type) {
    Handling row = type.getAnnotation(Handling.class);
    if (row == null) {
      throw new IllegalStateException(type + " needs a @Handling");
    } else if (row.replicas() == Handling.Replicas.ONE
        && !Entry.Addressed.class.isAssignableFrom(type)) {
      throw new IllegalStateException(type + " must implement Entry.Addressed");
    }
    return new Kind(row.from(), row.replicas(), row.laneState(), row.audited());
  }

  /** Throws {@link MalformedException} if no entry of this release has the tag. */
  public static Kind of(int tag) {
    Kind kind = BY_TAG[tag];
    if (kind == null) {
      throw new MalformedException("no Entry has the tag " + tag);
    }
    return kind;
  }

  public static Kind of(Entry entry) {
    return of(Entry.CODEC.tagOf(entry.getClass()));
  }

  /** Returns what a class throws that the table names for a kind, and that has no code for it. */
  public static UnsupportedOperationException unhandled(Entry entry, Class<?> by) {
    return new UnsupportedOperationException(
        by.getSimpleName() + " does not handle " + entry.getClass().getSimpleName());
  }
}
