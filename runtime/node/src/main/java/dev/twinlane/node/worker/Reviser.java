package dev.twinlane.node.worker;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.Trials;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.sandbox.SetUpObjects;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.Background;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Environment;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes and rehearses changes. The replica stops replaying and is lent to a background thread, so
 * it alone waits. It then works off its backlog.
 */
final class Reviser {
  /** With fewer, a change takes a few milliseconds even the first time. */
  private static final int MANY_SYMBOLS = 2_000;

  final PreparedSteps preparedSteps = new PreparedSteps();

  private final Environment environment;
  private final WorkerHooks hooks;
  private final ArtifactCache library;
  private final Background background;
  private final LongSupplier exchangeTimeNs;
  private final BiConsumer<ReplicaSlot, Replica> returned;
  private final Consumer<ReplicaSlot> starved;

  private final Reservations reservations = new Reservations();

  /** Readies, fills and frees the memories of changes, one at a time. */
  private final Background bulk;

  /** Each returns true once it is done with. */
  private final List<BooleanSupplier> errands = new ArrayList<>();

  /**
   * {@code returned} gets the replica that goes on in a slot that was lent, and {@code starved} a
   * slot whose change lacks memory.
   */
  Reviser(
      Environment environment,
      WorkerHooks hooks,
      ArtifactCache library,
      Background background,
      LongSupplier exchangeTimeNs,
      BiConsumer<ReplicaSlot, Replica> returned,
      Consumer<ReplicaSlot> starved) {
    this.starved = starved;
    this.exchangeTimeNs = exchangeTimeNs;
    this.environment = environment;
    this.hooks = hooks;
    bulk = environment.bulkBackground("fill");
    this.library = library;
    this.background = background;
    this.returned = returned;
  }

  /** Sees to a replica that has stopped at a change. */
  void onStopped(ReplicaSlot slot, Replica replica) {
    preparedSteps.drop(slot.deployment.name());
    errands.add(() -> revise(slot, replica));
  }

  /** Answers a {@link DeployMessage.Prepare}. The slot is null if the strategy is not here. */
  void prepare(
      @Nullable ReplicaSlot slot, DeployMessage.Prepare request, Consumer<AdminMessage> answer) {
    Deployment next = request.deployment();
    long unused = Replica.memoryBytes(next); // refuses impossible limits and sizes
    preparedSteps.add(next, environment.nowNs());
    Artifacts materials = library.find(next);
    String refusal = library.refusal(next);
    if (materials == null && !refusal.isEmpty()) {
      answer.accept(
          new AdminMessage.Answer("a worker cannot take in a data set: " + refusal, false));
    } else if (materials == null) {
      answer.accept(new AdminMessage.Answer("it is fetching the jar or the data", true));
    } else if (request.scrutiny() == DeployMessage.Prepare.Scrutiny.COPY) {
      readyMemory(next, answer);
    } else if (slot != null && !reserveGrowth(slot, next)) {
      answer.accept(new AdminMessage.Answer(noRoomToGrow(next), false));
    } else if (request.rehearse().isPresent()) {
      errands.add(() -> rehearse(slot, request.rehearse().get(), next, materials, answer));
    } else if (slot != null && next.symbols().length >= MANY_SYMBOLS) {
      bulk.submit(() -> practise(next), any -> tryLater(request, materials, false, answer));
    } else {
      tryLater(request, materials, slot == null, answer);
    }
  }

  private void tryLater(
      DeployMessage.Prepare request,
      Artifacts materials,
      boolean isNew,
      Consumer<AdminMessage> answer) {
    background.<Runnable>submit(
        () -> hooks.runTrial(() -> tryCode(request, materials, isNew, answer)), Runnable::run);
  }

  /** Only the standby rehearses, so the emitter would otherwise make the change uncompiled. */
  private static boolean practise(Deployment next) {
    try {
      Trials.practiseChange(next);
      return true;
    } catch (OutOfMemoryError noRoom) {
      return false;
    }
  }

  /** Returns what the agent is to do about it. */
  private Runnable tryCode(
      DeployMessage.Prepare request,
      Artifacts materials,
      boolean isNew,
      Consumer<AdminMessage> answer) {
    try {
      Strategy code = materials.code().get();
      switch (request.scrutiny()) {
        case ADMIT -> StrategyCode.checkAdmissible(code);
        case START -> {
          StrategyCode.checkAdmissible(code);
          Trials.checkStarts(request.deployment(), code, materials.data());
        }
        case RESTORE -> Trials.checkRestores(request.deployment(), code, materials.data());
        case LOAD, COPY -> {}
      }
      List<Object> standIn = isNew ? standIn(request.deployment(), code) : List.of();
      if (isNew) {
        HeapLimit.NEW_STRATEGY.require(hooks, standIn);
      }
      return () -> {
        preparedSteps.hold(request.deployment().name(), standIn);
        answer.accept(AdminMessage.Answer.DONE);
      };
    } catch (OutOfMemoryError noRoom) {
      return () -> {
        preparedSteps.holdNone();
        String why = "its worker has no memory for it: " + noRoom.getMessage();
        answer.accept(new AdminMessage.Answer(why, false));
      };
    } catch (BadInputException refused) {
      return () ->
          answer.accept(new AdminMessage.Answer(String.valueOf(refused.getMessage()), false));
    }
  }

  /** Returns what takes as much heap as a replica will: its code, and room for its symbols. */
  private static List<Object> standIn(Deployment deployment, Strategy code) {
    return List.of(code, new byte[Math.toIntExact(Replica.tableBytes(deployment))]);
  }

  /** Answers with the heap that a strategy takes. The slot is null if it is not here. */
  void weigh(@Nullable ReplicaSlot slot, Consumer<AdminMessage> answer) {
    if (slot == null || !slot.mayAnswer()) {
      answer.accept(WorkerReport.NO_REPLICA);
    } else if (slot.busy()) {
      slot.whenStill(() -> weigh(slot, answer));
    } else {
      Replica replica = slot.replica();
      answerOfHeap(() -> new DeployMessage.Weight(replica.heapBytes()), answer);
    }
  }

  void checkHeap(long bytes, Consumer<AdminMessage> answer) {
    answerOfHeap(
        () -> {
          HeapLimit.NEW_CODE.requireRoom(hooks, bytes);
          return AdminMessage.Answer.DONE;
        },
        answer);
  }

  private void answerOfHeap(Supplier<AdminMessage> look, Consumer<AdminMessage> answer) {
    background.<AdminMessage>submit(
        () -> {
          try {
            return look.get();
          } catch (OutOfMemoryError noRoom) {
            return new AdminMessage.Answer(String.valueOf(noRoom.getMessage()), false);
          }
        },
        answer);
  }

  /** A strategy that wrote all over a fresh memory would wait for the kernel at each huge page. */
  private void readyMemory(Deployment next, Consumer<AdminMessage> answer) {
    reservations.release(next.strategy());
    bulk.submit(
        () -> {
          try {
            return Optional.of(new Memory(Replica.memoryBytes(next)));
          } catch (OutOfMemoryError noRoom) {
            return Optional.<Memory>empty();
          }
        },
        room -> {
          room.ifPresent(
              one -> reservations.keep(next.strategy(), one, this::free, environment.nowNs()));
          answer.accept(AdminMessage.Answer.DONE);
        });
  }

  /** Fills the memory that a change has made. Its replica has no hash until {@code done} runs. */
  void fill(Memory memory, Runnable done) {
    Runnable job = memory.filler();
    bulk.submit(
        () -> {
          job.run();
          return done;
        },
        Runnable::run);
  }

  private void free(Memory memory) {
    bulk.submit(
        () -> {
          memory.free();
          return memory;
        },
        freed -> {});
  }

  private boolean reserveGrowth(ReplicaSlot slot, Deployment next) {
    long bytes = slot.hasReplica() ? Replica.memoryBytes(next) - slot.memoryBytes() : 0;
    return reservations.reserve(slot.strategy(), bytes, environment.nowNs());
  }

  private static String noRoomToGrow(Deployment next) {
    return "a worker has no memory for the larger state of "
        + next.name()
        + ", beside the changes of the last minute";
  }

  /** Comes before replay in a poll, so that it finds each replica still between two turns. */
  void poll() {
    reservations.expire(environment.nowNs());
    preparedSteps.expire(environment.nowNs());
    if (!errands.isEmpty()) {
      errands.removeIf(BooleanSupplier::getAsBoolean);
    }
  }

  private boolean revise(ReplicaSlot slot, Replica replica) {
    if (slot.busy() || !slot.loadFailure.allowsAttempt(environment.nowNs())) {
      return false;
    }
    Entry.Change change =
        slot.hasReplica() && replica.equals(slot.replica())
            ? replica.stoppedBy().orElse(null)
            : null;
    if (change == null) {
      return true;
    }
    slot.holdReplay();
    Artifacts materials = library.find(change.deployment());
    if (materials != null) {
      Optional<Memory> reserved = reservations.take(slot.strategy());
      lend(
          slot,
          () -> reviseIn(reserved, replica, materials),
          next -> returned.accept(slot, next),
          problem -> {
            if (!replica.damage().isEmpty()) {
              returned.accept(slot, replica);
              return;
            }
            slot.loadFailure.note(environment, slot.deployment.name(), "cannot change: " + problem);
            starved.accept(slot);
            onStopped(slot, replica);
          });
    } else if (library.lacksMemoryFor(change.deployment())) {
      starved.accept(slot);
    }
    return materials != null;
  }

  /** Uses a reserved memory if it is of the right size, and frees it if not. */
  private static Replica reviseIn(Optional<Memory> reserved, Replica replica, Artifacts materials) {
    Deque<Memory> unused = new ArrayDeque<>(reserved.stream().toList());
    try {
      return replica.revise(
          materials,
          bytes -> {
            if (!unused.isEmpty() && unused.element().bytes() == bytes) {
              return unused.remove();
            }
            unused.forEach(Memory::free);
            return Memory.toLoad(bytes);
          });
    } finally {
      unused.forEach(Memory::free);
    }
  }

  private boolean rehearse(
      @Nullable ReplicaSlot slot,
      Entry.Change.Action action,
      Deployment next,
      Artifacts materials,
      Consumer<AdminMessage> answer) {
    if (slot == null || !slot.serving() || slot.condemned) {
      answer.accept(new AdminMessage.Answer("its replica is not ready", true));
      return true;
    }
    if (slot.busy() || slot.replica().stoppedBy().isPresent() || slot.replica().isFilling()) {
      return false;
    }
    Replica replica = slot.replica();
    try {
      next.checkFollows(replica.deployment());
    } catch (BadInputException refused) {
      answer.accept(new AdminMessage.Answer(String.valueOf(refused.getMessage()), false));
      return true;
    }
    AdminMessage.Age age = WorkerReport.age(replica, exchangeTimeNs);
    Consumer<Tried> ended =
        tried -> {
          Replica.Rehearsal outcome = tried.outcome;
          returned.accept(slot, replica);
          if (slot.condemned) {
            answer.accept(WorkerReport.NO_REPLICA);
            return;
          }
          boolean fits = !outcome.problem().isEmpty() || reserveGrowth(slot, next);
          answer.accept(
              new DeployMessage.Rehearsed(
                  fits ? outcome : Replica.Rehearsal.failed(noRoomToGrow(next)),
                  age,
                  tried.heapGrowthBytes));
        };
    slot.holdReplay();
    lend(
        slot,
        () -> rehearseWithinHeap(replica, action, next, materials),
        ended,
        problem -> ended.accept(new Tried(Replica.Rehearsal.failed(problem), 0)));
    return true;
  }

  private record Tried(Replica.Rehearsal outcome, long heapGrowthBytes) {}

  /** Only a rehearsal runs {@code declare}, which may size fields by a parameter or the symbols. */
  private Tried rehearseWithinHeap(
      Replica replica, Entry.Change.Action action, Deployment next, Artifacts materials) {
    List<Strategy> last = new ArrayList<>();
    Supplier<Strategy> maker =
        () -> {
          last.clear();
          last.add(materials.code().get());
          return last.get(0);
        };
    Replica.Rehearsal outcome =
        replica.rehearse(action, next, new Artifacts(maker, materials.data()));
    Deployment now = replica.deployment();
    boolean mayGrow =
        !next.code().equals(now.code()) || next.symbols().length > now.symbols().length;
    if (last.isEmpty() || next.retired() || !mayGrow) {
      return new Tried(outcome, 0);
    }
    HeapLimit.NEW_CODE.require(hooks, last.get(0));
    long nextBytes = SetUpObjects.bytes(last.get(0)) + Replica.tableBytes(next);
    return new Tried(outcome, Math.max(0, nextBytes - replica.heapBytes()));
  }

  /** One strategy's lack of memory must not stop the worker's others. */
  private <T> void lend(
      ReplicaSlot slot, Supplier<T> work, Consumer<T> done, Consumer<String> failed) {
    reservations.release(slot.strategy());
    Replica replica = slot.replica();
    slot.lend();
    background.<Runnable>submit(
        () -> {
          try {
            T result = work.get();
            return () -> done.accept(result);
          } catch (OutOfMemoryError e) {
            return () -> failed.accept("there is no memory for it: " + e.getMessage());
          } catch (RuntimeException e) {
            replica.requireDamage(e);
            return () -> failed.accept(replica.damage());
          }
        },
        slot::takeBack);
  }
}
