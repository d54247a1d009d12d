package dev.twinlane.gateway.serve;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives turns to those who wait in three ranks. While all ranks are taken, of eight turns the quiet
 * get four, the urgent three and the busy one. So none starves, not even behind a flood of cancels.
 */
final class Turns<T> {
  /** What a strategy has waiting. */
  enum Rank {
    /** A few intents. */
    QUIET,
    /** Many, and among them a cancel or a hedge. */
    URGENT,
    /** Many quotes. */
    BUSY
  }

  private static final Rank[] ROUND = {
    Rank.QUIET, Rank.URGENT, Rank.QUIET, Rank.URGENT, Rank.QUIET, Rank.URGENT, Rank.QUIET, Rank.BUSY
  };

  private final List<ArrayDeque<T>> ranks =
      List.of(new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>());
  private int size;
  private int turn;

  boolean isEmpty() {
    return size == 0;
  }

  void add(Rank rank, T one) {
    ranks.get(rank.ordinal()).add(one);
    size++;
  }

  /** Returns whose turn it is, if anyone's. Unless {@code anyRank}, that is one of the quiet. */
  @Nullable T take(boolean anyRank) {
    T next = anyRank ? null : ranks.get(Rank.QUIET.ordinal()).poll();
    while (anyRank && next == null && size > 0) {
      next = ranks.get(ROUND[turn].ordinal()).poll();
      turn = (turn + 1) % ROUND.length;
    }
    size -= next == null ? 0 : 1;
    return next;
  }

  void removeIf(Predicate<T> which) {
    ranks.forEach(rank -> rank.removeIf(which));
    size = ranks.stream().mapToInt(ArrayDeque::size).sum();
  }
}
