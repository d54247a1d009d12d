package dev.twinlane.node.worker.replay;

import dev.twinlane.engine.Backlog;
import dev.twinlane.engine.BacklogReader;
import dev.twinlane.engine.Footprint;
import dev.twinlane.engine.Replica;
import dev.twinlane.io.JobPool.Priority;
import dev.twinlane.wire.Deployment;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's replay, which is the unit that is scheduled. It works through its backlog in turns,
 * each on any thread. From the start of a turn to its end, the agent may not touch the replica.
 */
public final class ReplayTask {
  /**
   * With ticks this far apart, the next entry is most likely a clock entry, which is not worth a
   * turn.
   */
  private static final long RARE_TICKS_NS = 15_000_000;

  /** One entry, such as a close, may release them all, which the agent must not wait for. */
  private static final long MANY_HELD_TICKS = 1000;

  /** The replica's keeper, which is called on the agent's thread. */
  public interface Owner {
    /** A turn has ended, and the replica has not moved since. */
    void onTurnEnded(ReplayTask task, long nowNs);

    /** It may no longer {@linkplain #restsWithTheRest rest with the rest}. */
    default void onStirred() {}
  }

  private enum State {
    IDLE,
    /** The scheduler holds it, and will give it a turn. */
    WAITING,
    IN_TURN,
    /** Its replica is being changed. Its backlog goes on filling. */
    HELD,
    ENDED
  }

  Replica replica;

  /** See {@link Footprint}. */
  @Nullable Object[] footprint = {};

  final Backlog backlog;
  final BacklogReader reader;
  final CostMeter cost;
  final TurnEvents events;

  @Nullable StreamGroup group;

  /** When it was last moved out of a group that it held up, or 0. */
  long evictedNs;

  private final Replay replay;
  private final Owner owner;
  private State state = State.IDLE;
  private boolean level;
  private boolean emits;
  private boolean sends;

  // The reader's figures as of the last turn's start or end, for the agent.
  private int taken;
  private long position;
  private long timeNs;
  private long reachedNs;
  private long tickedNs;
  private long deliveries;
  private double entryNs;
  private boolean overloaded;
  private boolean needsOwnThread;
  private boolean mayAcceptRation;
  private final TickCounts ticks = new TickCounts();

  /** When it last had nothing to apply and its stream nothing to deal. */
  private long freeNs;

  private boolean free = true;
  private boolean yields;

  ReplayTask(Replay replay, Replica replica, CostMeter cost, boolean level, Owner owner) {
    this.replay = replay;
    this.replica = replica;
    this.cost = cost;
    this.level = level;
    this.owner = owner;
    events = new TurnEvents(replay.hooks, this);
    backlog = new Backlog(replica, replay.blocks, this::onWork);
    reader = new BacklogReader(replica, backlog, events);
    position = replica.position();
    entryNs = cost.entryNs();
    needsOwnThread = cost.hasLongCallbacks();
    takeUp();
  }

  /**
   * Gives it no turns until {@link #resume}. It stays in its group, since each change of members
   * makes the stream start over, and hundreds of those would starve the others.
   */
  public void hold() {
    wake();
    state = State.HELD;
  }

  /** Goes on with the replica that a change has made, and returns false if its backlog cannot. */
  public boolean resume(Replica next) {
    Deployment before = replica.deployment();
    if (group == null
        || !Arrays.equals(before.symbols(), next.deployment().symbols())
        || !Arrays.equals(before.subscribed(), next.deployment().subscribed())) {
      return false;
    }
    replica = next;
    reader.follow(next);
    position = next.position();
    takeUp();
    return true;
  }

  /** Returns what the last turn produced. */
  public TurnEvents events() {
    return events;
  }

  public boolean inTurn() {
    return state == State.IN_TURN;
  }

  /** Returns the replica's position at the end of its last turn, or in its rest. */
  public long position() {
    followClock();
    return position;
  }

  /** Returns the log time reached by then, or 0 if that is not known yet. */
  public long timeNs() {
    followClock();
    return timeNs;
  }

  /**
   * Returns how far it is behind the log time that its worker has read, or 0 if that is unknown.
   */
  public long trailsNs() {
    return Math.max(0, replay.restingTimeNs() - timeNs());
  }

  /** Returns when it came to {@link #timeNs}, by the worker's clock. */
  public long reachedNs() {
    followClock();
    return reachedNs;
  }

  /**
   * Makes the replica stand at {@link #position}, before it is read. One with nothing to do rests,
   * and gets no turn for a clock entry: thousands of quiet strategies would fill a core with those.
   */
  public void catchUp() {
    backlog.catchUp();
  }

  /** Returns whether it has nothing to do, and so stands wherever the main stream does. */
  public boolean restsWithTheRest() {
    return backlog.rests() && replay.isMain(group) && replay.restingTimeNs() != 0;
  }

  void wake() {
    owner.onStirred();
    followClock();
    backlog.wake();
  }

  private void followClock() {
    if (backlog.rests() && group != null && group.clockPosition() > position) {
      position = group.clockPosition();
      timeNs = group.timeNs();
      reachedNs = group.clockDealtNs();
    }
  }

  /** Returns whether it has once caught up with the others, or has shown that it never will. */
  public boolean serving() {
    return level;
  }

  /** Says whether orders wait for it. */
  public void setEmits(boolean emits) {
    if (emits && !this.emits) {
      replay.scheduler.endGathering();
    }
    this.emits = emits;
  }

  /**
   * Says whether its intents can be sent yet. Until then a turn does not end at each, which would
   * slow the catching up.
   */
  public void setSends(boolean sends) {
    this.sends = sends;
  }

  /** Says whether it is so late that its turns should wait for those of all that are not. */
  public void setYields(boolean yields) {
    this.yields = yields;
  }

  public TickCounts ticks() {
    return ticks;
  }

  /** Returns whether it has had entries to apply ever since a time on the worker's clock. */
  public boolean busySince(long sinceNs) {
    return !free && freeNs <= sinceNs && !isHeld() && !(isIdle() && isDealt());
  }

  private boolean isDealt() {
    return group == null || group.isDealt();
  }

  /** Returns a position up to which its backlog has been given the log. */
  public long givenThrough() {
    return Math.max(backlog.givenThrough(), group == null ? 0 : group.position());
  }

  void markLevel() {
    level = true;
  }

  boolean overloaded() {
    return overloaded;
  }

  /** Returns whether a turn may take too long for the agent's thread, however few its entries. */
  boolean needsOwnThread() {
    return needsOwnThread;
  }

  boolean isIdle() {
    return state == State.IDLE;
  }

  boolean isHeld() {
    return state == State.HELD;
  }

  boolean hasEnded() {
    return state == State.ENDED;
  }

  boolean isWaiting() {
    return state == State.WAITING;
  }

  /** Returns how many entries it has yet to apply, as far as the agent knows. */
  int queued() {
    return taken + backlog.size();
  }

  double entryNs() {
    return entryNs;
  }

  long predictedNs() {
    return (long) (queued() * entryNs);
  }

  /** One that accepts a ration is soon level again, and must get to that ration first. */
  boolean givesWay() {
    return (overloaded || yields) && !ticks.acceptsRation();
  }

  Priority priority() {
    if (!level || givesWay()) {
      return emits ? Priority.LOW : Priority.LOWEST;
    }
    return emits ? Priority.HIGH : Priority.NORMAL;
  }

  private void onWork() {
    if (state == State.IDLE) {
      followClock();
      freeNs = free ? replay.nowNs : freeNs;
      free = false;
      owner.onStirred();
      state = State.WAITING;
      replay.scheduler.addWoken(this);
    }
  }

  void beginTurn(long longTurnNs) {
    events.stopsAtIntent = sends && longTurnNs == TurnBatch.LONGEST_NS;
    state = State.IN_TURN;
    // While it has plenty, its backlog may go on filling the block that it has begun.
    if (taken * entryNs < longTurnNs) {
      reader.refill();
      taken = reader.size();
    }
  }

  void endTurn(long nowNs) {
    reader.recycle();
    if (group != null) {
      group.onApplied(taken - reader.size());
    }
    taken = reader.size();
    boolean gotTicks = reader.deliveries() != deliveries;
    replay.deliveries += reader.deliveries() - deliveries;
    deliveries = reader.deliveries();
    if (mayAcceptRation) {
      ticks.read(replica.ration(), deliveries);
    }
    position = reader.position();
    reachedNs = reader.timeNs() == timeNs ? reachedNs : nowNs;
    timeNs = reader.timeNs();
    cost.reached(timeNs, nowNs);
    entryNs = cost.entryNs();
    overloaded = cost.overloaded();
    needsOwnThread =
        overloaded
            || cost.hasLongCallbacks()
            || (mayAcceptRation && ticks.waiting() > MANY_HELD_TICKS);
    level |= overloaded;
    queueUp(events.conditionChanged());
    free = isIdle() && isDealt();
    boolean ticksAreRare = nowNs - tickedNs > RARE_TICKS_NS && !events.outboxChanged();
    tickedNs = gotTicks ? nowNs : tickedNs;
    if (isIdle() && (!gotTicks || ticksAreRare)) {
      reader.rest();
    }
    owner.onTurnEnded(this, nowNs);
    events.clear();
  }

  /** Begins with a replica that is new to it. */
  private void takeUp() {
    List<Object> used = reader.usedByTicks();
    used.addAll(List.of(this, cost, events, backlog, owner));
    footprint = Footprint.of(used);
    mayAcceptRation |= replica.ration().isDeclared();
    queueUp(true);
  }

  /** A replica that has stopped at a change would ignore the entries that it is to see later. */
  private void queueUp(boolean mayHaveStopped) {
    if (mayHaveStopped && replica.stoppedBy().isPresent()) {
      state = State.HELD;
    } else if (queued() == 0) {
      state = State.IDLE;
    } else {
      state = State.WAITING;
      replay.scheduler.add(this);
    }
  }

  /** Its backlog is dropped. No turn may be under way. */
  void end() {
    state = State.ENDED;
  }
}
