package dev.twinlane.engine;

import dev.twinlane.api.DataSet;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.artifact.LoadedData;
import dev.twinlane.engine.insight.Gauges;
import dev.twinlane.engine.insight.StrategyLog;
import dev.twinlane.engine.orders.Bookkeeper;
import dev.twinlane.engine.orders.DenialTally;
import dev.twinlane.engine.orders.Denials;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.engine.orders.Outbox;
import dev.twinlane.engine.orders.Positions;
import dev.twinlane.engine.sandbox.SetUpObjects;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Versions;
import dev.twinlane.state.Memory;
import dev.twinlane.state.snapshot.Stateful;
import dev.twinlane.wire.AuditEntry.Rebooked;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.ReportsLate;
import dev.twinlane.wire.TradingHours;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a running strategy: its code, and the memory that holds its state, books and outbox.
 * A {@link Runner} feeds it events. Two replicas that have seen the same log have the same {@link
 * #hash}.
 */
public final class Replica implements Stateful {
  /** A symbol's place in the {@link SymbolIndex}, its prices, and its routes in the worker. */
  private static final long HEAP_BYTES_A_SYMBOL = 400;

  /** The index has a symbol's name, and so have the first deployment and the latest few. */
  private static final long COPIES_OF_A_NAME = 4;

  private final Deployment deployment;
  private final Ledger ledger;
  private final Runner runner;
  private final Bookkeeper bookkeeper;
  private List<NamedState> state = List.of();
  private List<LoadedData> loadedData = List.of();
  private final Strategy code;

  /** Digests of what the code's fields held after {@code declare}, for {@link #hiddenState}. */
  private long[] setUp = {};

  private final StrategyLog log = new StrategyLog();
  private final Gauges gauges = new Gauges();

  private Entry.@Nullable Change stoppedBy;
  private long codeFrom;

  /**
   * How a change would go.
   *
   * @param problem why it would fault the strategy, or empty
   * @param fate which state it keeps, adds and drops
   * @param holdings the positions that it would leave, if it sets them
   * @param copies whether it needs a new memory
   * @param erased the present positions that it would change without naming them
   */
  public record Rehearsal(
      String problem, String fate, List<Holding> holdings, boolean copies, List<Holding> erased) {
    public static Rehearsal failed(String problem) {
      return new Rehearsal(problem, "", List.of(), false, List.of());
    }
  }

  Replica(Deployment deployment, long position, Strategy code, Memory memory) {
    this(deployment, position, code, new SubscribedSymbols(deployment), memory);
  }

  Replica(
      Deployment deployment,
      long position,
      Strategy code,
      SubscribedSymbols symbols,
      Memory memory) {
    this.deployment = deployment;
    this.code = code;
    ledger = new Ledger(deployment, symbols, memory);
    runner = new Runner(this, deployment, ledger, code, position);
    bookkeeper = new Bookkeeper(this, runner, ledger);
    codeFrom = ledger.fields.get(ReplicaFields.Field.CODE_FROM);
  }

  /**
   * Returns the size of the {@link Memory} that a deployment needs. Throws {@link
   * BadInputException} if no replica could have its size or limits.
   */
  public static long memoryBytes(Deployment deployment) {
    Deployment.Limits limits = deployment.limits();
    String name = "strategy " + deployment.name();
    if (LongStream.of(
            limits.maxAgeNs(),
            limits.maxOrderQuantity(),
            limits.maxPosition(),
            limits.openOrders(),
            limits.outboxIntents(),
            limits.steps())
        .anyMatch(limit -> limit <= 0)) {
      throw new BadInputException(name + " needs limits above zero, not " + limits);
    }
    limits.guards().check();
    long runtimeBytes = Ledger.headBytes(deployment) + Ledger.tailBytes(deployment);
    long mostBytes = Memory.MAX_BYTES - runtimeBytes;
    if (deployment.stateBytes() < 0 || deployment.stateBytes() > mostBytes) {
      throw new BadInputException(name + " needs from 0 to " + mostBytes + " bytes of state");
    }
    return runtimeBytes + (deployment.stateBytes() & -Long.BYTES);
  }

  /**
   * Starts a strategy at the position of its deployment. Slow; any thread may call it. A strategy
   * that throws gives a replica with a {@link #fault}.
   */
  public static Replica start(
      Deployment deployment, long position, Strategy code, Map<String, DataSet> data) {
    return start(blank(deployment, position, code), data);
  }

  static Replica start(Replica blank, Map<String, DataSet> data) {
    Replica replica = blank;
    Deployment deployment = blank.deployment;
    Optional<Throwable> bug = replica.declare(data);
    DataSet saved = data.get(SavedState.DATA_SET);
    String callback = bug.isPresent() ? "declare" : saved == null ? "onStart" : "onRestore";
    if (bug.isEmpty()) {
      bug = saved == null ? replica.runner.start(deployment.stateBytes()) : replica.restore(saved);
    }
    if (bug.isPresent()) {
      replica.ledger.memory.free();
      replica = blank(deployment, blank.position(), blank.code);
      replica.runner.fault(callback, bug.get());
    } else {
      replica.ledger.fields.set(ReplicaFields.Field.STARTED, 1);
    }
    replica.ledger.subscription.parameterUse.stopWatching();
    return replica;
  }

  private Optional<Throwable> restore(DataSet saved) {
    return runner.prepare(
        deployment.stateBytes(),
        (strategy, context) -> {
          if (CarriedState.isOne(saved)) {
            CarriedState.unpack(saved, this);
            long frozenNs = ledger.fields.get(ReplicaFields.Field.TIME_NS);
            if (frozenNs > LaneEvents.UNTIL_THAWED
                && frozenNs < ledger.fields.get(ReplicaFields.Field.OPENED_NS)) {
              // A day has opened while it was frozen.
              ledger.fields.set(ReplicaFields.Field.UNHEARD_TICKS, -1);
            }
            strategy.onRestore(context);
          } else {
            List<OwedSplit> missed = SavedState.load(saved, this);
            runner.showingTime(
                SavedState.restoredNs(saved),
                () -> {
                  missed.forEach(split -> split.tell(strategy, context));
                  strategy.onRestore(context);
                });
          }
        });
  }

  /** Throws {@link BadInputException} if the code of a started replica ignores a parameter. */
  public void checkParameters() {
    checkParameters(deployment.parameters().keySet());
  }

  private void checkParameters(Collection<String> given) {
    String problem = unusedParameters(given);
    if (!problem.isEmpty()) {
      throw new BadInputException(problem);
    }
  }

  /** Like {@link #checkParameters()}, but excuses those that another deployment has too. */
  public void checkParametersBeyond(Deployment other) {
    Map<String, String> changed = new TreeMap<>(deployment.parameters());
    changed.entrySet().removeAll(other.parameters().entrySet());
    checkParameters(changed.keySet());
  }

  String unusedParameters(Collection<String> given) {
    return ledger.subscription.parameterUse.problem(code, given);
  }

  /** Starts a strategy that has no data sets. */
  public static Replica start(Deployment deployment, long position, Strategy code) {
    return start(deployment, position, code, Map.of());
  }

  Optional<Throwable> declare(Map<String, DataSet> data) {
    loadedData =
        data.values().stream()
            .filter(LoadedData.class::isInstance)
            .map(LoadedData.class::cast)
            .collect(Collectors.toUnmodifiableList());
    StateAllocator allocator = new StateAllocator(deployment, ledger, data, gauges);
    Optional<Throwable> bug = runner.declare(allocator);
    state = allocator.seal();
    runner.ration.setDeclared(allocator.skipsTicks());
    setUp = SetUpObjects.digests(code);
    return bug;
  }

  /** Returns the kinds of news that the strategy has asked for beside its ticks. */
  public Set<BookNews> wantedNews() {
    return ledger.books.wanted();
  }

  static Replica blank(Deployment deployment, long position, Strategy code) {
    Replica replica = new Replica(deployment, position, code, new Memory(memoryBytes(deployment)));
    replica.ledger.fields.set(ReplicaFields.Field.LAYOUT_VERSION, ReplicaFields.LAYOUT);
    DeploymentRecord.write(replica.ledger.memory, deployment);
    replica.ledger.carry(List.of(), deployment.carried());
    return replica;
  }

  /** Continues a strategy that has no data sets. */
  public static Replica resume(Deployment deployment, long position, Strategy code, Memory memory) {
    return resume(deployment, position, code, Map.of(), memory);
  }

  /**
   * Continues from a snapshot, whose memory it takes over. Throws {@link MalformedException} if
   * that has another layout.
   */
  public static Replica resume(
      Deployment deployment,
      long position,
      Strategy code,
      Map<String, DataSet> data,
      Memory memory) {
    MalformedException.check(
        memory.bytes() >= Ledger.tailOffset(deployment),
        "a snapshot is too small for its deployment");
    Replica replica =
        new Replica(deployment, position, code, grown(memory, memoryBytes(deployment)));
    Versions.OWN.requireKnown(replica.ledger.fields.get(ReplicaFields.Field.RULES), "");
    boolean faulted = !replica.fault().isEmpty();
    MalformedException.check(
        replica.ledger.fields.get(ReplicaFields.Field.LAYOUT_VERSION) == ReplicaFields.LAYOUT,
        "a snapshot has an unknown layout version");
    // A strategy that has started has already finished declare once, perhaps under rules that
    // charged for less work. So the JDK's work is not charged this time.
    boolean countsWork = replica.ledger.fields.follows(Rule.PRICED_WORK);
    replica.runner.countWork(countsWork && !SavedState.exists(replica));
    replica
        .declare(data)
        .filter(bug -> !faulted)
        .ifPresent(bug -> replica.runner.fault("declare", bug));
    replica.runner.countWork(countsWork);
    replica.ledger.subscription.parameterUse.stopWatching();
    return replica;
  }

  /** Appends the ledger's tail, as zeros, to a snapshot of an earlier release that lacks it. */
  private static Memory grown(Memory memory, long bytes) {
    if (memory.bytes() >= bytes) {
      return memory;
    }
    Memory larger = new Memory(bytes);
    long words = memory.bytes() / Long.BYTES;
    Region.copy(new Region(memory, 0, words), new Region(larger, 0, words));
    memory.free();
    return larger;
  }

  /**
   * Returns the change before which the replica has stopped, because it needs a jar or data. The
   * listener has heard {@code onCondition}. The replica sees no more entries until {@link #revise}.
   */
  public Optional<Entry.Change> stoppedBy() {
    return Optional.ofNullable(stoppedBy);
  }

  /**
   * Makes the change that it is {@link #stoppedBy}, and returns the replica that goes on from
   * there, in a new replayer. If the change fails, that is this one, faulted. If it has another
   * memory, the caller frees this one's. Slow; any thread may call it, while no other uses this
   * replica or its replayer.
   */
  public Replica revise(Artifacts artifacts) {
    return revise(artifacts, Memory::toLoad);
  }

  /** Like {@link #revise(Artifacts)}, but takes any new memory from {@code room}. */
  public Replica revise(Artifacts artifacts, LongFunction<Memory> room) {
    Entry.Change change = stoppedBy().orElseThrow();
    long[] before = ledger.rebookings.holdings();
    Revision revision = new Revision(this, change.action(), change.deployment(), artifacts, room);
    stoppedBy = null;
    Replica next = revision.keep();
    next.ledger.rebookings.continueFrom(ledger.rebookings);
    // Positions that go to another lane are still the strategy's.
    if (next.successor() == 0) {
      next.noteRebookings(change.action(), deployment, before);
    }
    return next;
  }

  private void noteRebookings(Entry.Change.Action action, Deployment former, long[] before) {
    boolean given = action.setsPositions() || !deployment.carried().equals(former.carried());
    boolean split = !given || action == Entry.Change.Action.SPLIT_POSITIONS;
    ledger.rebookings.noteAll(
        runner,
        split ? Rebooked.Kind.SPLIT : Rebooked.Kind.SET,
        before,
        given ? deployment.carried() : List.of());
  }

  /** Tries a change on the present state, which stays as it is. Slow, like {@link #revise}. */
  public Rehearsal rehearse(Entry.Change.Action action, Deployment next, Artifacts artifacts) {
    return new Revision(this, action, next, artifacts, Memory::toLoad).discard();
  }

  void apply(Entry.Change change) {
    switch (change.action()) {
      case PAUSE -> ledger.restraints.pause();
      case CANCEL_ORDERS -> runner.cancelOrders();
      case REVISE, RESUME, SET_POSITIONS, CORRECT_POSITIONS, SPLIT_POSITIONS, UPGRADE, ROLLBACK -> {
        stoppedBy = change;
        ReplayCursor cursor = runner.cursor();
        runner.standAt(cursor.position - 1);
        cursor.listener.onCondition(this);
      }
    }
  }

  /** Says how the last change that it has passed went. */
  public ChangeEntry.Outcome outcome() {
    return new ChangeEntry.Outcome(
        strategy(),
        position(),
        (int) ledger.fields.get(ReplicaFields.Field.FAILED_CHANGES),
        Optional.of(deployment).filter(any -> !fault().isEmpty()));
  }

  /** Returns the deployment in force. After a change that failed, it is not the log's latest. */
  public Deployment deployment() {
    return deployment;
  }

  @Override
  public int strategy() {
    return deployment.strategy();
  }

  /** Returns the position up to which it has seen all that concerns it. */
  @Override
  public long position() {
    return runner.position();
  }

  @Override
  public Memory memory() {
    runner.flush();
    return ledger.memory;
  }

  /** Returns the size of its memory, without the cost of bringing that up to date. */
  public long bytes() {
    return ledger.memory.bytes();
  }

  /** Returns about how much heap it takes. Slow; any thread may call it. */
  public long heapBytes() {
    return SetUpObjects.bytes(code) + tableBytes(deployment);
  }

  /** Returns about how much heap a replica takes for its symbols, whatever its code. */
  public static long tableBytes(Deployment deployment) {
    return HEAP_BYTES_A_SYMBOL * deployment.symbols().length
        + COPIES_OF_A_NAME * deployment.instruments().names().length();
  }

  /** Returns whether its code has any field for {@link #hiddenState} to look at. */
  public boolean hasSetUpObjects() {
    return setUp.length > 0;
  }

  /**
   * Returns the end of a sentence, such as "changes what its field x holds", if the code has
   * changed something that no snapshot holds. The check of a jar cannot see every such change.
   * Slow; any thread may call it.
   */
  public Optional<String> hiddenState() {
    return SetUpObjects.changedSince(setUp, code)
        .filter(any -> hasSetUpObjects())
        .map(
            field ->
                "changes what its field "
                    + field.getName()
                    + " holds; keep what changes in state from declare()");
  }

  /** Returns the position of the change that brought its code, or 0. Any thread may call it. */
  public long codeFrom() {
    return codeFrom;
  }

  void noteCodeFrom(long position) {
    codeFrom = position;
    ledger.fields.set(ReplicaFields.Field.CODE_FROM, position);
  }

  /** Returns whether a change is still copying its state. {@link #hash} would wait for that. */
  public boolean isFilling() {
    return ledger.memory.isFilling();
  }

  public long hash() {
    return memory().hash();
  }

  /** Returns the number under which it goes on in another lane, or 0. */
  public int successor() {
    return (int) ledger.fields.get(ReplicaFields.Field.SUCCESSOR);
  }

  public Outbox outbox() {
    return ledger.intents;
  }

  /** Returns the position of the last grant replayed, or 0. */
  public long epoch() {
    return ledger.fields.get(ReplicaFields.Field.EPOCH);
  }

  /** Returns the highest epoch whose {@code FENCED} report was replayed, or 0. */
  public long fencedEpoch() {
    return ledger.fields.get(ReplicaFields.Field.FENCED_EPOCH);
  }

  /** Returns whether it is retired with nothing open or unsent, and the log has yet to say so. */
  public boolean awaitsWindingUp() {
    return deployment.retired()
        && ledger.intents.size() + openOrderCount() == 0
        && ledger.fields.follows(Rule.ONE_SIDED_INTENTS_END)
        && ledger.fields.get(ReplicaFields.Field.WOUND_UP) == 0;
  }

  /** Returns why the strategy's code gets no more events, or empty. Its outbox still counts. */
  public String fault() {
    return ledger.fields.fault();
  }

  /** Returns what the strategy threw, for a log, if that happened since it started or resumed. */
  public Optional<Throwable> faultCause() {
    return runner.faultCause();
  }

  /** Returns the stack trace of {@link #faultCause} as bounded text, or empty. */
  public String faultTrace() {
    return faultCause().map(StackTraces::of).orElse("");
  }

  /**
   * Returns how a report contradicted this replica (an unknown epoch or order, or other terms), or
   * empty. Such a replica must emit nothing until its twin has had the same hash. Fills are booked
   * all the same.
   */
  public String contradiction() {
    return ledger.fields.contradiction();
  }

  /**
   * Returns how this machine has spoiled the replica or a data set that it reads, or empty. It is
   * no part of the replicated state. Such a replica must be replaced, and nothing of it may be sent
   * or saved. Only the thread that has the replica may ask.
   */
  public String damage() {
    ledger.memory.makeOwedChecks();
    return knownDamage();
  }

  /** Like {@link #damage}, but quick: it leaves the check of small arrays for later. */
  public String knownDamage() {
    for (int i = 0; i < loadedData.size(); i++) {
      if (loadedData.get(i).isDamaged()) {
        ledger.memory.distrust("a data set that it reads is damaged in memory");
      }
    }
    return runner.memory.damage();
  }

  /**
   * Rethrows {@code failure} unless the replica is damaged. Damaged words can break any of the
   * engine's invariants, which must cost this replica and not its whole worker.
   */
  public void requireDamage(RuntimeException failure) {
    if (damage().isEmpty()) {
      throw failure;
    }
  }

  public boolean reads(LoadedData data) {
    return loadedData.contains(data);
  }

  /** Returns what its fills add up to in each symbol, which leaves out start-of-day positions. */
  public Map<Integer, Long> positions() {
    Map<Integer, Long> positions = new TreeMap<>();
    boolean revised = ledger.fields.follows(Rule.DAYS_BOOKS);
    for (int symbol = 0; symbol < ledger.subscription.symbolCount(); symbol++) {
      positions.put(
          ledger.subscription.symbolId(symbol),
          revised ? ledger.positions.filled(symbol) : ledger.positions.held(symbol));
    }
    if (!revised) {
      deployment
          .carried()
          .forEach(held -> positions.merge(held.symbol(), -held.quantity(), Long::sum));
    }
    return positions;
  }

  /** Returns its position and profit in each symbol, in the order of their indexes. */
  public List<Holding> holdings() {
    return IntStream.range(0, ledger.subscription.symbolCount()).mapToObj(this::holding).toList();
  }

  /** Likewise for a listing, which shows no half of a venue's correction. */
  public List<Holding> listedHoldings() {
    return bookkeeper().listedHoldings();
  }

  public Holding holding(int symbol) {
    Positions all = ledger.positions;
    return new Holding(
        ledger.subscription.symbolId(symbol),
        all.held(symbol),
        all.cost(symbol),
        all.realized(symbol),
        ledger.subscription.instrument(symbol).pricing());
  }

  /** Returns the strategy's own state, in the order in which it was declared. */
  public List<NamedState> state() {
    return state;
  }

  public StrategyLog log() {
    return log;
  }

  public Gauges gauges() {
    return gauges;
  }

  /** Returns its log time. */
  public long timeNs() {
    return runner.timeNs();
  }

  /** Returns the time before which its books hold all that the venue has reported. */
  public long reportedNs() {
    long lateSinceNs = ledger.fields.get(ReplicaFields.Field.REPORTS_LATE_NS);
    return lateSinceNs == 0 ? timeNs() - ReportsLate.AFTER_NS : Math.min(timeNs(), lateSinceNs);
  }

  /** Returns how many reports it has yet to hear, or 0 under rules whose status lacks that. */
  public int missedReports() {
    return ledger.fields.follows(Rule.CATCHING_UP_IS_TOLD) ? ledger.missed.rows.size() : 0;
  }

  public long denialCount() {
    return ledger.fields.get(ReplicaFields.Field.DENIALS);
  }

  public DenialTally denialTally() {
    return ledger.denials;
  }

  public Denials denials() {
    return Denials.in(ledger.fields);
  }

  public TickRation ration() {
    return runner.ration;
  }

  public int openOrderCount() {
    return ledger.orders.size() + ledger.manual.orders.size();
  }

  long nextTimerNs() {
    return ledger.timers.nextNs();
  }

  public SubscribedSymbols subscription() {
    return ledger.subscription;
  }

  public Ledger ledger() {
    return ledger;
  }

  /** Returns the session that is under way at a symbol's venue, or else the next. */
  public TradingHours.Span session(int symbolId) {
    return new TradingHours.Span(ledger.hours.openNs(symbolId), ledger.hours.closeNs(symbolId));
  }

  public Runner runner() {
    return runner;
  }

  Bookkeeper bookkeeper() {
    return bookkeeper;
  }
}
