package dev.twinlane.desk;

import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.client.Uploader;
import dev.twinlane.admin.fleet.Edit;
import dev.twinlane.admin.fleet.Fleet;
import dev.twinlane.admin.fleet.FleetFile;
import dev.twinlane.admin.fleet.GroupSpec;
import dev.twinlane.admin.fleet.Outcome;
import dev.twinlane.admin.fleet.Plan;
import dev.twinlane.admin.fleet.Roster;
import dev.twinlane.admin.fleet.Spec;
import dev.twinlane.admin.fleet.Steering;
import dev.twinlane.admin.fleet.StrategyText;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Response;
import dev.twinlane.desk.http.Route;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.link.DataMessage;
import dev.twinlane.server.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The actions that deploy, change, stop and start strategies, and the uploads that they need. */
public record FleetRoutes(Desk desk) {
  public static final int MAX_BLOCK_BYTES = 4 << 20;

  public static final String APPLY_GROUPS = "apply-groups";
  private static final int MAX_FLEET_BYTES = 8 << 20;
  private static final Duration SECOND_LOOK = Duration.ofSeconds(3);

  /** Any other action can end a restraint, or undo a later setting such as a tighter limit. */
  private static final Set<String> UNDO_NOTHING = Set.of("deploy", "pause", "retire");

  /** The actions that take an {@link Edit}, with how a strategy stands after each. */
  private static final Map<String, String> REVISIONS =
      Map.of(
          "set", "has the new settings",
          "subscribe", "has the new symbols",
          "attach", "has the new data",
          "set-positions", "has the new start-of-day positions",
          "upgrade", "runs the new code",
          "rollback", "runs its earlier code");

  /**
   * A request to deploy or change. It has a {@code target} or an {@code edit}, as its action needs.
   *
   * @param seen each lane's position when the user looked, as a {@link Plan} gives it
   * @param dataBytes the size of its data sets, for which workers are given time
   */
  public record Change(
      Fleet.@Nullable Target target,
      @Nullable Edit edit,
      boolean dryRun,
      long dataBytes,
      int timeoutSeconds,
      List<Long> seen) {
    /** Makes one that acts on what stands when it arrives. */
    public Change(
        Fleet.@Nullable Target target,
        @Nullable Edit edit,
        boolean dryRun,
        long dataBytes,
        int timeoutSeconds) {
      this(target, edit, dryRun, dataBytes, timeoutSeconds, List.of());
    }

    /** Returns it as a request for no more than a plan has shown. */
    public Change basedOn(Plan plan) {
      return new Change(target, edit, dryRun, dataBytes, timeoutSeconds, plan.seen());
    }
  }

  /**
   * {@code strategy} holds names or patterns, with commas between.
   *
   * @param seen each lane's position when the user looked
   * @param restraints those that the user saw then. A resume ends no runaway or fault that is not
   *     among them
   */
  public record Steer(
      String strategy,
      boolean cancelOrders,
      boolean keepPositions,
      int timeoutSeconds,
      List<Long> seen,
      List<String> restraints) {
    /** Makes one that acts on what stands when it arrives. */
    public Steer(String strategy, boolean cancelOrders, boolean keepPositions, int timeoutSeconds) {
      this(strategy, cancelOrders, keepPositions, timeoutSeconds, List.of(), List.of());
    }
  }

  /** The kinds of restraint that hold any of some strategies. */
  public record Restraints(List<String> restraints) {}

  /** The offset from which the cluster needs more of an upload. */
  public record Stored(long bytes) {}

  List<Route> routes() {
    List<Route> routes = new ArrayList<>();
    routes.add(Route.report("/api/fleet", request -> export()));
    routes.add(Route.report("/api/show", request -> show(request.text("strategy")), "strategy"));
    routes.add(Route.report("/api/restraints", this::restraints, "strategy"));
    routes.add(Route.upload("plan", MAX_FLEET_BYTES, this::plan, "action"));
    routes.add(
        Route.upload("jar", AdminMessage.MAX_JAR_BYTES, this::putJar, "oneSite", "timeoutSeconds"));
    routes.add(
        Route.upload(
            "data",
            MAX_BLOCK_BYTES,
            this::putData,
            "hash",
            "bytes",
            "offset",
            "lane",
            "oneSite",
            "timeoutSeconds"));
    routes.add(
        change(
            "deploy",
            (fleet, body) -> {
              if (target(body).groups() != null) {
                throw new BadInputException("deploy takes no groups; give them to apply");
              }
              return fleet.deploy(target(body).strategies(), body.dataBytes);
            }));
    routes.add(change("apply", (fleet, body) -> fleet.apply(target(body), body.dataBytes)));
    routes.add(change(APPLY_GROUPS, (fleet, body) -> fleet.applyGroups(target(body))));
    REVISIONS.forEach(
        (action, done) ->
            routes.add(
                change(
                    action,
                    (fleet, body) ->
                        fleet.revise(edit(body).as(action), body.dataBytes, body.dryRun, done))));
    routes.add(
        steer("pause", (steering, body) -> steering.pause(body.strategy, body.cancelOrders)));
    routes.add(
        steer("resume", (steering, body) -> steering.resume(body.strategy, body.restraints)));
    routes.add(
        steer("retire", (steering, body) -> steering.retire(body.strategy, body.keepPositions)));
    return routes;
  }

  private interface Work<A, B> {
    Outcome run(A actor, B body) throws IOException;
  }

  private Route change(String action, Work<Fleet, Change> work) {
    return Route.action(
            "/api/" + action,
            Change.class,
            (body, user) ->
                reply(work.run(fleet(body, logSeen(action, body.seen, body.dryRun), user), body)))
        .withBodyOfUpTo(MAX_FLEET_BYTES);
  }

  private Route steer(String action, Work<Steering, Steer> work) {
    return Route.restraining(
        "/api/" + action,
        Steer.class,
        any -> action.equals("pause"),
        (body, user) -> {
          // A pause undoes nothing, so no seen may hold it up.
          LogSeen seen = logSeen(action, action.equals("pause") ? List.of() : body.seen, false);
          return reply(work.run(new Steering(roster(body.timeoutSeconds), seen, user), body));
        });
  }

  private LogSeen logSeen(String action, List<Long> seen, boolean dryRun) throws IOException {
    return UNDO_NOTHING.contains(action) || dryRun
        ? SeenParameter.orNow(desk, seen)
        : SeenParameter.required(desk, seen);
  }

  private Reply restraints(Request request) throws IOException {
    List<String> all = Steering.restraintsOf(roster(0).selectSettled(request.text("strategy")));
    return new Reply(new Restraints(all), () -> all, true);
  }

  private Reply export() throws IOException {
    Roster roster = roster(0);
    List<Spec> specs = roster.specs();
    List<GroupSpec> groups = roster.groupSpecs();
    List<String> gaps = roster.gaps();
    return new Reply(
        new Fleet.Target(specs, false, groups.isEmpty() ? null : groups, List.of()),
        () ->
            Stream.concat(
                    gaps.stream().map(gap -> "# " + gap), FleetFile.write(specs, groups).stream())
                .toList(),
        gaps.isEmpty());
  }

  private Reply show(String name) throws IOException {
    return reply(StrategyText.show(roster(0), name));
  }

  private Response plan(Request request) throws IOException {
    Change body = Json.parse(request.body(), Change.class);
    Fleet fleet = fleet(body, SeenParameter.orNow(desk, body.seen), request.user().name());
    String action = request.text("action");
    Plan plan =
        body.target == null
            ? fleet.plan(REVISIONS.containsKey(action) ? edit(body).as(action) : edit(body))
            : action.equals(APPLY_GROUPS)
                ? fleet.planGroups(body.target)
                : fleet.plan(body.target, action.equals("deploy"));
    return json(plan);
  }

  /** A jar goes to every lane, since a deployment that overlaps this one may change its lane. */
  private Response putJar(Request request) throws IOException {
    uploader(request, IntStream.range(0, desk.config().topology().lanes()).boxed().toList())
        .putJar(request.body());
    return json(new Stored(request.body().length));
  }

  private Response putData(Request request) throws IOException {
    int lane = (int) request.number("lane", 0, desk.config().topology().lanes() - 1, 0);
    long bytes = request.number("bytes", 1, DataMessage.MAX_BYTES, request.body().length);
    long offset = request.number("offset", 0, bytes - 1, 0);
    long end = offset + request.body().length;
    if (!request.text("hash").matches("[0-9a-f]{64}")) {
      throw new BadInputException("hash must be the data set's SHA-256, in hexadecimal");
    } else if (end == offset
        || end > bytes
        || offset % DataMessage.PIECE_BYTES != 0
        || (end < bytes && end % DataMessage.PIECE_BYTES != 0)) {
      throw new BadInputException(
          "a block must lie within the data set, and start and end at multiples of 64 KiB or at its end");
    }
    return json(
        new Stored(
            uploader(request, List.of(lane))
                .putData(request.text("hash"), bytes, offset, request.body())));
  }

  private Uploader uploader(Request request, List<Integer> lanes) throws IOException {
    Duration timeout =
        Timeouts.of((int) request.number("timeoutSeconds", 0, Timeouts.MAX_SECONDS, 0), 30);
    // A survey for each file or block would hold it up. Only leaving a site out needs a fresh one.
    boolean oneSite = request.flag("oneSite");
    boolean chooses = oneSite && request.number("offset", 0, Long.MAX_VALUE, 0) == 0;
    Survey survey = (chooses ? desk.views().fresh() : desk.views().latest()).survey();
    try {
      return new Uploader(desk.operator(), survey, lanes, oneSite, timeout);
    } catch (IOException outOfReach) {
      // The desk's survey hardly waits for a node that was silent, and it may just have started.
      return new Uploader(
          desk.operator(), desk.operator().survey(SECOND_LOOK), lanes, oneSite, timeout);
    }
  }

  private Fleet fleet(Change body, LogSeen seen, String user) {
    return new Fleet(freshRoster(body.timeoutSeconds), seen, user);
  }

  /** For a request that may name a symbol which has only just been listed. */
  Roster freshRoster(int timeoutSeconds) {
    desk.knownSymbols().fresh(Timeouts.of(timeoutSeconds, 30));
    return roster(timeoutSeconds);
  }

  Roster roster(int timeoutSeconds) {
    return new Roster(
        desk.operator(), desk.survey(), desk.symbols(), Timeouts.of(timeoutSeconds, 30));
  }

  private static Fleet.Target target(Change body) {
    if (body.target == null || body.dryRun) {
      throw new BadInputException("this action needs a target, and has no dry run but its plan");
    }
    return body.target;
  }

  private static Edit edit(Change body) {
    if (body.edit == null) {
      throw new BadInputException("this action needs an edit");
    }
    return body.edit;
  }

  static Reply reply(Outcome outcome) {
    return new Reply(
        new Reply.Message(String.join("\n", outcome.lines())), outcome::lines, outcome.good());
  }

  private static Response json(Object value) throws IOException {
    return new Reply(value, List::of, true).as(Reply.Format.JSON);
  }
}
