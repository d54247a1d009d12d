package dev.twinlane.state.snapshot;

import java.util.Collection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides which strategy to snapshot, scan or check next. One pass runs at a time. */
final class SnapshotSchedule {
  /** Its multiples spread evenly over an interval, however many there are. */
  private static final double GOLDEN_RATIO = 0.6180339887498949;

  /** A twin that lags by more than half a minute is not waited for. */
  private static final long PATIENCE_NS = 40_000_000_000L;

  /** A twin that is level is compared twice a second. */
  private static final long OPERATORS_PATIENCE_NS = 2_000_000_000L;

  private final SnapshotContext context;
  private final Collection<SnapshotAccount> accounts;
  private final FetchServer server;
  private final Pace pace;
  private final long intervalNs;
  private double phase;
  private @Nullable Pass pass;

  SnapshotSchedule(
      SnapshotContext context, Collection<SnapshotAccount> accounts, FetchServer server) {
    this.context = context;
    this.accounts = accounts;
    this.server = server;
    pace = new Pace(context.config.bytesPerSecond());
    intervalNs = context.config.intervalNs();
    phase = context.environment.random().nextDouble();
  }

  /** Gives a newly tracked strategy its place in the interval, unless an operator waits. */
  void enroll(SnapshotAccount account) {
    phase = (phase + GOLDEN_RATIO) % 1;
    account.dueNs = after(context.nowNs(), account.demanded ? 0 : (long) (phase * intervalNs));
    account.scanDueNs = account.dueNs;
  }

  void abandon(SnapshotAccount account) {
    if (pass != null && pass.account.equals(account)) {
      pass.abandon();
    }
  }

  int pending(long nowNs) {
    int count = pass instanceof SnapshotPass taking && taking.writes() && !pass.isOver() ? 1 : 0;
    for (SnapshotAccount account : accounts) {
      count += account.isActive() && account.dueNs <= nowNs ? 1 : 0;
    }
    return count;
  }

  /** Returns whether a pass is under way, or has just ended. */
  boolean hasPass() {
    return pass != null;
  }

  long poll(long nowNs) {
    if (pass == null || pass.isOver()) {
      pass = null;
      SnapshotAccount next = null;
      long soonestNs = Long.MAX_VALUE;
      for (SnapshotAccount account : accounts) {
        long startNs = startNs(account, nowNs);
        if (startNs < soonestNs) {
          next = account;
          soonestNs = startNs;
        }
      }
      if (next == null || soonestNs > nowNs) {
        return soonestNs;
      }
      pass = start(next, nowNs);
    }
    return pass.advance(nowNs);
  }

  /** Returns when a strategy next needs a pass. Checks give way to what is overdue. */
  private long startNs(SnapshotAccount account, long nowNs) {
    if (!account.isActive()) {
      return Long.MAX_VALUE;
    }
    long snapshotNs = Math.max(account.dueNs, overwritableNs(account));
    long startNs = Math.min(snapshotNs, account.scanDueNs);
    return account.needsCheck() ? Math.min(startNs, nowNs) : startNs;
  }

  /**
   * Returns from when a slot may be overwritten. A snapshot that waits to be trusted is left alone
   * while replicas are being compared, and for good if the log does not run on from the trusted
   * one.
   */
  private long overwritableNs(SnapshotAccount account) {
    HeldSnapshots held = account.held;
    if (held.older() == 0) {
      return 0;
    }
    if (held.newer() <= held.trusted()) {
      return server.servingUntilNs(account.strategy, held.older());
    } else if (held.trusted() != 0 && held.trusted() + 1 < context.logStart) {
      return Long.MAX_VALUE;
    }
    return account.trustedNs + (account.demanded ? OPERATORS_PATIENCE_NS : PATIENCE_NS);
  }

  private Pass start(SnapshotAccount account, long nowNs) {
    Stateful source = Objects.requireNonNull(account.source);

    if (account.needsCheck()) {
      return new CheckPass(context, account, pace);
    }
    boolean hasNews = source.position() > account.held.newer();
    boolean writes = hasNews && overwritableNs(account) <= nowNs;
    if (writes || !hasNews) {
      account.demanded = false;
      account.dueNs = nextTurnNs(account.dueNs, nowNs);
    }
    account.scanDueNs = nextTurnNs(account.dueNs, nowNs);
    return new SnapshotPass(context, account, pace, source, writes);
  }

  /** Returns the first time after now that keeps a strategy's place in the interval. */
  private long nextTurnNs(long turnNs, long nowNs) {
    return turnNs > nowNs ? turnNs : after(nowNs, intervalNs - (nowNs - turnNs) % intervalNs);
  }

  private static long after(long timeNs, long delayNs) {
    return timeNs + Math.min(delayNs, Long.MAX_VALUE - timeNs);
  }
}
