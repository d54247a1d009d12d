package dev.twinlane.desk;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.Nulls;
import dev.twinlane.admin.client.HaltOutcome;
import dev.twinlane.admin.client.LateHalt;
import dev.twinlane.admin.client.Lifting;
import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.desk.http.Deadline;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Route;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.Json;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The actions that stop strategies and let them trade again. A strategy is a name, or * for all.
 */
public record HaltRoutes(Desk desk) {
  /**
   * Requests with the same {@code key} count as one halt. Without one, each is new.
   *
   * @param newKey whether the key was drawn for this halt, and so cannot name a lifted one
   * @param seen each lane's position when the user looked. It matters only if the request is late
   */
  public record Halt(
      String strategy,
      boolean cancelOrders,
      String reason,
      String key,
      boolean newKey,
      List<Long> seen,
      int timeoutSeconds) {
    /** Returns a new halt, of which copies may take several ways. */
    public static Halt once(
        String strategy, boolean cancelOrders, String reason, int timeoutSeconds) {
      return new Halt(
          strategy,
          cancelOrders,
          reason,
          UUID.randomUUID().toString(),
          true,
          List.of(),
          timeoutSeconds);
    }
  }

  /**
   * {@code seen} has each lane's position when the user looked, and a later halt is left standing.
   * With {@code halts}, only those with these IDs end.
   */
  public record Lift(
      String strategy,
      List<Long> seen,
      @JsonSetter(nulls = Nulls.SET, contentNulls = Nulls.FAIL) @Nullable List<String> halts,
      int timeoutSeconds) {}

  record Lifted(String message, @JsonUnwrapped Lifting lifting) {}

  /** Puts an outcome into words. */
  public static Reply reply(HaltOutcome outcome, boolean cancelOrders) {
    List<String> lines = new ArrayList<>(outcome.describe());
    if (cancelOrders && !outcome.cancelAsked()) {
      lines.add(
          "No worker in reach could ask the exchange; resting orders are cancelled through the log.");
    }
    return new Reply(outcome, () -> lines, outcome.complete() && outcome.stillResting().isEmpty());
  }

  /** Loads the code that reads a halt, which would otherwise delay the first. */
  static void warm() {
    Json.parse("{}".getBytes(StandardCharsets.UTF_8), Halt.class);
  }

  List<Route> routes() {
    return List.of(
        Route.urgent("/api/halt", this::halt), Route.action("/api/lift", Lift.class, this::lift));
  }

  private Reply halt(Request request) throws IOException {
    Halt body = read(request.body());
    String user = request.author();
    Duration timeout = Timeouts.of(body.timeoutSeconds, 2);
    String strategy = named(body.strategy);
    String startBy = request.text(Deadline.KEY);
    if (body.seen.isEmpty()) {
      Deadline.require(startBy);
    } else if (Deadline.isMissed(startBy)
        && LateHalt.isOvertaken(desk.operator(), strategy, body.seen)) {
      throw new BadInputException(
          "NOT HALTED: this halt was held up, and an operator has lifted the halt of "
              + strategy
              + " since it was given. Give it again if it is still wanted");
    }
    if (body.key.isEmpty()) {
      return reply(
          desk.operator().halt(strategy, body.cancelOrders, user, body.reason, timeout),
          body.cancelOrders);
    }
    // All that was asked goes into the id, so that a key that is used again cannot hide another
    // halt.
    String asked =
        String.join(
            "\n", body.key, strategy, Boolean.toString(body.cancelOrders), body.reason, user);
    UUID id = UUID.nameUUIDFromBytes(asked.getBytes(StandardCharsets.UTF_8));
    Entry.Halt order =
        new Entry.Halt(
            id.getLeastSignificantBits(), strategy, body.cancelOrders, user, body.reason);
    return reply(desk.operator().halt(order, body.newKey, timeout), body.cancelOrders);
  }

  /** JSON must be UTF-8, but a letter of Latin-1 in the reason must not keep a halt back. */
  private static Halt read(byte[] body) {
    try {
      return Json.parse(body, Halt.class);
    } catch (BadInputException unread) {
      String text = new String(body, StandardCharsets.ISO_8859_1);
      return Json.parse(text.getBytes(StandardCharsets.UTF_8), Halt.class);
    }
  }

  private Reply lift(Lift body, String user) throws IOException {
    Duration timeout = Timeouts.of(body.timeoutSeconds, 30);
    if (body.halts != null && body.halts.isEmpty()) {
      throw new BadInputException("halts names no halt; leave it out to end all that were seen");
    }
    List<String> ids = Objects.requireNonNullElse(body.halts, List.of());
    // An ID names what was seen just as well.
    LogSeen seen = ids.isEmpty() ? SeenParameter.required(desk, body.seen) : new LogSeen(List.of());
    Lifting.Wish wish = new Lifting.Wish(named(body.strategy), seen, ids, user);
    Lifting lifting =
        Lifting.run(desk.operator(), () -> desk.surveyWhenLed(timeout), wish, timeout);
    Lifted answer = new Lifted(String.join(" ", lifting.describe()), lifting);
    return new Reply(answer, lifting::describe, lifting.standing().isEmpty() || !ids.isEmpty());
  }

  private static String named(String strategy) {
    if (strategy.isEmpty()) {
      throw new BadInputException("strategy must be a name, or * for all");
    }
    return strategy;
  }
}
