package dev.twinlane.desk;

import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Response;
import dev.twinlane.desk.http.Route;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.Json;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Lists what shadows last said of themselves. A shadow is a process of its own, so no new jar ever
 * runs in a desk. Each report is whole, so a desk that restarts knows all again from the next.
 */
public final class ShadowRoutes {
  public static final String LIST = "/api/shadows";
  public static final String REPORT = Route.UPLOADS + "shadow";

  static final int MOST_SHADOWS = 200;
  static final Duration SILENT_AFTER = Duration.ofSeconds(10);
  static final Duration FORGOTTEN_AFTER = Duration.ofDays(1);

  private static final int MAX_BODY_BYTES = 16 << 10;

  /**
   * How a shadow stands.
   *
   * @param id tells its run from all others
   * @param state in words, such as why it ended
   * @param timeNs that of the last event that it has compared
   * @param livePnl in 1/10,000 of the currency, like {@code newPnl}
   * @param files the directory of its results, on its machine
   */
  public record Standing(
      String id,
      String strategy,
      String jar,
      boolean ended,
      String state,
      long timeNs,
      long same,
      long onlyLive,
      long onlyNew,
      double livePnl,
      double newPnl,
      String firstDifference,
      String files) {}

  private record Heard(Standing standing, String user, long atNs) {}

  private final LongSupplier clockNs;

  /** By ID, the longest silent first. */
  private final Map<String, Heard> shadows = new LinkedHashMap<>();

  ShadowRoutes(LongSupplier clockNs) {
    this.clockNs = clockNs;
  }

  List<Route> routes() {
    return List.of(
        Route.upload("shadow", MAX_BODY_BYTES, this::report),
        Route.report(LIST, request -> list()));
  }

  private Response report(Request request) throws IOException {
    hear(Json.parse(request.body(), Standing.class), request.user().name());
    return Reply.message("noted").to(request);
  }

  synchronized void hear(Standing standing, String user) {
    if (standing.id.isBlank() || standing.strategy.isBlank()) {
      throw new BadInputException("a shadow's report needs an id and a strategy");
    } else if (!Double.isFinite(standing.livePnl) || !Double.isFinite(standing.newPnl)) {
      throw new BadInputException("a shadow's profits must be finite");
    }
    Heard former = shadows.remove(standing.id);
    // A report that was given up for lost may still arrive after the last.
    Standing kept = former != null && former.standing.ended ? former.standing : standing;
    shadows.put(standing.id, new Heard(kept, user, clockNs.getAsLong()));
    if (shadows.size() > MOST_SHADOWS) {
      shadows.remove(shadows.keySet().iterator().next());
    }
  }

  synchronized Reply list() {
    long nowNs = clockNs.getAsLong();
    shadows.values().removeIf(heard -> nowNs - heard.atNs > FORGOTTEN_AFTER.toNanos());
    Listing listing =
        new Listing(
            "strategy jar state time same onlyLive onlyNew livePnl newPnl user files firstDifference",
            List.of());
    Comparator<Heard> order =
        Comparator.<Heard, String>comparing(heard -> heard.standing.strategy)
            .thenComparing(heard -> heard.standing.id);
    for (Heard heard : shadows.values().stream().sorted(order).toList()) {
      Standing one = heard.standing;
      Duration silence = Duration.ofNanos(nowNs - heard.atNs);
      listing.add(
          one.strategy,
          one.jar,
          one.ended || silence.compareTo(SILENT_AFTER) < 0
              ? one.state
              : "silent for " + silence.toSeconds() + " s",
          one.timeNs == 0 ? null : Instant.EPOCH.plusNanos(one.timeNs).toString(),
          one.same,
          one.onlyLive,
          one.onlyNew,
          Listing.moneySum(one.livePnl),
          Listing.moneySum(one.newPnl),
          heard.user,
          one.files,
          one.firstDifference.isEmpty() ? null : one.firstDifference);
    }
    return listing.reply("shadows");
  }
}
