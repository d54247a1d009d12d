package dev.twinlane.gateway.state.fill;

import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.report.Execution;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** What one venue's drop copies have shown and its order logins have yet to confirm. */
public final class KeptCopies {
  /** The cluster version from which the log keeps and judges copies. */
  public static final int SINCE = 6;

  /** Each review takes longer as more is kept, so the next comes later. */
  private static final long REVIEW_GAP_NS = 10_000_000L;

  private static final long REVIEW_GAP_PER_COPY_NS = 20_000;

  public final Differences differences;

  /** The drop copies whose last fill bore the ExecID that the books have for it. */
  public final Set<String> trusted = new TreeSet<>();

  /** Includes those that the settings list no longer, which a site may hold until it restarts. */
  private final Set<String> dropCopies = new TreeSet<>();

  /** Oldest first. */
  private final List<Copy> copies = new ArrayList<>();

  /** By ClOrdID, oldest first. */
  private final Map<String, List<StandIn>> standIns = new LinkedHashMap<>();

  private long reviewAtNs;

  /** When the oldest was kept that is sure to change the books. */
  private long lackingSinceNs;

  /**
   * A report that the books do not have.
   *
   * @param login a drop copy, or an order login whose fill only a copied bust can explain
   */
  public record Copy(String login, Execution news, long sinceNs) {}

  /** A fill that was booked from a copy, until an order login tells it. */
  public record StandIn(
      String dropCopy, String clientOrderId, long filledQuantity, BookedFill fill, long sinceNs) {
    /** Returns whether a fill is the same step of the same order, under whatever ExecID. */
    public boolean standsFor(Execution news) {
      return filledQuantity == news.filledQuantity() && fill.isSame(news);
    }

    public StandIn with(BookedFill renamed) {
      return new StandIn(dropCopy, clientOrderId, filledQuantity, renamed, sinceNs);
    }
  }

  public record Saved(
      List<Copy> copies,
      List<StandIn> standIns,
      List<String> trusted,
      List<String> dropCopies,
      long reviewAtNs,
      long lackingSinceNs,
      Differences.Saved differences) {
    public static final Saved EMPTY =
        new Saved(
            List.of(), List.of(), List.of(), List.of(), 0, Long.MAX_VALUE, Differences.Saved.EMPTY);
  }

  public KeptCopies(Saved saved) {
    copies.addAll(saved.copies);
    saved.standIns.forEach(this::add);
    trusted.addAll(saved.trusted);
    dropCopies.addAll(saved.dropCopies);
    reviewAtNs = saved.reviewAtNs;
    lackingSinceNs = saved.lackingSinceNs;
    differences = new Differences(saved.differences);
  }

  public Saved saved() {
    return new Saved(
        List.copyOf(copies),
        standIns.values().stream().flatMap(List::stream).toList(),
        List.copyOf(trusted),
        List.copyOf(dropCopies),
        reviewAtNs,
        lackingSinceNs,
        differences.saved());
  }

  /** Returns whether what a login tells are copies, whatever the settings say of it now. */
  public boolean areToldBy(Login login) {
    return login.standing.isDropCopy || dropCopies.contains(login.name());
  }

  /** Hears what the settings make of a login, before its {@link Login#standing} does. */
  public void onListed(Login login, boolean forOrders) {
    if (areToldBy(login) && forOrders) {
      copies.removeIf(copy -> copy.login.equals(login.name()));
      dropCopies.remove(login.name());
    } else if (areToldBy(login)) {
      dropCopies.add(login.name());
    }
  }

  public boolean isFull() {
    return copies.size() >= Executions.KEPT;
  }

  /** {@code isLacking} says that the books are known to be wrong until it is dealt with. */
  public void keep(Copy copy, boolean isLacking) {
    copies.add(copy);
    lackingSinceNs = isLacking ? Math.min(lackingSinceNs, copy.sinceNs) : lackingSinceNs;
  }

  /** Returns since when the books have been known to lack a trade, or {@link Long#MAX_VALUE}. */
  public long lackingSinceNs() {
    return lackingSinceNs;
  }

  public boolean isDueForReview(long timeNs) {
    return timeNs >= reviewAtNs
        && (lackingSinceNs != Long.MAX_VALUE
            || !(copies.isEmpty() && standIns.isEmpty() && differences.isEmpty()));
  }

  /** Takes all copies out. The caller keeps again those that it cannot settle. */
  public List<Copy> takeForReview(long timeNs) {
    List<Copy> all = List.copyOf(copies);
    copies.clear();
    lackingSinceNs = Long.MAX_VALUE;
    reviewAtNs = timeNs + REVIEW_GAP_NS + (all.size() + standIns.size()) * REVIEW_GAP_PER_COPY_NS;
    return all;
  }

  public void add(StandIn standIn) {
    standIns.computeIfAbsent(standIn.clientOrderId, id -> new ArrayList<>(1)).add(standIn);
  }

  /** Returns those of one ClOrdID, oldest first. The caller may replace any. */
  public List<StandIn> standInsOf(String clientOrderId) {
    return standIns.getOrDefault(clientOrderId, List.of());
  }

  public void remove(StandIn standIn) {
    standIns.computeIfPresent(
        standIn.clientOrderId, (id, all) -> all.remove(standIn) && all.isEmpty() ? null : all);
  }

  public void removeStandIns(Predicate<StandIn> which) {
    standIns.values().removeIf(all -> all.removeIf(which) && all.isEmpty());
  }
}
