package dev.twinlane.admin.client;

import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.StrategyState;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.lane.command.LaneRoom;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The steps by which an operator deploys or changes one strategy. Each is safe to repeat, and
 * throws as the {@link Operator} does.
 */
public final class StrategyClient {
  static final Duration ATTEMPT = Duration.ofSeconds(2);
  private static final long PAUSE_NS = 20_000_000L;

  /** A worker that fetches data or copies state more slowly than this is not waited for. */
  private static final long SLOWEST_BYTES_PER_SECOND = 5 << 20;

  private final Operator operator;
  private final Survey survey;
  private final int strategy;
  private final int lane;
  private final int worker;
  private final Duration timeout;
  private final @Nullable SharedLane shared;

  /** The survey says which nodes are in reach. */
  public StrategyClient(
      Operator operator, Survey survey, int strategy, int lane, int worker, Duration timeout) {
    this(operator, survey, strategy, lane, worker, timeout, null);
  }

  private StrategyClient(
      Operator operator,
      Survey survey,
      int strategy,
      int lane,
      int worker,
      Duration timeout,
      @Nullable SharedLane shared) {
    this.shared = shared;
    this.operator = operator;
    this.survey = survey;
    this.strategy = strategy;
    this.lane = lane;
    this.worker = worker;
    this.timeout = timeout;
  }

  /** Returns a client that reaches the leader together with those of other strategies. */
  public StrategyClient through(SharedLane way) {
    return new StrategyClient(operator, survey, strategy, lane, worker, timeout, way);
  }

  private SharedLane way() {
    return shared == null ? new SharedLane(operator, lane, timeout) : shared;
  }

  /** Finds a strategy by its name. */
  public static StrategyClient named(
      Operator operator, Survey survey, String name, Duration timeout) throws IOException {
    Topology topology = operator.config().topology();
    for (Health.StrategyHealth found : Health.of(topology, survey).strategies()) {
      if (found.name().equals(name)) {
        return new StrategyClient(
            operator, survey, found.number(), found.lane(), found.worker(), timeout);
      }
    }
    survey.requireLeaders(topology.lanes());
    throw new BadInputException("no strategy is named " + name);
  }

  /** Returns the strategy as the more advanced log node has it. */
  public DeployMessage.Description describe() throws IOException {
    List<DeployMessage.Description> views = new ArrayList<>();
    IOException failure = new IOException("no log node of lane " + lane + " is in reach");
    for (String endpoint : logsInReach()) {
      try {
        views.add(describe(endpoint));
      } catch (IOException e) {
        failure = e;
      }
    }
    if (views.isEmpty()) {
      throw failure;
    }
    return Collections.max(
        views,
        Comparator.comparingLong(DeployMessage.Description::changes)
            .thenComparing(one -> !one.pending()));
  }

  /**
   * Returns the strategy with every change so far, which needs a majority. A command must start
   * from this: a log node that is cut off could make it seem that there is nothing to do.
   */
  public DeployMessage.Description describeLatest() throws IOException {
    return way().atLeader(this::describe);
  }

  /** Returns its lane's leader, once that has shown by a commit that no other has succeeded it. */
  public String provenLeader() throws IOException {
    return operator.provenLeader(lane, timeout);
  }

  /** Returns the strategy as one log node has it. */
  public DeployMessage.Description describe(String endpoint) throws IOException {
    return describeAt(endpoint, DeployMessage.Description.class);
  }

  /**
   * Likewise, once no change is pending, or else as it stands. {@code awaitsLoading} gives a
   * replica the time to load.
   */
  public DeployMessage.Description settled(String endpoint, boolean awaitsLoading)
      throws IOException {
    DeployMessage.Description now = describe(endpoint);
    Duration patience =
        awaitsLoading && !workersInReach().isEmpty()
            ? patience(now.deployment().stateBytes())
            : ATTEMPT;
    return now.pending()
        ? poll(() -> describe(endpoint), later -> !later.pending(), patience)
        : now;
  }

  /** Like {@link #describe()}, but gives a pending change a moment to settle. */
  public DeployMessage.Description describeSoon() throws IOException {
    return poll(this::describe, now -> !now.pending(), ATTEMPT);
  }

  /**
   * Waits for the outcome of the change that a description ends with, and returns whether it
   * failed.
   */
  public boolean hasFailed(DeployMessage.Description after) throws IOException {
    Predicate<DeployMessage.Description> known =
        one -> one.changes() >= after.changes() && !one.pending();
    DeployMessage.Description now =
        poll(this::describe, known, patience(after.deployment().stateBytes()));
    if (!known.test(now)) {
      throw new IOException(pendingChange(after.deployment().name()));
    }
    boolean failed = now.failedAt() == after.position();
    if (!failed && now.deployment().retired() && !after.deployment().retired()) {
      // A retirement does not wait for the outcome, which may yet come.
      throw new IOException(after.deployment().name() + " was retired meanwhile");
    }
    return failed;
  }

  private interface Look {
    DeployMessage.Description take() throws IOException;
  }

  /** Returns the first description that is good enough, or the last when the time is up. */
  private static DeployMessage.Description poll(
      Look look, Predicate<DeployMessage.Description> enough, Duration patience)
      throws IOException {
    long endNs = System.nanoTime() + patience.toNanos();
    DeployMessage.Description now = look.take();
    while (!enough.test(now) && System.nanoTime() - endNs < 0) {
      LockSupport.parkNanos(PAUSE_NS);
      now = look.take();
    }
    return now;
  }

  /** Says why it is not known what a strategy runs under. */
  public static String pendingChange(String name) {
    return "the last change of "
        + name
        + " is pending: no replica has said yet whether it took effect";
  }

  public Preparation preparation() {
    return new Preparation(this, operator, survey, lane, timeout);
  }

  public Retirement retirement() {
    return new Retirement(this, operator);
  }

  /** Returns what its lane can still take. */
  public LaneRoom laneRoom() throws IOException {
    return new LaneRoom(
        operator.insist(
            List.of(provenLeader()),
            new DeployMessage.GetRoom(),
            DeployMessage.Room.class,
            ATTEMPT,
            timeout));
  }

  /** Returns the heaps of its workers in reach. */
  public WorkerHeaps heaps() {
    return new WorkerHeaps(operator, workersInReach(), timeout);
  }

  /** Commits a deployment or a change. */
  public void commit(Entry entry) throws IOException {
    way().commit(entry);
  }

  /** Commits the change that follows {@code before}, and returns what the log then says. */
  public DeployMessage.Description change(
      DeployMessage.Description before, Entry.Change.Action action, Deployment next, String who)
      throws IOException {
    commit(new Entry.Change(action, next, before.changes() + 1, who));
    return describeAfter(before);
  }

  /** Like {@link #change}, for a command that has changed something and so cannot be refused. */
  public DeployMessage.Description changeFurther(
      DeployMessage.Description before, Entry.Change.Action action, Deployment next, String who)
      throws IOException {
    try {
      return change(before, action, next, who);
    } catch (BadInputException refused) {
      throw new IOException(next.name() + " is paused, but " + refused.getMessage(), refused);
    }
  }

  /** Returns what the log says once the change that follows {@code before} is committed. */
  public DeployMessage.Description describeAfter(DeployMessage.Description before)
      throws IOException {
    DeployMessage.Description after = describe();
    if (after.changes() <= before.changes()) {
      throw new IOException("the change is committed, but the log node that knows where has gone");
    }
    return after;
  }

  /** Throws if it was deployed or changed since. The end of a change of lanes does not count. */
  public void requireSeen(LogSeen seen, DeployMessage.Description now) throws IOException {
    if (!seen.covers(now) && !new Passages(operator, timeout).hasOnlyMoved(now, seen)) {
      seen.requireSeen(now);
    }
  }

  /** Halts a suspended strategy, and has both replicas go on from the one at {@code site}. */
  public void adopt(Site site, String who) throws IOException {
    String name = describeLatest().deployment().name();
    new RebuildGuard(operator, survey, strategy, lane, worker, timeout).checkAdoption(name, site);
    if (!operator
        .halt(name, true, who, "adopted the replica at " + site.label(), timeout)
        .logged()) {
      throw new IOException("nothing was adopted, since the halt of " + name + " is not logged");
    }
    try {
      commit(new ChangeEntry.Adopt(strategy, site, who));
    } catch (BadInputException refused) {
      throw new IOException(name + " is halted, but " + refused.getMessage(), refused);
    }
  }

  /** Has both replicas rebuilt, unless {@link RebuildGuard} objects. */
  public void rebuild() throws IOException {
    new RebuildGuard(operator, survey, strategy, lane, worker, timeout).check();
    commit(new Entry.Rebuild(strategy));
  }

  /**
   * Ends a pause, a fault or the latch on a runaway, and returns what the log then says. The last
   * two are in no log entry, so they must be among the restraints that were {@code shown}.
   */
  public DeployMessage.Description resume(LogSeen seen, List<String> shown, String who)
      throws IOException {
    DeployMessage.Description now = way().atLeader(leader -> settled(leader, true));
    String name = now.deployment().name();
    if (now.deployment().retired()) {
      throw new BadInputException(name + " is retired");
    } else if (now.pending()) {
      throw new IOException("nothing was done, since " + pendingChange(name));
    }
    // A replica that is behind may not have reached the fault yet, so wait for one that is up to
    // date.
    long askedNs = survey.lane(lane).map(StatusMessage.LaneStatus::timeNs).orElse(0L);
    BooksMessage.Books books =
        await(now, any -> now.paused() || needsReset(any) || any.age().hasReached(askedNs));
    if (!now.paused() && !needsReset(books)) {
      return now;
    }
    requireSeen(seen, now);
    if (!books.problem().isEmpty() && !shown.contains(StrategyState.FAULTED.label())) {
      throw new BadInputException(
          name
              + " was faulted meanwhile ("
              + books.problem()
              + ")"
              + AdminMessage.Command.LOOK_AGAIN);
    }
    if (books.denials().runaway() && !shown.contains(StrategyState.RUNAWAY.label())) {
      throw new BadInputException(
          name + " was latched off as a runaway meanwhile" + AdminMessage.Command.LOOK_AGAIN);
    }
    return change(now, Entry.Change.Action.RESUME, now.deployment(), who);
  }

  /** Returns the books of a replica that is past a description, and up to date if either is. */
  public AgedAnswer<BooksMessage.Books> freshest(DeployMessage.Description after)
      throws IOException {
    AgedAnswer<BooksMessage.Books> first = aged(await(after, any -> true));
    return !first.isOld(settings())
        ? first
        : someWorkers().stream()
            .flatMap(endpoint -> booksAt(endpoint).stream())
            .filter(other -> other.value().position() >= after.position())
            .reduce(first, AgedAnswer::fresher);
  }

  /** Returns why the freshest replica's answer may not be what the exchange has. */
  public List<String> gaps(AgedAnswer<?> answer, String name) {
    return Stream.concat(survey.doubt(lane).stream(), answer.gaps(settings(), name).stream())
        .toList();
  }

  Optional<AgedAnswer<BooksMessage.Books>> booksAt(String endpoint) {
    try {
      return Optional.of(aged(describeAt(endpoint, BooksMessage.Books.class)));
    } catch (IOException silent) {
      return Optional.empty();
    }
  }

  /** A log node answers with the description, and a worker with the books. */
  private <T extends AdminMessage> T describeAt(String endpoint, Class<T> answer)
      throws IOException {
    return operator.insist(
        List.of(endpoint), new DeployMessage.Describe(strategy), answer, ATTEMPT, Duration.ZERO);
  }

  private AgedAnswer<BooksMessage.Books> aged(BooksMessage.Books books) {
    return AgedAnswer.of(books, books.age(), survey, lane);
  }

  Settings settings() {
    return operator.config().topology().settings();
  }

  private static boolean needsReset(BooksMessage.Books books) {
    return !books.problem().isEmpty() || books.denials().runaway();
  }

  /** Returns the books of a replica that is past a description and meets a condition. */
  public BooksMessage.Books await(
      DeployMessage.Description after, Predicate<BooksMessage.Books> condition) throws IOException {
    return await(after, condition, patience(after.deployment().stateBytes()));
  }

  private BooksMessage.Books await(
      DeployMessage.Description after, Predicate<BooksMessage.Books> condition, Duration patience)
      throws IOException {
    long endNs = System.nanoTime() + patience.toNanos();
    List<String> endpoints = new ArrayList<>(someWorkers());
    while (true) {
      Collections.rotate(endpoints, 1);
      Duration left = Duration.ofNanos(endNs - System.nanoTime());
      BooksMessage.Books books =
          operator.insist(
              endpoints,
              new DeployMessage.Describe(strategy),
              BooksMessage.Books.class,
              ATTEMPT,
              left);
      if (books.position() >= after.position() && condition.test(books)) {
        return books;
      } else if (left.isNegative()) {
        throw new IOException(
            after.deployment().name() + " has not finished with it yet; twinlane status says why");
      }
      LockSupport.parkNanos(PAUSE_NS);
    }
  }

  Duration patience(long bytes) {
    return timeout.plusSeconds(bytes / SLOWEST_BYTES_PER_SECOND);
  }

  private List<String> logsInReach() {
    return operator.logEndpoints(lane).stream().filter(survey.lanes()::containsKey).toList();
  }

  /** Returns the strategy's workers whose log nodes answer too, the standby first. */
  List<String> workersInReach() {
    return Arrays.stream(Site.values())
        .filter(
            site ->
                logsInReach()
                    .contains(operator.config().topology().logNodes().endpoint(site, lane)))
        .map(site -> Names.endpoint(Names.worker(site, worker), lane))
        .filter(survey.workers()::containsKey)
        .sorted(Comparator.comparing(this::emits))
        .toList();
  }

  List<String> someWorkers() throws IOException {
    List<String> endpoints = workersInReach();
    if (endpoints.isEmpty()) {
      throw new IOException("worker " + worker + " is out of reach at both sites");
    }
    return endpoints;
  }

  private boolean emits(String endpoint) {
    return Objects.requireNonNull(survey.workers().get(endpoint)).replicas().stream()
        .anyMatch(replica -> replica.strategy() == strategy && replica.emitting());
  }
}
