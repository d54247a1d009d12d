package dev.twinlane.gateway.state.login;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The cancels for a lost login's orders that go through another login. Orders are named by their
 * first IDs. See {@link dev.twinlane.gateway.state.order.CrossCancels}.
 */
public final class Detour {
  /** Whether the last site to join has {@code cross_cancel} in its settings. */
  public boolean allowed;

  public boolean inUse;
  public final TreeSet<String> due = new TreeSet<>();

  /** The cancels that have not succeeded yet, oldest first. */
  public final LinkedHashMap<String, Attempt> underWay = new LinkedHashMap<>();

  /** The orders that stay in the books, but get no further cancel by this way. */
  public final TreeSet<String> done = new TreeSet<>();

  public record Attempt(String order, long sentNs, int tries) {}

  record Saved(
      boolean allowed,
      boolean inUse,
      List<String> due,
      List<Attempt> underWay,
      List<String> done) {}

  Detour(Optional<Saved> saved) {
    saved.ifPresent(
        one -> {
          allowed = one.allowed;
          inUse = one.inUse;
          due.addAll(one.due);
          one.underWay.forEach(attempt -> underWay.put(attempt.order, attempt));
          done.addAll(one.done);
        });
  }

  Optional<Saved> saved() {
    return allowed || inUse
        ? Optional.of(
            new Saved(
                allowed,
                inUse,
                List.copyOf(due),
                List.copyOf(underWay.values()),
                List.copyOf(done)))
        : Optional.empty();
  }

  public void end() {
    inUse = false;
    due.clear();
    underWay.clear();
    done.clear();
  }
}
