package dev.twinlane.fakes;

import dev.twinlane.io.Agent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One machine that runs one process. Faults that do not apply to its present state do nothing. */
public final class FakeNode {
  static final long EPOCH_MS = 1_800_000_000_000L;

  private final World world;
  private final String name;
  private final List<FakeEndpoint<?>> endpoints = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();
  private final List<String> alarms = new ArrayList<>();
  private final FakeClock clock;
  private final FakeVolume data;
  private final FakeVolume archive;
  private final FakeVolume scratch;
  private @Nullable Exception failure;
  private @Nullable Runnable interruption;
  private int callsToInterruption;
  private String machine = "the first machine";
  private boolean up = true;
  private boolean silent;
  private boolean paused;
  private boolean stalled;
  private boolean archiveAway;
  private boolean executing;
  private int lives = 1;
  private long wallOffsetMs = EPOCH_MS;
  private long syncNs = 200 * World.MICROSECOND_NS;
  private long syncs;
  private long syncExtraNs;

  FakeNode(World world, String name) {
    this.world = world;
    this.name = name;
    clock = new FakeClock(world);
    data = volume(() -> false);
    archive = volume(() -> archiveAway);
    scratch = volume(() -> false);
  }

  public String name() {
    return name;
  }

  public boolean up() {
    return up;
  }

  public boolean paused() {
    return paused;
  }

  /** Returns how many times the process has started. */
  public int lives() {
    return lives;
  }

  /** Returns the exception that ended the latest life, if one did. */
  public Optional<Exception> failure() {
    return Optional.ofNullable(failure);
  }

  /** Returns the notes of all endpoints and lives. */
  public List<String> notes() {
    return Collections.unmodifiableList(notes);
  }

  /** Returns the alarms of all endpoints and lives. */
  public List<String> alarms() {
    return Collections.unmodifiableList(alarms);
  }

  /** Returns the data disk, which has a directory for each endpoint. */
  public FakeVolume data() {
    return data;
  }

  public FakeVolume archive() {
    return archive;
  }

  public FakeVolume scratch() {
    return scratch;
  }

  /** Names the machine for later lives. The caller gives the volumes that machine's contents. */
  public void moveTo(String otherMachine) {
    machine = otherMachine;
  }

  public String machine() {
    return machine;
  }

  /** Kills the process. Files keep all that was written, and peers see their links reset. */
  public void crash() {
    stop(false);
  }

  /** Kills the process, and peers hear nothing until it restarts. */
  public void crashSilently() {
    stop(true);
  }

  /** Cuts the power: peers hear nothing, scratch is cleared, and unsynced writes may be lost. */
  public void powerLoss() {
    stop(true);
    data.losePower();
    archive.losePower();
    scratch.wipe();
  }

  /** Runs a fault, such as {@code node::powerLoss}, after so many more disk calls of this life. */
  public void afterDiskCalls(int calls, Runnable fault) {
    callsToInterruption = calls;
    interruption = fault;
  }

  /** Starts a new life, after crashing the present one if there is one. */
  public void restart() {
    crash();
    up = true;
    failure = null;
    lives++;
    clock.reset();
    endpoints.forEach(FakeEndpoint::boot);
    if (up) {
      silent = false;
      world.network().resetOrphans(this);
    }
  }

  /** Freezes agents and jobs, while clocks run on. */
  public void pause() {
    paused = up;
    world.network().review();
  }

  /**
   * Pauses for a time. Called from inside a round, it lets the rest of that round see the clock as
   * it will be afterwards, as a thread does that is frozen between two instructions.
   */
  public void pauseFor(long durationNs) {
    if (up) {
      pause();
      clock.skipTo(world.nowNs() + durationNs);
      world.after(
          durationNs,
          () -> {
            if (clock.worldNs() == world.nowNs()) {
              resume();
            }
          });
    }
  }

  /** Pauses the whole machine for a time, which its monotonic clock does not count. */
  public void suspendFor(long durationNs) {
    long shownNs = clock.nowNs();
    pauseFor(durationNs);
    clock.setBackTo(shownNs);
  }

  public void resume() {
    paused = false;
    endpoints.forEach(FakeEndpoint::resume);
    world.network().review();
  }

  /** While stalled, no background job starts, so nothing more is written or synced. */
  public void stallDisk(boolean stall) {
    stalled = stall;
    endpoints.forEach(FakeEndpoint::resume);
  }

  /** While set, each of the process's calls on the archive fails, as on one that hangs. */
  public void takeArchiveAway(boolean away) {
    archiveAway = away;
  }

  /** Sets the typical time of a sync. A job waits about a tenth of it before it starts. */
  public void setSyncNs(long typicalNs) {
    syncNs = typicalNs;
  }

  /** Keeps the rounds of each of its agents at least this far apart. Zero restores their speed. */
  public void slowRounds(long gapNs) {
    endpoints.forEach(endpoint -> endpoint.slow(gapNs));
  }

  /** Makes each sync take exactly so much longer. Zero restores it. */
  public void slowSyncs(long extraNs) {
    syncExtraNs = extraNs;
  }

  /** Makes the monotonic clock run fast, or slow if negative, by parts per million. */
  public void setDriftPpm(long ppm) {
    clock.setDriftPpm(ppm);
    endpoints.forEach(FakeEndpoint::resume);
  }

  public void jumpWallClock(long deltaMs) {
    wallOffsetMs += deltaMs;
  }

  public boolean hasTrueWallClock() {
    return wallOffsetMs == EPOCH_MS;
  }

  <A extends Agent> FakeEndpoint<A> add(String endpointName, FakeEndpoint.Factory<A> factory) {
    FakeEndpoint<A> endpoint = new FakeEndpoint<>(world, this, endpointName, factory);
    world.network().register(endpoint);
    endpoints.add(endpoint);
    endpoint.boot();
    return endpoint;
  }

  /** Runs the process's own code, and stops the node if that throws. */
  void execute(Code code) {
    executing = true;
    try {
      code.run();
    } catch (Killed expected) {
      // The process died inside a disk call.
    } catch (IOException | RuntimeException e) {
      if (up) {
        fail(e);
      }
    } finally {
      executing = false;
    }
  }

  void tell(String endpoint, boolean alarm, String message) {
    (alarm ? alarms : notes).add(message);
    world.observer().onMessage(endpoint, alarm, message);
  }

  FakeClock clock() {
    return clock;
  }

  long wallClockMs() {
    return wallOffsetMs + world.nowNs() / World.MILLISECOND_NS;
  }

  /** Returns whether an attempt to connect gets no answer at all. */
  boolean unresponsive() {
    return up ? paused : silent;
  }

  boolean stalled() {
    return stalled;
  }

  public long syncNs() {
    return syncNs;
  }

  long syncExtraNs() {
    return syncExtraNs;
  }

  long syncs() {
    return syncs;
  }

  private void fail(Exception e) {
    failure = e;
    crash();
    if (!world.tolerant() && !data.caused(e)) {
      throw new AssertionError(name + " stopped: " + e, e);
    }
  }

  private void stop(boolean silently) {
    if (up) {
      up = false;
      paused = false;
      silent = silently;
      interruption = null;
      endpoints.forEach(endpoint -> endpoint.stop(silently));
      world.network().review();
      world.observer().onStop(this);
    }
  }

  /** A {@link FakeDisk} declares no failure where tests call it too. */
  @SuppressWarnings("unchecked")
  private static <E extends Exception> void throwUndeclared(Exception failure) throws E {
    throw (E) failure;
  }

  private FakeVolume volume(BooleanSupplier away) {
    return new FakeVolume(
        new SplittableRandom(world.random().nextLong()),
        new FakeVolume.Host() {
          @Override
          public void beforeCall() {
            Runnable fault = interruption;
            if (executing && fault != null && callsToInterruption-- <= 0) {
              interruption = null;
              fault.run();
            }
            if (executing && !up) {
              throw new Killed();
            }
            if (executing && away.getAsBoolean()) {
              throwUndeclared(new IOException("the archive does not answer"));
            }
          }

          @Override
          public void afterSync() {
            syncs++;
            if (executing) {
              world.observer().onSync(FakeNode.this);
            }
          }

          @Override
          public long nowMs() {
            return wallClockMs();
          }
        });
  }

  interface Code {
    void run() throws IOException;
  }

  /** Unwinds the code of a dead process. An error, so that no handler of exceptions sees it. */
  private static final class Killed extends Error {
    private static final long serialVersionUID = 1L;

    Killed() {
      super("the process is dead", null, false, false);
    }
  }
}
