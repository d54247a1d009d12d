package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.Parallel;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.lane.limits.GroupBook;
import dev.twinlane.node.lane.limits.LimitMessage;
import dev.twinlane.node.lane.limits.Membership;
import dev.twinlane.node.lane.limits.PolicyCheck;
import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.RiskGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The groups and their members' stakes, as one node of each lane has them. */
public final class GroupStanding {
  private final List<LimitMessage.View> lanes;
  private final LimitEntry.Policy policy;
  private final List<GroupBook> books;
  private final boolean bindsAll;

  /** By strategy, why its lane may value it at old fills or prices. */
  private final Map<Integer, String> staleness;

  private GroupStanding(List<LimitMessage.View> lanes, Map<Integer, String> staleness) {
    this.lanes = lanes;
    this.staleness = staleness;
    policy = deciding().policy().orElseThrow();
    bindsAll = bindsAll(policy, lanes);
    List<GroupStake> stakes = lanes.stream().flatMap(lane -> lane.stakes().stream()).toList();
    // A strategy that has changed lanes has left a stake behind, which counts only if it uses
    // something.
    Map<String, Integer> numbers =
        stakes.stream()
            .collect(Collectors.toMap(GroupStake::name, GroupStake::strategy, Math::max));
    Predicate<GroupStake> counts =
        stake ->
            numbers.getOrDefault(stake.name(), 0) == stake.strategy()
                || stake.usage().used().values().stream().anyMatch(used -> used != 0);
    books =
        new Membership(policy)
            .books(
                stakes.stream()
                    .filter(counts)
                    .sorted(Comparator.comparing(GroupStake::name))
                    .toList());
  }

  /** Asks each lane's leader in a survey, or failing that its other node. */
  public static GroupStanding read(Operator operator, Survey survey, Duration timeout)
      throws IOException {
    List<String> endpoints = new ArrayList<>();
    for (int lane = 0; lane < operator.config().topology().lanes(); lane++) {
      StatusMessage.LaneStatus best =
          survey.leader(lane).map(Map.Entry::getValue).orElse(survey.lane(lane).orElse(null));
      if (best == null) {
        throw new IOException("no log node of lane " + lane + " answers");
      }
      survey.lanes().entrySet().stream()
          .filter(node -> node.getValue().equals(best))
          .findAny()
          .ifPresent(node -> endpoints.add(node.getKey()));
    }
    return new GroupStanding(
        views(operator, endpoints, timeout), staleness(survey, endpoints.size()));
  }

  private static Map<Integer, String> staleness(Survey survey, int lanes) {
    Map<Integer, String> causes = new HashMap<>();
    for (int lane = 0; lane < lanes; lane++) {
      Optional<String> doubt = survey.doubt(lane);
      StatusMessage.LaneStatus view = survey.leader(lane).map(Map.Entry::getValue).orElse(null);
      if (view != null) {
        for (StatusMessage.StrategyStatus one : view.strategies()) {
          doubt
              .or(
                  () ->
                      Optional.of("the feed is silent, so its prices may be old")
                          .filter(any -> view.marketOpen() && one.emission().feedSilent()))
              .ifPresent(cause -> causes.put(one.strategy(), cause));
        }
      }
    }
    return causes;
  }

  /** Asks each lane's leader, once it has shown that it still leads. */
  static GroupStanding proven(Operator operator, Duration timeout) throws IOException {
    List<Integer> lanes = IntStream.range(0, operator.config().topology().lanes()).boxed().toList();
    List<String> leaders = Parallel.map(lanes, lane -> operator.provenLeader(lane, timeout));
    return new GroupStanding(views(operator, leaders, timeout), Map.of());
  }

  /** Asks for the policy, which comes with the first page. */
  static LimitEntry.Policy policyOf(Operator operator, Duration timeout) throws IOException {
    String leader = operator.provenLeader(LimitEntry.Policy.LANE, timeout);
    return page(operator, leader, 0, timeout).policy().orElseThrow();
  }

  private static List<LimitMessage.View> views(
      Operator operator, List<String> endpoints, Duration timeout) throws IOException {
    return Parallel.map(endpoints, endpoint -> view(operator, endpoint, timeout));
  }

  private static LimitMessage.View view(Operator operator, String endpoint, Duration timeout)
      throws IOException {
    LimitMessage.View view = page(operator, endpoint, 0, timeout);
    while (!view.page().isLast()) {
      view = view.plus(page(operator, endpoint, view.page().next(), timeout));
    }
    return view;
  }

  private static LimitMessage.View page(
      Operator operator, String endpoint, int from, Duration timeout) throws IOException {
    var look = new LimitMessage.Look(0, LimitEntry.Round.FIRST, from);
    return (LimitMessage.View)
        operator.ask(endpoint, LimitMessage.SERVICE, LimitMessage.CODEC, look, timeout);
  }

  public LimitEntry.Policy policy() {
    return policy;
  }

  public List<GroupBook> books() {
    return books;
  }

  /** Returns a group's book, or throws {@link BadInputException}. */
  public GroupBook book(String name) {
    return books.stream()
        .filter(book -> book.group().name().equals(name))
        .findAny()
        .orElseThrow(() -> new BadInputException("no group is named " + name));
  }

  public boolean preventsSelfTrade() {
    return deciding().preventsSelfTrade();
  }

  /** Returns how far it shows each lane. */
  public LogSeen shown() {
    return new LogSeen(lanes.stream().map(LimitMessage.View::position).toList());
  }

  void requireSeen(LogSeen seen) throws IOException {
    if (deciding().policyAt() > 0) {
      seen.requireHeard(LimitEntry.Policy.LANE);
    }
    PolicyCheck.requireSeen(policy, deciding().policyAt() <= seen.position(LimitEntry.Policy.LANE));
  }

  public boolean isLed() {
    return lanes.stream().allMatch(LimitMessage.View::leads);
  }

  /** Says where the figures may be out of date. */
  public List<String> gaps() {
    return Stream.concat(
            IntStream.range(0, lanes.size())
                .filter(lane -> !lanes.get(lane).leads())
                .mapToObj(lane -> "lane " + lane + " has no leader in reach"),
            losses()
                .flatMap(losses -> losses.unjudged().entrySet().stream())
                .map(
                    group ->
                        "the loss of group "
                            + group.getKey()
                            + " cannot be judged: "
                            + group.getValue()))
        .distinct()
        .toList();
  }

  /** Says which groups' losses are judged by books that may lack fills or prices. */
  public List<String> staleLosses() {
    return books.stream()
        .flatMap(
            book ->
                whyStale(book).stream()
                    .map(why -> "the loss of group " + book.group().name() + " is stale: " + why))
        .toList();
  }

  private Optional<String> whyStale(GroupBook book) {
    return book.members().stream()
        .filter(any -> book.group().maxDayLoss() != 0)
        .flatMap(stake -> Stream.ofNullable(staleness.get(stake.strategy())))
        .findFirst();
  }

  /** Says how a group's limit on the day's loss stands. */
  public String lossState(GroupBook book) {
    RiskGroup group = book.group();
    if (group.lossStop().stopped() || losses().anyMatch(losses -> losses.stops(group))) {
      return "stopped";
    } else if (losses().anyMatch(losses -> losses.holds(group))) {
      return "unjudged";
    }
    return whyStale(book).isPresent() ? "stale" : "in force";
  }

  private Stream<LimitEntry.Losses> losses() {
    return lanes.stream().flatMap(lane -> lane.losses().stream());
  }

  /** Returns whether the policy binds every strategy, and so any that is deployed from now on. */
  boolean bindsAll() {
    return bindsAll;
  }

  private static boolean bindsAll(LimitEntry.Policy policy, List<LimitMessage.View> lanes) {
    return policy.number() == 0
        || lanes.stream()
            .allMatch(
                lane ->
                    lane.policyNumber() == policy.number()
                        && lane.stakes().stream()
                                .filter(stake -> stake.policy() == policy.number())
                                .count()
                            == lane.strategies());
  }

  /** Says what a group's limit on a measure waits for, unless it is in force. */
  public Optional<String> obstacle(GroupBook book, int measure, long limit) {
    if (!bindsAll() || book.holds(measure, limit)) {
      return obstacleToAll();
    }
    return Optional.of(
        book.members().stream()
            .filter(stake -> stake.unreleased().containsKey(measure))
            .map(stake -> "a replica of " + stake.name())
            .findFirst()
            .orElse("its shares to be lowered"));
  }

  /** Likewise for what needs no shares. */
  public Optional<String> obstacleToAll() {
    return bindsAll() ? Optional.empty() : Optional.of("every lane to have it");
  }

  /** Likewise for all limits of all groups. */
  public Optional<String> anyObstacle() {
    return obstacleToAll()
        .or(
            () ->
                books.stream()
                    .flatMap(
                        book ->
                            book.group().bounds().entrySet().stream()
                                .flatMap(
                                    bound ->
                                        obstacle(book, bound.getKey(), bound.getValue()).stream()))
                    .findFirst());
  }

  private LimitMessage.View deciding() {
    return lanes.get(LimitEntry.Policy.LANE);
  }
}
