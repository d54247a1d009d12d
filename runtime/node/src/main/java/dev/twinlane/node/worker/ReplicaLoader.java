package dev.twinlane.node.worker;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.DeploymentRecord;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.artifact.LoadedData;
import dev.twinlane.io.About;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Background;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Environment;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.WorkerLaneId;
import dev.twinlane.node.link.Control;
import dev.twinlane.state.Memory;
import dev.twinlane.state.snapshot.Proof;
import dev.twinlane.state.snapshot.Snapshots;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Builds replicas off the worker's thread: from a snapshot here, else from the twin's, else from
 * the strategy's start if the log still reaches back that far. A strategy that is moving here comes
 * from its hosts' snapshots. One that has left has its snapshots deleted. A rebuild that finds no
 * trusted start goes on from the state that is left, which the twins then compare.
 *
 * <p>State that only one replica vouches for is used only when no source is left that could show it
 * to be wrong.
 */
final class ReplicaLoader implements Agent {
  private static final long RETRY_NS = 250_000_000L;

  private final Environment environment;
  private final WorkerLaneId self;
  private final WorkerHooks hooks;
  private final Topology topology;
  private final Snapshots snapshots;
  private final ArtifactCache cache;
  private final BiConsumer<ReplicaSlot, TrackedReplica> loaded;
  private final BiConsumer<ReplicaSlot, TrackedReplica> kept;
  private final Consumer<ReplicaSlot> starved;
  private final Background background;
  private final List<Build> unsupplied = new ArrayList<>();
  private final List<ReplicaSlot> waiting = new ArrayList<>();
  private long retryAtNs;
  private long archiveStart;

  ReplicaLoader(
      Environment environment,
      Topology topology,
      WorkerLaneId self,
      WorkerHooks hooks,
      Snapshots snapshots,
      ArtifactCache cache,
      Background background,
      BiConsumer<ReplicaSlot, TrackedReplica> loaded,
      BiConsumer<ReplicaSlot, TrackedReplica> kept,
      Consumer<ReplicaSlot> starved) {
    this.starved = starved;
    this.environment = environment;
    this.self = self;
    this.hooks = hooks;
    this.topology = topology;
    this.snapshots = snapshots;
    this.cache = cache;
    this.loaded = loaded;
    this.kept = kept;
    this.background = background;
  }

  /** Queues a slot that has no replica and is not being loaded. */
  void load(ReplicaSlot slot) {
    slot.beginLoading();
    waiting.add(slot);
    retryAtNs = 0;
  }

  /** Frees a slot's old replica, which can take many milliseconds, and then loads it again. */
  void replace(ReplicaSlot slot, Replica old) {
    slot.beginLoading();
    free(old.memory(), () -> load(slot));
  }

  void freeFormer(ReplicaSlot slot) {
    if (slot.former != null) {
      free(slot.former.replica().memory(), () -> {});
      slot.former = null;
    }
  }

  void free(Memory memory, Runnable done) {
    background.submit(
        () -> {
          memory.free();
          return done;
        },
        Runnable::run);
  }

  /** Notes how far back the log node can stream. That falls when the other site is heard again. */
  void logStartsAt(long position) {
    archiveStart = position;
    snapshots.logStartsAt(position);
  }

  @Override
  public long poll(long nowNs) {
    if (!waiting.isEmpty() && nowNs >= retryAtNs) {
      retryAtNs = nowNs + RETRY_NS;
      List<ReplicaSlot> slots =
          waiting.stream().filter(s -> s.loadFailure.allowsAttempt(nowNs)).toList();
      waiting.removeAll(slots);
      slots.forEach(this::begin);
    }
    if (!unsupplied.isEmpty()) {
      unsupplied.removeIf(this::supply);
    }
    return waiting.isEmpty() ? Long.MAX_VALUE : retryAtNs;
  }

  private void begin(ReplicaSlot slot) {
    if (slot.role() == Control.Role.NONE) {
      // The news may be old, from a log node that is catching up. Later snapshots may be needed.
      snapshots.discard(slot.strategy(), slot.standing.position());
      freeFormer(slot);
      slot.leave();
      return;
    }

    slot.rebuild = slot.standing.rebuild();
    Proof least = slot.standing.comparison().twinGone() ? Proof.ALONE : Proof.TWINS;
    restore(slot, sources(slot, least, true), searched -> fallBack(slot, searched));
  }

  /** Turns to state that was trusted alone, unless a site that does not answer may have better. */
  private void fallBack(ReplicaSlot slot, Snapshots.Wanted searched) {
    Control.Standing standing = slot.standing;
    boolean unheard =
        standing.lostBelow() == 0 || (standing.comparison().differs() && !twinHasNone(slot));
    // While both hosts run, a move need only wait for a snapshot on which they agree.
    boolean hostsWillCheck = standing.part().earliestStart() > 0;
    if (slot.role() == Control.Role.NONE
        || hostsWillCheck
        || (unheard && standing.comparison().agreedAlone().isPresent())) {
      waiting.add(slot);
    } else if (searched.there() == Proof.ALONE) {
      lastResort(slot, searched);
    } else {
      // A twin that has just been silent is not waited for a second time.
      boolean twinAnswers = snapshots.refused(slot.strategy());
      restore(slot, sources(slot, Proof.ALONE, twinAnswers), again -> lastResort(slot, again));
    }
  }

  private void lastResort(ReplicaSlot slot, Snapshots.Wanted searched) {
    long adoptedAt = slot.standing.part().adoptedAt();
    boolean twinCannotHelp = twinHasNone(slot) || slot.standing.comparison().twinGone();
    if (slot.adoptionWaived != adoptedAt && twinCannotHelp) {
      // The adopted state is not saved yet, or is lost. An earlier start can be adopted again.
      slot.adoptionWaived = adoptedAt;
      load(slot);
    } else if (noTrustedStartIsLeft(slot, searched)) {
      useUntrusted(slot);
    } else {
      waiting.add(slot);
    }
  }

  private List<Source> sources(ReplicaSlot slot, Proof least, boolean twinAnswers) {
    boolean host = slot.role() == Control.Role.HOST;
    List<Source> sources =
        new ArrayList<>(host ? hostSources(slot, least, twinAnswers) : moveSources(slot, least));
    if (least == Proof.ALONE && !canStart(slot)) {
      // A host asks its twin last, because the next step depends on whether the twin refused.
      Snapshots.Wanted wanted = sources.get(sources.size() - 1).wanted;
      sources.addAll(host ? 0 : sources.size(), copySources(slot, wanted));
    }
    return sources.stream().distinct().toList();
  }

  /** The log nodes copy the snapshots of a replica that has no twin. */
  private List<Source> copySources(ReplicaSlot slot, Snapshots.Wanted like) {
    var wanted =
        new Snapshots.Wanted(like.strategy(), like.minPosition(), like.here(), like.there(), true);
    return Stream.of(self.site(), self.site().other())
        .limit(slot.standing.comparison().twinGone() ? 1 : 2)
        .map(site -> new Source(wanted, topology.logNodes().endpoint(site, self.lane())))
        .toList();
  }

  /** The twin's recent snapshot goes before an old one here, which may take hours to replay. */
  private List<Source> hostSources(ReplicaSlot slot, Proof least, boolean twinAnswers) {
    Control.Standing standing = slot.standing;
    Proof here = standing.suspended() ? least : slot.distrusted ? Proof.ALONE : Proof.NONE;
    boolean ask = twinAnswers && (standing.twinHasSnapshot() || !canStart(slot));
    return List.of(
        source(slot, standing.logStart(), here, least, self.site().other(), ask),
        source(slot, archiveStart, here, least, self.site().other(), ask));
  }

  /** This site's host is asked before the other's, unless it is absent. */
  private List<Source> moveSources(ReplicaSlot slot, Proof least) {
    Control.Part part = slot.standing.part();
    Site first = part.hostAbsent() ? self.site().other() : self.site();
    boolean ask = part.hostHasSnapshot() || part.earliestStart() == 0;
    return List.of(
        source(slot, archiveStart, least, least, first, ask),
        source(slot, archiveStart, least, least, first.other(), ask));
  }

  private Source source(
      ReplicaSlot slot, long logFrom, Proof here, Proof there, Site donor, boolean askDonor) {
    Control.Part part = slot.standing.part();
    long minPosition =
        Math.max(
            Math.max(logFrom, archiveStart) - 1, Math.max(slot.deployedAt, slot.earliestStart()));
    return new Source(
        new Snapshots.Wanted(slot.strategy(), minPosition, here, there, askDonor),
        Names.endpoint(Names.worker(donor, part.host()), self.lane()));
  }

  /** {@code failed} gets the last search, if none found a snapshot and the log's start is gone. */
  private void restore(ReplicaSlot slot, List<Source> sources, Consumer<Snapshots.Wanted> failed) {
    Source source = sources.get(0);
    snapshots.restore(
        source.wanted,
        source.donor,
        restored -> {
          if (restored.isEmpty() && snapshots.lackedMemory(slot.strategy())) {
            retry(slot, "there is no memory for its state", true);
          } else if (restored.isEmpty() && sources.size() > 1) {
            restore(slot, sources.subList(1, sources.size()), failed);
          } else if (restored.isEmpty() && source.wanted.minPosition() > slot.deployedAt) {
            failed.accept(source.wanted);
          } else {
            build(slot, restored);
          }
        });
  }

  /**
   * Returns, after a failed search, whether no trusted start exists. A twin or a site that is only
   * silent is waited for.
   */
  private boolean noTrustedStartIsLeft(ReplicaSlot slot, Snapshots.Wanted searched) {
    return slot.role() == Control.Role.HOST
        && slot.standing.suspended()
        && searched.here() != Proof.NONE
        && searched.minPosition() < slot.standing.lostBelow()
        && slot.rebuild == slot.standing.rebuild()
        && twinHasNone(slot);
  }

  private boolean twinHasNone(ReplicaSlot slot) {
    return !slot.standing.twinHasSnapshot() || snapshots.refused(slot.strategy());
  }

  /** The strategy stays suspended until this state's hashes are agreed. */
  private void useUntrusted(ReplicaSlot slot) {
    TrackedReplica former = slot.former;
    if (former == null) {
      restore(
          slot,
          List.of(source(slot, archiveStart, Proof.NONE, Proof.ALONE, self.site().other(), false)),
          none -> waiting.add(slot));
    } else {
      environment.note(slot.deployment.name() + " keeps its replica: no trusted start is left");
      slot.former = null;
      kept.accept(slot, former);
    }
  }

  private boolean canStart(ReplicaSlot slot) {
    return slot.role() != Control.Role.NONE
        && slot.earliestStart() == 0
        && slot.deployedAt + 1 >= archiveStart;
  }

  private void build(ReplicaSlot slot, Optional<Snapshots.Restored> restored) {
    if (restored.isEmpty() && !canStart(slot)) {
      waiting.add(slot);
      return;
    }
    try {
      Deployment deployment =
          restored.map(from -> DeploymentRecord.read(from.memory())).orElse(slot.deployment);
      unsupplied.add(new Build(slot, deployment, restored));
      slot.copiesLoneState = restored.filter(from -> isLoneCopy(from, slot)).isPresent();
      if (slot.copiesLoneState) {
        environment.alarm(
            About.numbered(slot.strategy()),
            deployment.name()
                + " starts from state that no twin has checked: the log to check it is gone");
      }
    } catch (MalformedException e) {
      background.submit(() -> giveUp(slot, restored, e, false), Runnable::run);
    }
  }

  /** A worker that stops right after a fetch finds the copy on its own disk. */
  private boolean isLoneCopy(Snapshots.Restored from, ReplicaSlot slot) {
    Control.Comparison comparison = slot.standing.comparison();
    boolean twins = comparison.agreedAlone().equals(Optional.of(self.site().other()));
    return from.proof() == Proof.ALONE && !comparison.twinGone() && (from.fetched() || twins);
  }

  /**
   * Starts to make the replica if its jar and data are here, and returns whether it waits no more.
   */
  private boolean supply(Build build) {
    Artifacts artifacts = cache.find(build.deployment);
    if (artifacts != null && !build.slot.awaitsLoneStateEntry()) {
      boolean suspect = build.slot.distrusted || build.slot.standing.suspended();
      build.slot.building = true;
      background.submit(
          () -> make(build, artifacts, suspect),
          done -> {
            build.slot.building = false;
            done.run();
          });
      return true;
    }
    if (artifacts == null && cache.lacksMemoryFor(build.deployment)) {
      starved.accept(build.slot);
    }
    if (build.restored.map(Snapshots.Restored::position).orElse(build.slot.deployedAt) + 1
        >= archiveStart) {
      return false;
    }
    // The log has moved past this start, so what it waits for may have been deleted.
    build.restored.ifPresentOrElse(
        from -> free(from.memory(), () -> load(build.slot)), () -> load(build.slot));
    return true;
  }

  /**
   * {@code suspect} says that the last replica went wrong, for which a data set may be to blame.
   */
  private Runnable make(Build build, Artifacts artifacts, boolean suspect) {
    boolean hasCode = false;
    try {
      if (suspect) {
        artifacts.data().values().forEach(set -> ((LoadedData) set).scan());
      }
      Strategy code = artifacts.code().get();
      hasCode = true;
      HeapLimit.LOAD.require(hooks, code);
      Replica replica =
          build
              .restored
              .map(
                  from ->
                      Replica.resume(
                          build.deployment, from.position(), code, artifacts.data(), from.memory()))
              .orElseGet(
                  () ->
                      Replica.start(
                          build.deployment, build.slot.deployedAt, code, artifacts.data()));
      // A replica that started from fully checked state is marked so, since it may have been built
      // to replace snapshots that were trusted alone.
      Proof start = build.restored.map(Snapshots.Restored::proof).orElse(Proof.TWINS);
      Proof kept = start == Proof.TWINS ? Proof.TWINS : Proof.ALONE;
      return () -> loaded.accept(build.slot, new TrackedReplica(build.slot, replica, kept));
    } catch (BadInputException | MalformedException | OutOfMemoryError e) {
      return giveUp(build.slot, build.restored, e, hasCode && e instanceof OutOfMemoryError);
    }
  }

  /** One strategy that cannot run here must not stop the worker's others. */
  private Runnable giveUp(
      ReplicaSlot slot,
      Optional<Snapshots.Restored> restored,
      Throwable cause,
      boolean lacksMemory) {
    restored.ifPresent(from -> from.memory().free());
    return () -> retry(slot, String.valueOf(cause.getMessage()), lacksMemory);
  }

  private void retry(ReplicaSlot slot, String why, boolean lacksMemory) {
    if (!lacksMemory || slot.former == null) {
      slot.loadFailure.note(environment, slot.deployment.name(), "cannot run: " + why);
    }
    if (lacksMemory) {
      starved.accept(slot);
    }
    waiting.add(slot);
  }

  /** Where to look for a snapshot: on this disk, and then at the worker {@code donor}. */
  private record Source(Snapshots.Wanted wanted, String donor) {}

  private record Build(
      ReplicaSlot slot, Deployment deployment, Optional<Snapshots.Restored> restored) {}
}
