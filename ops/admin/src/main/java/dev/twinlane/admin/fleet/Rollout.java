package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.AgedAnswer;
import dev.twinlane.admin.client.Commander;
import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.admin.client.Parallel;
import dev.twinlane.admin.client.Progress;
import dev.twinlane.admin.client.StrategyClient;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.client.Turn;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.placement.Layout;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.lane.command.LaneRoom;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes some steps: it tries them all before it logs any, and then logs a few at a time. */
final class Rollout {
  /**
   * A worker revises one strategy of a lane at a time, and a replica stands still from its change
   * until its turn. So a lane of a worker gets only this many changes at once.
   */
  private static final int CHANGES_AT_ONCE = 8;

  /**
   * A smaller state needs no memory readied, since the kernel supplies that much in a few
   * milliseconds.
   */
  private static final long LARGE_STATE_BYTES = 32 << 20;

  private static final Duration SMALL_CHANGES_PATIENCE = Duration.ofSeconds(5);

  /** The strategies whose rehearsal has shown that a large state is to be copied. */
  private final Set<String> largeCopies = ConcurrentHashMap.newKeySet();

  /** What the rehearsed changes would add to the heaps, by worker. */
  private final Map<Integer, Long> heapGrowth = new ConcurrentHashMap<>();

  private final Roster roster;
  private final String who;
  private final List<Step> steps;
  private boolean mayErase;
  private @Nullable LogSeen begun;

  Rollout(Roster roster, String who, List<Step> steps) {
    this.roster = roster;
    this.who = who;
    this.steps = steps;
  }

  /**
   * Says where the request began. A halt that was logged since binds a strategy that it deploys.
   */
  Rollout since(LogSeen seen) {
    begun = seen;
    return this;
  }

  /** Says whether the operator consents to the loss of positions that a step does not name. */
  Rollout erasing(boolean consents) {
    mayErase = consents;
    return this;
  }

  /**
   * Has the workers load what each step names, and one replica try each change. Throws {@link
   * BadInputException} if one would fault.
   */
  Outcome rehearse(long dataBytes) throws IOException {
    for (Step step : steps) {
      if (step.before() != null && step.before().pending()) {
        throw new IOException(
            "nothing was done, since " + StrategyClient.pendingChange(step.name()));
      }
    }
    if (steps.size() > 1) {
      checkRoom();
    }
    ShareCount.checkSteps(roster, steps);
    if (GrowthCheck.isIn(steps)) {
      GrowthCheck.checkRoom(roster.layout(), steps);
    }
    Outcome tried = Outcome.join(Parallel.map(steps, step -> rehearse(step, dataBytes)));
    checkHeaps();
    if (steps.stream().anyMatch(GrowthCheck::addsData)) {
      // Only the workers know each set's size, and which they held already.
      Survey loaded = roster.operator.surveyWhenLed(roster.timeout);
      GrowthCheck.checkRoom(Layout.of(roster.operator.config(), loaded), steps);
    }
    return tried;
  }

  /**
   * Checks the room for all steps together. A leader checks each command alone, and could refuse
   * one after others are logged.
   */
  private void checkRoom() throws IOException {
    Map<Integer, LaneRoom> rooms = new HashMap<>();
    Set<String> running = steps.stream().anyMatch(Step::known) ? running() : Set.of();
    for (Step step : steps) {
      LaneRoom room = rooms.get(step.next().lane());
      if (room == null) {
        room = roster.client(step).laneRoom();
        rooms.put(step.next().lane(), room);
      }
      try {
        if (step.before() != null) {
          room.grow(step.next(), step.before().deployment().toBytes().length);
        } else if (!running.contains(step.name())) {
          room.add(step.next());
        }
      } catch (BadInputException refused) {
        throw Difference.refusal(step.where(), String.valueOf(refused.getMessage()));
      }
    }
  }

  private void checkHeaps() throws IOException {
    for (Step step : steps) {
      Long bytes = heapGrowth.remove(step.worker());
      if (bytes != null) {
        roster.client(step).heaps().requireRoom(bytes, "the changes");
      }
    }
  }

  private Set<String> running() throws IOException {
    return roster.all().stream().map(Health.StrategyHealth::name).collect(Collectors.toSet());
  }

  private Outcome rehearse(Step step, long dataBytes) throws IOException {
    StrategyClient client = roster.client(step);
    try {
      step.requireListed(roster.symbols);
      client.preparation().prepare(step.next(), dataBytes);
      if (step.scrutiny() != DeployMessage.Prepare.Scrutiny.LOAD) {
        client.preparation().scrutinize(step.next(), step.scrutiny());
      }
      if (step.before() == null) {
        return Outcome.join(List.of());
      }
      AgedAnswer<DeployMessage.Rehearsed> tried =
          client.preparation().rehearse(step.before(), step.triedAs(), step.next());
      Replica.Rehearsal rehearsal = tried.value().outcome();
      heapGrowth.merge(step.worker(), tried.value().heapGrowthBytes(), Long::sum);
      if (!rehearsal.problem().isEmpty()) {
        throw new BadInputException(
            step.name() + " is unchanged, since in a dry run " + rehearsal.problem());
      }
      if (rehearsal.copies() && step.next().stateBytes() >= LARGE_STATE_BYTES) {
        largeCopies.add(step.name());
      }
      String whose = steps.size() == 1 ? "" : " for " + step.name();
      Outcome passed = Outcome.of("The dry run passed" + whose + ": " + rehearsal.fate() + ".");
      if (!step.action().setsPositions()) {
        return passed;
      }
      boolean flat = rehearsal.holdings().stream().allMatch(held -> held.quantity() == 0);
      return Outcome.join(
              List.of(
                  passed,
                  erasure(step, rehearsal.erased()),
                  Outcome.of(
                      flat
                          ? "That leaves no position."
                          : "With today's fills and adjustments at a price, that gives:")))
          .followedBy(rehearsal.holdings(), roster.symbols)
          .lacking(client.gaps(tried, step.name()));
    } catch (BadInputException refused) {
      throw Difference.refusal(step.where(), String.valueOf(refused.getMessage()));
    }
  }

  /** Lists the positions that a step erases, and refuses it unless the operator has consented. */
  private Outcome erasure(Step step, List<Holding> erased) {
    if (erased.isEmpty()) {
      return Outcome.join(List.of());
    }
    String listed =
        erased.stream()
            .map(held -> roster.symbols.name(held.symbolId()) + " " + held.quantity())
            .collect(Collectors.joining(", "));
    String what =
        "the start-of-day positions that it does not name, "
            + erased.size()
            + " in all, which now hold "
            + listed;
    if (!mayErase) {
      throw new BadInputException(
          step.name()
              + " is unchanged, since this would zero "
              + what
              + ". Give --only to leave them as they are, or --clear-others to zero them");
    }
    return Outcome.of("It zeroes " + what + ".");
  }

  /** Logs the steps in its turn, unless others have got in their way. */
  Outcome commitInTurn(LogSeen seen, String done) throws IOException {
    if (steps.isEmpty()) {
      return Outcome.join(List.of());
    }
    try (Turn turn = takeTurn()) {
      checkAgain(seen);
      return commit(done, turn::close);
    }
  }

  /** Waits for other commands. One small change, such as a tighter limit, does not wait long. */
  Turn takeTurn() throws IOException {
    return steps.size() <= 1 && steps.stream().noneMatch(GrowthCheck::takesRoom)
        ? Turn.takeOrGoAhead(roster.operator, SMALL_CHANGES_PATIENCE)
        : Turn.take(roster.operator, roster.timeout);
  }

  /**
   * Throws {@link BadInputException} if what others have done during the rehearsals would stop it
   * halfway, or overfill a worker. Only the holder of the turn can rely on that.
   */
  void checkAgain(LogSeen seen) throws IOException {
    if (steps.stream().anyMatch(GrowthCheck::takesRoom)) {
      Survey now = roster.operator.surveyWhenLed(roster.timeout);
      GrowthCheck.checkAgain(
          roster.layout(), Layout.of(roster.operator.config(), now).tenants(), steps);
    }
    Map<Integer, List<Entry>> changes =
        steps.stream()
            .filter(step -> step.before() != null)
            .collect(
                Collectors.groupingBy(
                    step -> step.next().lane(),
                    Collectors.mapping(step -> step.entry(who), Collectors.toList())));
    if (!changes.isEmpty()) {
      new Commander(roster.operator, roster.timeout).tryOut(changes, seen);
    }
  }

  /** Logs the steps. {@code done} says how a changed strategy then stands. */
  Outcome commit(String done) throws IOException {
    return commit(done, () -> {});
  }

  /** {@code onLogged} runs before it waits for the replicas to pass the last changes. */
  Outcome commit(String done, Runnable onLogged) throws IOException {
    List<Outcome> outcomes = new ArrayList<>();
    Progress<String> progress =
        new Progress<>("strategies", steps.stream().map(Step::name).toList());
    try {
      List<Step> fresh = claim(steps.stream().filter(step -> step.before() == null).toList());
      log(fresh, progress);
      fresh.forEach(step -> outcomes.add(deployed(step)));
      for (Iterator<List<Step>> left = waves().iterator(); left.hasNext(); ) {
        List<Step> wave = left.next();
        if (!progress.hasStopped()) {
          Parallel.map(wave, this::readyCopy);
          log(wave, progress);
        }
        if (!left.hasNext()) {
          onLogged.run();
        }
        if (!progress.hasStopped()) {
          outcomes.addAll(Parallel.map(wave, step -> changed(step, done)));
        }
      }
    } catch (BadInputException | IOException failure) {
      progress.stop(failure);
    }
    progress.requireWhole();
    return Outcome.join(outcomes);
  }

  /** Returns the deployments with the numbers that the cluster has reserved for their names. */
  private List<Step> claim(List<Step> deployments) throws IOException {
    if (deployments.isEmpty()) {
      return deployments;
    }
    Set<String> running = running();
    List<Entry.Claim> wishes =
        deployments.stream()
            .filter(step -> !running.contains(step.name()))
            .map(step -> new Entry.Claim(step.name(), step.next().strategy(), step.next().lane()))
            .toList();
    Map<String, Entry.Claim> claims = new HashMap<>();
    roster.operator.claim(wishes, roster.timeout).forEach(claim -> claims.put(claim.name(), claim));
    List<Step> numbered = new ArrayList<>();
    for (Step step : deployments) {
      Entry.Claim claim = claims.get(step.name());
      if (claim != null && claim.lane() != step.next().lane()) {
        throw new BadInputException("another deployment of " + step.name() + " is under way");
      }
      numbered.add(
          claim == null
              ? step
              : Step.deploying(
                  step.next().withNumber(claim.strategy()), step.where(), step.known()));
    }
    return numbered;
  }

  private Collection<List<Step>> waves() {
    Map<List<Integer>, Integer> counts = new HashMap<>();
    Map<Integer, List<Step>> waves = new TreeMap<>();
    for (Step step : steps) {
      if (step.before() != null) {
        // A worker has room for one large state twice, and not for several.
        int places = largeCopies.contains(step.name()) ? CHANGES_AT_ONCE : 1;
        int turn =
            counts.merge(List.of(step.next().lane(), step.worker()), places, Integer::sum) - places;
        waves.computeIfAbsent(turn / CHANGES_AT_ONCE, any -> new ArrayList<>()).add(step);
      }
    }
    return waves.values();
  }

  private Step readyCopy(Step step) throws IOException {
    if (largeCopies.contains(step.name())) {
      roster.client(step).preparation().readyCopy(step.next());
    }
    return step;
  }

  private void log(List<Step> some, Progress<String> progress) throws IOException {
    Parallel.map(
        some.stream().collect(Collectors.groupingBy(step -> step.next().lane())).values(),
        ofLane ->
            Commander.inCommands(ofLane, step -> step.entry(who)).stream()
                .allMatch(part -> logInOneCommand(part, progress)));
  }

  private boolean logInOneCommand(List<Step> part, Progress<String> progress) {
    return progress.attempt(part.stream().map(Step::name).toList(), () -> logPastStops(part));
  }

  /**
   * A pause or a flatten waits for no turn, and takes a change's number. No step ends a pause, so
   * the steps are then logged behind it, and the command is not left half done.
   */
  private void logPastStops(List<Step> part) throws IOException {
    List<Entry> entries = part.stream().map(step -> step.entry(who)).toList();
    int lane = part.get(0).next().lane();
    try {
      if (begun == null) {
        roster.operator.command(lane, entries, roster.timeout);
      } else {
        roster.operator.command(Map.of(lane, entries), begun, roster.timeout);
      }
    } catch (BadInputException refused) {
      List<Step> renumbered = part.stream().map(this::renumbered).toList();
      if (renumbered.equals(part)) {
        throw refused;
      }
      logPastStops(renumbered);
    }
  }

  private Step renumbered(Step step) {
    try {
      return step.before() == null
          ? step
          : step.following(roster.client(step).describeLatest()).orElse(step);
    } catch (IOException unknown) {
      return step;
    }
  }

  private static Outcome deployed(Step step) {
    Deployment first = step.next();
    return Outcome.of(
        "%s is deployed as strategy %d, in lane %d on worker %d."
            .formatted(first.name(), first.strategy(), first.lane(), first.worker()));
  }

  private Outcome changed(Step step, String done) throws IOException {
    StrategyClient client = roster.client(step);
    DeployMessage.Description after = client.describeAfter(Objects.requireNonNull(step.before()));
    return roster.past(step, after, client.hasFailed(after), done);
  }
}
