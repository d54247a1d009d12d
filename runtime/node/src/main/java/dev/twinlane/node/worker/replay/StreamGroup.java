package dev.twinlane.node.worker.replay;

import dev.twinlane.engine.RecordRouter;
import dev.twinlane.node.link.Streaming;
import dev.twinlane.wire.Records;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/**
 * Tasks that are at about the same place in the log, and share one stream of it. Their backlogs
 * share a budget. While that is used up, the stream waits.
 */
final class StreamGroup implements StreamInbox.Reader {
  /** One poll deals about this many entries at most, which takes a fifth of a millisecond. */
  private static final int SLICE_ENTRIES = 32_768;

  private static final int SLICE_RECORDS = 1024;

  /** Room is made ahead for this many entries of each member, up to the budget. */
  private static final int RESERVED_ENTRIES = 8192;

  private final Replay replay;
  private final StreamInbox inbox;
  private final int budgetEntries;
  private List<ReplayTask> tasks = List.of();
  private RecordRouter router = new RecordRouter(List.of());
  private long queued;
  private long clockDealtNs;

  StreamGroup(Replay replay, Supplier<String> logEndpoint, int windowBytes) {
    this.replay = replay;
    inbox = new StreamInbox(replay.environment, logEndpoint, windowBytes, this);
    budgetEntries = windowBytes / 16;
  }

  List<ReplayTask> tasks() {
    return tasks;
  }

  /** Returns the position up to which the stream is dealt. */
  long position() {
    return router.position();
  }

  /** Returns the log time there, or 0 if no clock entry has come since the members changed. */
  long timeNs() {
    return router.timeNs();
  }

  long clockPosition() {
    return router.clockPosition();
  }

  /** Returns when the last clock entry was dealt. */
  long clockDealtNs() {
    return clockDealtNs;
  }

  /** Returns the members' mean backlog, in entries. */
  long meanQueued() {
    return queued / Math.max(1, tasks.size());
  }

  boolean isHalfFull() {
    return queued > budgetEntries / 2;
  }

  /** Lets go of the members that are held, once their backlogs take much of the budget. */
  void shedHeld() {
    long held = 0;
    for (int i = 0; queued > budgetEntries / 4 && i < tasks.size(); i++) {
      held += tasks.get(i).isHeld() ? tasks.get(i).queued() : 0;
    }
    if (held > budgetEntries / 4) {
      remove(tasks.stream().filter(ReplayTask::isHeld).toList());
    }
  }

  void onApplied(int entries) {
    queued -= entries;
  }

  void add(List<ReplayTask> joining) {
    replay.blocks.reserve(
        Math.min(budgetEntries, (tasks.size() + joining.size()) * RESERVED_ENTRIES));
    regroup(Stream.concat(tasks.stream(), joining.stream()).toList());
  }

  void remove(List<ReplayTask> leaving) {
    Set<ReplayTask> gone = new HashSet<>(leaving);
    regroup(tasks.stream().filter(task -> !gone.contains(task)).toList());
  }

  /** Changes the members, which keep their backlogs, and goes on from the one furthest behind. */
  private void regroup(List<ReplayTask> members) {
    for (ReplayTask task : tasks) {
      task.wake();
      task.backlog.passed(router.position());
      task.group = null;
    }
    tasks = members;
    tasks.forEach(task -> task.group = this);
    queued = tasks.stream().mapToLong(ReplayTask::queued).sum();
    router = new RecordRouter(tasks.stream().map(task -> task.backlog).toList());
    inbox.subscribe();
  }

  void redial() {
    inbox.redial();
  }

  /** Deals a slice of what has come, and returns whether it could go on at once. */
  boolean deal() {
    long before = router.dealt();
    long limit = before + Math.min(SLICE_ENTRIES, budgetEntries - queued);
    DirectBuffer records = inbox.records();
    long clockPosition = router.clockPosition();
    for (int i = 0; i < SLICE_RECORDS && !inbox.isEmpty() && router.dealt() < limit; i++) {
      int record = inbox.peek();
      if (Records.tag(records, record) == Streaming.PROGRESS_TAG) {
        router.advanceTo(Records.position(records, record));
      } else if (!router.deal(records, record, limit)) {
        break;
      }
      clockDealtNs = router.clockPosition() == clockPosition ? clockDealtNs : replay.nowNs;
      inbox.skip();
    }
    queued += router.dealt() - before;
    // A standby's delay is measured at clock entries, so those do not wait.
    if (router.clockPosition() != clockPosition || !inbox.isEmpty()) {
      replay.scheduler.endGathering();
    }
    return canDeal();
  }

  boolean isDealt() {
    return inbox.isEmpty();
  }

  boolean canDeal() {
    return !inbox.isEmpty() && queued < budgetEntries;
  }

  long poll(long nowNs) {
    return inbox.poll(nowNs);
  }

  @Override
  public Streaming.Subscribe request(int number, int windowBytes) {
    return new Streaming.Subscribe(
        number,
        router.position() + 1,
        tasks.stream().mapToLong(ReplayTask::givenThrough).max().orElse(0),
        tasks.stream().mapToInt(task -> task.replica.strategy()).toArray(),
        windowBytes);
  }

  @Override
  public void onArrived(long logTimeNs) {
    replay.owner.onArrived(logTimeNs);
  }

  @Override
  public void onTrimmed(long logStart) {
    List<ReplayTask> lost = tasks.stream().filter(t -> t.givenThrough() + 1 < logStart).toList();
    remove(lost);
    replay.owner.onTrimmed(lost.stream().map(task -> task.replica.strategy()).toList(), logStart);
  }
}
