package dev.twinlane.gateway.former;

import dev.twinlane.wire.OrderIds;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds what the venue has consumed of a connection that was lost with its {@link
 * EarlyWriteLicence}. Each number from the last exact one up to the cut was a request, and each
 * request is answered. So once the venue has named that many, it has no other.
 */
public final class LostWriteCount {
  private static final long UNKNOWN = Long.MAX_VALUE;

  public final String login;
  final long connection;

  /** The IDs of the logged requests whose numbers are not exact. */
  final TreeSet<String> logged;

  /** The strategies that may have had intents written unlogged, and have not traded since. */
  final TreeMap<Integer, Suspect> suspects = new TreeMap<>();

  private final TreeSet<String> named;
  private long from;
  private long end;
  private long consumed;

  /** Its unlogged intents have IDs above {@code seenId}, and causes up to the ceiling. */
  record Suspect(int strategy, int series, long seenId, long ceilingNs) {}

  /**
   * The lost connection's inexact numbers lie from {@code from} up to but excluding {@code end}.
   */
  public record Saved(
      String login,
      long connection,
      long from,
      long end,
      long consumed,
      List<String> logged,
      List<Suspect> suspects,
      List<String> named) {}

  LostWriteCount(
      String login,
      long connection,
      long from,
      long end,
      List<String> logged,
      List<Suspect> suspects) {
    this(new Saved(login, connection, from, end, UNKNOWN, logged, suspects, List.of()));
  }

  LostWriteCount(Saved saved) {
    login = saved.login;
    connection = saved.connection;
    from = saved.from;
    end = saved.end;
    consumed = saved.consumed;
    logged = new TreeSet<>(saved.logged);
    saved.suspects.forEach(suspect -> suspects.put(suspect.strategy, suspect));
    named = new TreeSet<>(saved.named);
  }

  Saved saved() {
    return new Saved(
        login,
        connection,
        from,
        end,
        consumed,
        List.copyOf(logged),
        List.copyOf(suspects.values()),
        List.copyOf(named));
  }

  boolean isInexact(long number) {
    return number >= from && number < end;
  }

  boolean suspects(OrderIds.Parts id) {
    Suspect suspect = suspects.get(id.strategy());
    return suspect != null && suspect.series == id.series() && id.id() > suspect.seenId;
  }

  /** Only the first takeover that ends has a cut of the lost connection. */
  void onOpened(long firstUnconsumed) {
    if (consumed == UNKNOWN && firstUnconsumed <= end) {
      consumed = firstUnconsumed - from;
    }
  }

  /** No cut can be compared with the old numbers. */
  void onRenumbered() {
    from = 0;
    end = 0;
  }

  boolean isRenumbered() {
    return end == 0;
  }

  /** Returns whether that is news. */
  boolean onNamed(String id) {
    logged.remove(id);
    return named.add(id);
  }

  boolean balances() {
    return named.size() >= consumed;
  }
}
