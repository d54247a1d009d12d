package dev.twinlane.desk;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.client.Surveyor;
import dev.twinlane.admin.health.Health;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The one source of {@link View}s, so that many readers cost the nodes no more than one. */
public final class StatusPoller implements AutoCloseable {
  private static final long STALE_NS = 3 * LookPace.PERIOD_NS;
  private static final long SHORTEST_GAP_NS = 100_000_000L;
  private static final long LEADER_CHANGE_NS = 500_000_000L;
  private static final Duration PATIENCE = Duration.ofMillis(1500);

  private final Operator operator;
  private final Surveyor surveyor;
  private final List<Consumer<View>> watchers = new CopyOnWriteArrayList<>();
  private final Thread thread = new Thread(this::watch, "status");
  private volatile @Nullable View latest;
  private volatile @Nullable View firstUnled;

  StatusPoller(Operator operator) {
    this.operator = operator;
    surveyor = new Surveyor(operator, false, PATIENCE);
  }

  /** Has {@code watcher} hear of every view, in order and one at a time. It must not block. */
  public void onView(Consumer<View> watcher) {
    watchers.add(watcher);
  }

  /** Returns the last view, or the next if that is too old, as it is after the desk was paused. */
  public View latest() {
    View view = latest;
    long oldestNs = System.nanoTime() - STALE_NS;
    return view == null || view.askedNs() - oldestNs < 0 ? since(oldestNs) : view;
  }

  /**
   * Returns a view that was asked for after this call began. Lanes change leaders with no fault,
   * and both members may answer in between, so it looks again until a lane has been seen without
   * one for as long as a change can take.
   */
  public View fresh() {
    View view = since(System.nanoTime());
    while (mayBeChangingLeader(view)) {
      view = since(System.nanoTime());
    }
    return view;
  }

  private boolean mayBeChangingLeader(View view) {
    View first = firstUnled;
    long changeNs = LEADER_CHANGE_NS + operator.config().topology().settings().failureTimeoutNs();
    return isUnled(view) && (first == null || view.askedNs() - first.askedNs() < changeNs);
  }

  /** Returns whether a lane has a log node that answers, but no leader. */
  private boolean isUnled(View view) {
    Survey survey = view.survey();
    return survey.lanes().values().stream()
        .anyMatch(lane -> !survey.hasLeader(lane.member().lane()));
  }

  /** Returns the last view however old, for a caller that must not wait for a silent node. */
  View last() {
    View view = latest;
    return view == null ? latest() : view;
  }

  View view(boolean fresh) {
    return fresh ? fresh() : latest();
  }

  void start() {
    thread.start();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private synchronized View since(long oldestNs) {
    View last = latest;
    if (last != null && last.askedNs() - oldestNs >= 0) {
      return last;
    } else if (last != null) {
      LockSupport.parkNanos(last.askedNs() + SHORTEST_GAP_NS - System.nanoTime());
    }
    long timeMs = System.currentTimeMillis();
    long askedNs = System.nanoTime();
    Survey survey = surveyor.next();
    View view = new View(timeMs, askedNs, survey, Health.of(operator.config().topology(), survey));
    watchers.forEach(watcher -> watcher.accept(view));
    latest = view;
    if (!isUnled(view)) {
      firstUnled = null;
    } else if (firstUnled == null) {
      firstUnled = view;
    }
    return view;
  }

  private void watch() {
    LookPace pace = new LookPace();
    long lastNs = System.nanoTime() - LookPace.PERIOD_NS;
    while (!Thread.currentThread().isInterrupted()) {
      View view = since(lastNs + 1);
      lastNs = view.askedNs();
      LockSupport.parkNanos(pace.after(lastNs, stops(view.health())) - System.nanoTime());
    }
  }

  /** A strategy that is only delayed so far has no alert yet. */
  private static Set<String> stops(Health health) {
    return Stream.concat(
            health.alerts().stream()
                .filter(alert -> isBrief(alert.name().hold()))
                .map(alert -> alert.name() + alert.subject()),
            health.strategies().stream()
                .filter(strategy -> !strategy.canSend())
                .map(strategy -> "worker " + strategy.worker()))
        .collect(Collectors.toSet());
  }

  private static boolean isBrief(Duration hold) {
    return !hold.isZero() && hold.compareTo(LookPace.SECOND_LOOK) <= 0;
  }
}
