package dev.twinlane.node.worker.replay;

import dev.twinlane.node.lane.state.SlicedPass;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which stream feeds each task, so that none holds up another's. Those that are up to date
 * share the main group. One that was just loaded or long stood still, or whose backlog fills its
 * group's budget, reads the log elsewhere until it is level again.
 */
final class StreamGroups {
  /** Each costs the log node another pass over the log. Further tasks share the last. */
  private static final int MAX_GROUPS = 10;

  private static final int MAIN = 0;
  private static final int JUST_LOADED = 1;

  /** Those that accept a ration are soon level again, so they share no stream with the rest. */
  private static final int RATIONED = 2;

  /**
   * A task holds up the main group if it has this much work queued. A whole budget of cheap entries
   * is less, so a group that is behind as a whole stays together.
   */
  private static final long HEAVY_BACKLOG_NS = 40_000_000;

  /** So do many that have this much between them. */
  private static final long HEAVY_BACKLOGS_NS = 4 * HEAVY_BACKLOG_NS;

  /** The members of other groups are behind anyway, and bear so many times more. */
  private static final int PATIENCE_OF_OTHERS = 10;

  /** Joining a group costs about as much as so many looks at each member. */
  private static final int PASSES_A_JOINING = 40;

  private static final long JUDGE_EVERY_NS = 2_000_000;
  private static final long EVICTED_FOR_NS = 1_000_000_000;

  /** The main group goes back this far in log time, at most, to take a task in. */
  private static final long NEAR_NS = 6_000_000;

  private final Replay replay;
  private final Supplier<String> logEndpoint;
  private final int windowBytes;
  private final List<StreamGroup> groups = new ArrayList<>();
  private long judgeAtNs;

  /** Those that were just loaded, and have yet to join a group. */
  private final List<ReplayTask> newcomers = new ArrayList<>();

  private long admitAtNs;
  private long rejoinAtNs;

  StreamGroups(Replay replay, Supplier<String> logEndpoint, int windowBytes) {
    this.replay = replay;
    this.logEndpoint = logEndpoint;
    this.windowBytes = windowBytes;
    groups.add(new StreamGroup(replay, logEndpoint, windowBytes));
    groups.add(new StreamGroup(replay, logEndpoint, windowBytes));
  }

  StreamGroup main() {
    return groups.get(MAIN);
  }

  /** Returns the tasks that show how far the worker is: all but the overloaded and the new. */
  Stream<ReplayTask> pacemakers() {
    return running()
        .filter(task -> !task.overloaded() && (task.serving() || main().equals(task.group)));
  }

  Stream<ReplayTask> running() {
    return groups.stream().flatMap(group -> group.tasks().stream()).filter(task -> !task.isHeld());
  }

  /** One that has only paused for a change must not wait for those that are hours behind. */
  void add(ReplayTask task) {
    StreamGroup loaded = groups.get(JUST_LOADED);
    if (task.serving()) {
      (loaded.tasks().isEmpty() ? loaded : spareGroup()).add(List.of(task));
    } else {
      newcomers.add(task);
    }
    judgeAtNs = 0;
  }

  private void admitNewcomers(long nowNs) {
    StreamGroup loaded = groups.get(JUST_LOADED);
    if (!newcomers.isEmpty() && nowNs >= admitAtNs) {
      newcomers.removeIf(ReplayTask::hasEnded);
      loaded.add(newcomers);
      newcomers.clear();
      admitAtNs = nowNs + restAfterJoiningNs();
    }
  }

  /** Each change of members wakes them all and starts their stream over. */
  private long restAfterJoiningNs() {
    int members = main().tasks().size() + groups.get(JUST_LOADED).tasks().size();
    return PASSES_A_JOINING * SlicedPass.restAfterNs(members);
  }

  void redial() {
    groups.forEach(StreamGroup::redial);
  }

  /** Deals a slice of each stream, and returns whether any could go on at once. */
  boolean deal() {
    boolean more = false;
    for (int i = 0; i < groups.size(); i++) {
      more |= groups.get(i).deal();
    }
    return more;
  }

  long poll(long nowNs) {
    admitNewcomers(nowNs);
    if (nowNs >= judgeAtNs) {
      judgeAtNs = nowNs + JUDGE_EVERY_NS;
      for (int i = 0; i < groups.size(); i++) {
        if (i != MAIN && nowNs >= rejoinAtNs && isNearMain(groups.get(i))) {
          rejoin(groups.get(i), nowNs);
        }
        groups.get(i).shedHeld();
        if (groups.get(i).isHalfFull()) {
          evict(groups.get(i), i == MAIN ? 1 : PATIENCE_OF_OTHERS, nowNs);
        }
      }
    }
    long deadlineNs = Long.MAX_VALUE;
    for (int i = 0; i < groups.size(); i++) {
      StreamGroup group = groups.get(i);
      deadlineNs =
          Math.min(
              deadlineNs, Math.min(group.poll(nowNs), group.canDeal() ? nowNs : Long.MAX_VALUE));
    }
    return deadlineNs;
  }

  private boolean isNearMain(StreamGroup group) {
    long mainNs = main().timeNs();
    return !group.tasks().isEmpty()
        && (group.position() >= main().position()
            || (mainNs != 0 && group.timeNs() >= mainNs - NEAR_NS));
  }

  private void rejoin(StreamGroup group, long nowNs) {
    List<ReplayTask> level = List.of();
    for (int i = 0; i < group.tasks().size(); i++) {
      ReplayTask task = group.tasks().get(i);
      boolean calm =
          nowNs - task.evictedNs >= EVICTED_FOR_NS
              && !task.overloaded()
              && task.predictedNs() < TurnBatch.LONGEST_NS;
      if (task.evictedNs == 0 || calm) {
        level = level.isEmpty() ? new ArrayList<>() : level;
        level.add(task);
      }
    }
    if (!level.isEmpty()) {
      group.remove(level);
      main().add(level);
      rejoinAtNs = nowNs + restAfterJoiningNs();
      for (ReplayTask task : level) {
        task.markLevel();
        if (task.evictedNs != 0) {
          task.evictedNs = 0;
          replay.environment.note(name(task) + " has caught up, and shares the stream again");
        }
      }
    }
  }

  /** Moves out the members that are using up the budget while another has nothing to do. */
  private void evict(StreamGroup group, int patience, long nowNs) {
    if (group.tasks().size() == 1 || group.tasks().stream().noneMatch(ReplayTask::isIdle)) {
      return;
    }
    List<ReplayTask> longest =
        group.tasks().stream().filter(task -> task.queued() > group.meanQueued()).toList();
    boolean isMain = group.equals(main());
    boolean holdUpBetters =
        group.tasks().stream().anyMatch(task -> task.isIdle() && !task.givesWay());
    boolean heavyTogether =
        isMain && longest.stream().mapToLong(ReplayTask::predictedNs).sum() > HEAVY_BACKLOGS_NS;
    Map<Boolean, List<ReplayTask>> byAcceptance =
        longest.stream()
            .filter(
                task ->
                    heavyTogether
                        || task.overloaded()
                        || (holdUpBetters && task.givesWay())
                        || task.predictedNs() > patience * HEAVY_BACKLOG_NS)
            .collect(Collectors.partitioningBy(task -> isMain && task.ticks().acceptsRation()));
    byAcceptance.forEach(
        (accepts, heavy) -> {
          if (!heavy.isEmpty()) {
            StreamGroup target = accepts ? group(RATIONED) : spareGroup();
            if (isMain || target.tasks().isEmpty()) {
              move(heavy, group, target, nowNs);
            }
          }
        });
  }

  private void move(List<ReplayTask> heavy, StreamGroup from, StreamGroup to, long nowNs) {
    from.remove(heavy);
    to.add(heavy);
    for (ReplayTask task : heavy) {
      task.evictedNs = nowNs;
      replay.environment.note(name(task) + " is behind, and reads the log apart from the others");
    }
  }

  private StreamGroup spareGroup() {
    for (int i = RATIONED + 1; i < MAX_GROUPS - 1; i++) {
      if (group(i).tasks().isEmpty()) {
        return group(i);
      }
    }
    return group(MAX_GROUPS - 1);
  }

  private StreamGroup group(int number) {
    while (groups.size() <= number) {
      groups.add(new StreamGroup(replay, logEndpoint, windowBytes));
    }
    return groups.get(number);
  }

  private static String name(ReplayTask task) {
    return task.replica.deployment().name();
  }
}
