package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.admin.client.MoveWait;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.Parallel;
import dev.twinlane.admin.client.StrategyClient;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.StrategyState;
import dev.twinlane.admin.placement.Layout;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.server.GatewayVenue;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.NamePatterns;
import dev.twinlane.wire.OrderIds;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The deployed strategies as one request finds them, and the way to each. */
public final class Roster {
  private static final Duration SECOND_LOOK = Duration.ofSeconds(1);

  final Operator operator;
  final SymbolNames symbols;
  final Duration timeout;
  final Suspensions suspensions;
  private final Map<Integer, String> leaders = new HashMap<>();
  private final Set<String> gaps = new TreeSet<>();
  private final Map<Integer, Survey> ledSurveys = new ConcurrentHashMap<>();
  private Survey survey;
  private long surveyedNs = System.nanoTime();

  public Roster(Operator operator, Survey survey, SymbolNames symbols, Duration timeout) {
    this.operator = operator;
    this.survey = survey;
    this.symbols = symbols;
    this.timeout = timeout;
    suspensions = new Suspensions(operator, survey, timeout);
  }

  /** Returns the strategies of all lanes, once each has a leader. A part could mislead. */
  List<Health.StrategyHealth> all() throws IOException {
    if (!survey.isLed(operator.config().topology().lanes())) {
      take(operator.surveyWhenLed(timeout));
    }
    return known();
  }

  private void take(Survey later) {
    survey = later;
    surveyedNs = System.nanoTime();
    suspensions.note(later);
  }

  /** Waits for the changes of lanes of some strategies, but no longer than the timeout. */
  void awaitMoves(MoveWait wait, Predicate<String> names) throws IOException {
    Survey later = wait.await(operator, survey, names, timeout);
    if (!later.equals(survey)) {
      take(later);
      leaders.clear();
      ledSurveys.clear();
    }
  }

  /** Returns how far the strategies of {@link #all} show the log. */
  LogSeen shown() throws IOException {
    all();
    return LogSeen.of(survey, operator.config().topology().lanes());
  }

  UnreadFills unreadFills() {
    GatewayVenue gateway = operator.config().gateway().orElse(null);
    return new UnreadFills(
        () ->
            gateway == null
                ? Optional.empty()
                : Optional.of(gateway.status(operator::ask, timeout)),
        timeout);
  }

  GroupStanding groups() throws IOException {
    return GroupStanding.proven(operator, timeout);
  }

  /** Returns the groups, as a file would state them. */
  public List<GroupSpec> groupSpecs() throws IOException {
    return groups().policy().groups().stream().map(group -> GroupSpec.of(group, symbols)).toList();
  }

  List<String> names() throws IOException {
    return all().stream().map(Health.StrategyHealth::name).toList();
  }

  Layout layout() throws IOException {
    all();
    return Layout.of(operator.config(), survey);
  }

  /** Like {@link #select}, for a command that changes them. It waits for their moves to end. */
  public List<Health.StrategyHealth> selectSettled(String selection) throws IOException {
    List<String> wishes = wishes(selection);
    awaitMoves(
        MoveWait.UNTIL_ENDED,
        name -> wishes.stream().anyMatch(wish -> NamePatterns.matches(name, wish)));
    return select(selection);
  }

  private static List<String> wishes(String selection) {
    return Arrays.stream(selection.split(",", -1)).map(String::strip).toList();
  }

  /**
   * Returns the strategies that some names or patterns select. In a pattern, * stands for any text
   * and ? for one character, and retired strategies are passed over.
   */
  public List<Health.StrategyHealth> select(String selection) throws IOException {
    List<String> wishes = wishes(selection);
    List<Health.StrategyHealth> among = known();
    if (!namesOf(among).containsAll(wishes)) {
      among = all();
    }
    Set<String> listed = namesOf(among);
    Map<Integer, Health.StrategyHealth> chosen = new TreeMap<>();
    for (String wish : wishes) {
      boolean pattern = wish.contains("*") || wish.contains("?");
      List<Health.StrategyHealth> matching =
          among.stream()
              .filter(
                  pattern
                      ? one -> isLive(one) && NamePatterns.matches(ownName(one, listed), wish)
                      : one -> one.name().equals(wish))
              .toList();
      if (matching.isEmpty()) {
        throw new BadInputException(pattern ? "no strategy matches " + wish : whyNone(wish));
      }
      matching.forEach(one -> chosen.put(one.number(), one));
    }
    return List.copyOf(chosen.values());
  }

  /** Returns the strategies that have some names, or are taking them to another lane. */
  List<Health.StrategyHealth> goingBy(Set<String> names) throws IOException {
    List<Health.StrategyHealth> all = all();
    Set<String> listed = namesOf(all);
    return all.stream().filter(one -> names.contains(ownName(one, listed))).toList();
  }

  private static Set<String> namesOf(List<Health.StrategyHealth> strategies) {
    return strategies.stream().map(Health.StrategyHealth::name).collect(Collectors.toSet());
  }

  /** One that is between lanes goes by its own name, until its successor is listed under that. */
  private static String ownName(Health.StrategyHealth one, Set<String> listed) {
    String own = LaneChange.nameIn(one.name());
    return listed.contains(own) ? one.name() : own;
  }

  /** Returns the one strategy of a name, once it is in a lane. */
  Health.StrategyHealth named(String name) throws IOException {
    awaitMoves(MoveWait.UNTIL_ARRIVED, name::equals);
    return find(one -> one.name().equals(name), () -> whyNone(name));
  }

  /** A strategy that has left one lane is listed under its name only once it is in the next. */
  String whyNone(String name) {
    return known().stream()
            .anyMatch(one -> isLive(one) && LaneChange.nameIn(one.name()).equals(name))
        ? name + " is between lanes; try again shortly, or give its move again"
        : "no strategy is named " + name;
  }

  Health.StrategyHealth ownerOf(OrderIds.Parts order) throws IOException {
    return find(
        one -> one.number() == order.strategy(),
        () ->
            "order "
                + order.text()
                + " is of another cluster, or ended before its strategy changed lanes");
  }

  private Health.StrategyHealth find(
      Predicate<Health.StrategyHealth> wish, Supplier<String> refusal) throws IOException {
    return (known().stream().anyMatch(wish) ? known() : all())
        .stream().filter(wish).findAny().orElseThrow(() -> new BadInputException(refusal.get()));
  }

  /** Returns a lane as its leader had it when this request first found one. */
  StatusMessage.LaneStatus led(int lane) throws IOException {
    Survey found = ledSurveys.getOrDefault(lane, survey);
    if (!found.hasLeader(lane)) {
      operator.provenLeader(lane, timeout);
      found = operator.survey(SECOND_LOOK);
    }
    ledSurveys.put(lane, found);
    return found
        .lane(lane)
        .orElseThrow(() -> new IOException("no log node of lane " + lane + " answers"));
  }

  /** Returns a lane's present log time. */
  long timeNs(int lane) throws IOException {
    return led(lane).timeNs() + System.nanoTime() - surveyedNs;
  }

  static boolean isLive(Health.StrategyHealth strategy) {
    return strategy.state() != StrategyState.RETIRED;
  }

  /**
   * Returns strategies with every change so far that did not fail. Each lane's leader is proven
   * once. One whose change stays pending is among the {@link #gaps}.
   */
  List<DeployMessage.Description> describe(List<Health.StrategyHealth> strategies)
      throws IOException {
    return describe(strategies, true);
  }

  List<DeployMessage.Description> describe(
      List<Health.StrategyHealth> strategies, boolean awaitsLoading) throws IOException {
    for (Health.StrategyHealth one : strategies) {
      if (!leaders.containsKey(one.lane())) {
        leaders.put(one.lane(), client(one).provenLeader());
      }
    }
    List<DeployMessage.Description> described =
        Parallel.map(
            strategies,
            one ->
                client(one)
                    .settled(Objects.requireNonNull(leaders.get(one.lane())), awaitsLoading));
    described.stream()
        .filter(DeployMessage.Description::pending)
        .forEach(
            one ->
                gaps.add("INCOMPLETE: " + StrategyClient.pendingChange(one.deployment().name())));
    return described;
  }

  /** Returns a line for each strategy that was described with a pending change. */
  public List<String> gaps() {
    return List.copyOf(gaps);
  }

  /** Returns the running fleet, as a file would state it. */
  public List<Spec> specs() throws IOException {
    return describe(all().stream().filter(Roster::isLive).toList(), false).stream()
        .map(now -> Spec.of(now.deployment(), symbols))
        .toList();
  }

  /** Waits for a replica to get past a step, and says how the strategy then stands. */
  Outcome past(Step step, DeployMessage.Description after, boolean failed, String done)
      throws IOException {
    return Outcome.past(client(step), after, failed, done)
        .suspendedFor(suspensions.reason(step.next().strategy()));
  }

  /** Throws {@link BadInputException} unless it is known to hold no shares. */
  DeployMessage.Description requireFlat(Health.StrategyHealth one) throws IOException {
    String suspended = suspensions.reason(one.number());
    if (!suspended.isEmpty()) {
      throw new BadInputException(
          "%s is suspended (%s), so its books may be wrong. Give retire --keep-positions"
              .formatted(one.name(), suspended));
    }
    return client(one).retirement().requireFlat();
  }

  StrategyClient client(Health.StrategyHealth one) {
    return new StrategyClient(operator, survey, one.number(), one.lane(), one.worker(), timeout);
  }

  StrategyClient client(Step step) {
    return new StrategyClient(
        operator, survey, step.next().strategy(), step.next().lane(), step.worker(), timeout);
  }

  private List<Health.StrategyHealth> known() {
    return Health.of(operator.config().topology(), survey).strategies();
  }
}
