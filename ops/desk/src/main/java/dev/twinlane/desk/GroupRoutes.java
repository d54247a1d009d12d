package dev.twinlane.desk;

import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.fleet.Fleet;
import dev.twinlane.admin.fleet.GroupSpec;
import dev.twinlane.admin.fleet.GroupStanding;
import dev.twinlane.api.Prices;
import dev.twinlane.api.Side;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Route;
import dev.twinlane.desk.monitor.Trading;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.lane.limits.GroupBook;
import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.wire.Measures;
import dev.twinlane.wire.RiskGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Limits over groups of strategies: how much of each is used, and the actions on one group. */
public record GroupRoutes(Desk desk) {
  private static final Duration HANDOVER_WAIT = Duration.ofSeconds(1);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_BODY_BYTES = 1 << 20;

  /**
   * What {@code group} leaves out stays as it is.
   *
   * @param unrestricted symbols to take off its restricted list
   */
  public record Edit(
      @Nullable GroupSpec group, List<String> unrestricted, List<Long> seen, int timeoutSeconds) {}

  /** Ends a group's stop for its loss. */
  public record Resume(String group, List<Long> seen, int timeoutSeconds) {}

  List<Route> routes() {
    return List.of(
        Route.report("/api/groups", request -> limits(standing())),
        Route.report("/api/shares", request -> shares(standing(), request.text("group")), "group"),
        Route.action("/api/set-group", Edit.class, this::edit).withBodyOfUpTo(MAX_BODY_BYTES),
        Route.action(
            "/api/resume-group",
            Resume.class,
            (body, user) ->
                FleetRoutes.reply(
                    fleet(body.seen, body.timeoutSeconds, user).resumeGroup(body.group))));
  }

  private Reply edit(Edit body, String user) throws IOException {
    if (body.group == null) {
      throw new BadInputException("this action needs a group");
    }
    Stream.concat(body.group.restricted().stream(), body.unrestricted.stream())
        .flatMap(list -> Stream.of(list.split(",", -1)))
        .forEach(symbol -> Tickers.checked(desk, symbol));
    return FleetRoutes.reply(
        fleet(body.seen, body.timeoutSeconds, user).setGroup(body.group, body.unrestricted));
  }

  private Fleet fleet(List<Long> seen, int timeoutSeconds, String user) throws IOException {
    LogSeen logSeen = SeenParameter.required(desk, seen);
    return new Fleet(new FleetRoutes(desk).freshRoster(timeoutSeconds), logSeen, user);
  }

  private GroupStanding standing() throws IOException {
    GroupStanding standing = GroupStanding.read(desk.operator(), desk.survey(), READ_TIMEOUT);
    try {
      // A lane may have changed leaders between the survey and the question.
      return standing.isLed()
          ? standing
          : GroupStanding.read(desk.operator(), desk.surveyWhenLed(HANDOVER_WAIT), READ_TIMEOUT);
    } catch (IOException leaderless) {
      return standing;
    }
  }

  private static List<String> gaps(GroupStanding standing) {
    return Stream.concat(standing.gaps().stream(), standing.staleLosses().stream()).toList();
  }

  private Reply limits(GroupStanding standing) {
    Listing listing = new Listing("group strategies limit used max state", gaps(standing));
    List<String> notes = new ArrayList<>();
    for (GroupBook book : standing.books()) {
      RiskGroup group = book.group();
      uses(standing, book)
          .forEach(
              use ->
                  listing.add(
                      use.group(),
                      use.strategies(),
                      use.limit(),
                      use.used(),
                      use.max(),
                      use.state()));
      GroupSpec spec = GroupSpec.of(group, desk.symbols());
      if (!spec.restricted().isEmpty()) {
        notes.add(
            "Group " + group.name() + " restricts " + String.join(", ", spec.restricted()) + ".");
      }
      if (!spec.selfTrade().isEmpty()) {
        notes.add("Group " + group.name() + " sets self-trades to " + spec.selfTrade() + ".");
      }
    }
    notes.add(selfTradeNote(standing));
    List<String> stopped =
        standing.policy().groups().stream()
            .filter(group -> group.lossStop().stopped())
            .map(RiskGroup::name)
            .toList();
    List<GroupSpec> groups =
        standing.policy().groups().stream()
            .map(group -> GroupSpec.of(group, desk.symbols()))
            .toList();
    return listing.reply(
        "limits",
        Map.of(
            "groups",
            groups,
            "stopped",
            stopped,
            "notes",
            notes,
            "revision",
            standing.policy().number(),
            "seen",
            standing.shown().positions()),
        notes.toArray(String[]::new));
  }

  /** Returns the use of every limit, or nothing unless all of it is known. */
  List<Trading.LimitUse> uses(Survey survey, Duration timeout) {
    try {
      GroupStanding standing = GroupStanding.read(desk.operator(), survey, timeout);
      return standing.gaps().isEmpty()
          ? standing.books().stream().flatMap(book -> uses(standing, book).stream()).toList()
          : List.of();
    } catch (IOException outOfReach) {
      return List.of();
    }
  }

  private List<Trading.LimitUse> uses(GroupStanding standing, GroupBook book) {
    List<Trading.LimitUse> uses = new ArrayList<>();
    RiskGroup group = book.group();
    int members = book.members().size();
    bounds(group)
        .forEach(
            (measure, limit) -> {
              long used = book.used(measure);
              uses.add(
                  new Trading.LimitUse(
                      group.name(),
                      members,
                      label(measure),
                      amount(measure, used),
                      amount(measure, limit),
                      state(
                          standing.obstacle(book, measure, limit),
                          used > limit ? "over" : "in force")));
            });
    if (group.maxDayLoss() != 0) {
      long loss = Math.max(0, group.lossStop().baseline(book.day()) - book.dayPnl());
      uses.add(
          new Trading.LimitUse(
              group.name(),
              members,
              "day loss",
              loss / Prices.UNIT,
              group.maxDayLoss(),
              state(standing.obstacleToAll(), standing.lossState(book))));
    }
    return uses;
  }

  private String selfTradeNote(GroupStanding standing) {
    String usual =
        standing.preventsSelfTrade()
            ? "Self-trades are prevented unless a group allows them."
            : "Self-trades are prevented only where a group denies them.";
    List<String> unmarked = desk.config().venuesWithoutSelfTradeMarks();
    if (unmarked.isEmpty()) {
      return usual;
    }
    return (unmarked.size() < desk.config().venues().size() ? usual + " But " : "")
        + "NO SELF-TRADE IS PREVENTED at %s, for lack of a self_trade_tag in cluster.toml."
            .formatted(String.join(", ", unmarked));
  }

  private Reply shares(GroupStanding standing, String group) {
    GroupBook book = standing.book(group);
    Listing listing = new Listing("strategy limit used share wanted", gaps(standing));
    Set<Integer> measures = bounds(book.group()).keySet();
    for (GroupStake stake : book.members()) {
      for (int measure : measures) {
        if (stake.shares().containsKey(measure)) {
          long wanted = stake.usage().wanted().getOrDefault(measure, 0L);
          listing.add(
              stake.name(),
              label(measure),
              amount(measure, stake.used(measure)),
              amount(measure, stake.share(measure)),
              wanted > stake.share(measure) ? amount(measure, wanted) : null);
        }
      }
      if (book.group().maxDayLoss() != 0) {
        listing.add(stake.name(), "day loss", -stake.usage().dayPnl() / Prices.UNIT, null, null);
      }
    }
    return listing.reply("shares");
  }

  /** Returns the limits on value first, and then those on positions. */
  private static Map<Integer, Long> bounds(RiskGroup group) {
    Map<Integer, Long> ordered =
        new TreeMap<>(Comparator.comparing(Measures::isPosition).thenComparingInt(Math::abs));
    ordered.putAll(group.bounds());
    return ordered;
  }

  private static String state(Optional<String> obstacle, String otherwise) {
    return obstacle.map(what -> "waits for " + what).orElse(otherwise);
  }

  private String label(int measure) {
    if (measure == Measures.GROSS) {
      return "gross";
    }
    String subject =
        Measures.isPosition(measure) ? desk.symbols().name(Measures.symbolId(measure)) : "net";
    return subject + (Measures.side(measure) == Side.BUY ? " long" : " short");
  }

  /** Returns shares, or whole units of currency. */
  private static long amount(int measure, long level) {
    return Measures.isPosition(measure) ? level : level / Prices.UNIT;
  }
}
