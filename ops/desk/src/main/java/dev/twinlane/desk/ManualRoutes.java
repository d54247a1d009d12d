package dev.twinlane.desk;

import dev.twinlane.admin.fleet.Flattening;
import dev.twinlane.admin.fleet.ManualControl;
import dev.twinlane.admin.fleet.Outcome;
import dev.twinlane.admin.fleet.Roster;
import dev.twinlane.admin.health.Health;
import dev.twinlane.api.Side;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Route;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The actions by which an operator trades and corrects a strategy's books by hand. */
public record ManualRoutes(Desk desk) {
  /** A request that counts once under its key. */
  private interface Keyed {
    String reason();

    int timeoutSeconds();

    String key();

    /** Returns the user whose request this repeats, if that is not the sender. */
    @Nullable String keyOwner();

    default ManualControl.Asker asker(String user, String key) {
      String owner = Objects.requireNonNullElse(keyOwner(), "");
      return new ManualControl.Asker(
          owner.isEmpty() ? Request.userOf(user) : owner, user, reason(), key);
    }
  }

  /** It has a {@code limit}, or says that it is for the {@code market}. */
  public record Order(
      String strategy,
      String side,
      long quantity,
      String symbol,
      @Nullable BigDecimal limit,
      boolean market,
      boolean immediate,
      String reason,
      String key,
      int timeoutSeconds,
      @Nullable String keyOwner)
      implements Keyed {}

  public record Cancel(
      String orderId, String reason, String key, int timeoutSeconds, @Nullable String keyOwner)
      implements Keyed {}

  /**
   * {@code strategy} holds names or patterns, with commas between, or failing that a group's name.
   */
  public record Flatten(
      String strategy,
      String group,
      @Nullable Integer maxSlippageBps,
      List<String> accounts,
      boolean dryRun,
      String reason,
      String key,
      int timeoutSeconds,
      @Nullable String keyOwner)
      implements Keyed {}

  /** {@code shares} are added to the position. */
  public record Adjust(
      String strategy,
      String symbol,
      long shares,
      @Nullable BigDecimal price,
      String reason,
      String key,
      int timeoutSeconds,
      @Nullable String keyOwner)
      implements Keyed {}

  /** {@code done} says that every strategy is flat. */
  record Flattened(String message, boolean done) {}

  List<Route> routes() {
    return List.of(
        Route.action("/api/order", Order.class, this::order),
        Route.action(
            "/api/cancel",
            Cancel.class,
            (body, user) -> reply(control(user, body).cancel(body.orderId))),
        Route.action("/api/flatten", Flatten.class, this::flatten),
        Route.action("/api/adjust", Adjust.class, this::adjust));
  }

  private Reply adjust(Adjust body, String user) throws IOException {
    String symbol = ticker(body.symbol, body);
    return reply(control(user, body).adjust(body.strategy, symbol, body.shares, body.price));
  }

  private String ticker(String given, Keyed body) throws IOException {
    desk.knownSymbols().requireHeard(Timeouts.of(body.timeoutSeconds(), 30));
    return Tickers.checked(desk, given);
  }

  private Reply order(Order body, String user) throws IOException {
    String side = body.side.toLowerCase(Locale.ROOT);
    if (!List.of("buy", "sell", "short").contains(side)) {
      throw new BadInputException("the side must be buy, sell or short");
    } else if (body.market == (body.limit != null)) {
      throw new BadInputException("an order has either a limit, or is marked as for the market");
    }
    var terms =
        new ManualControl.Terms(
            side.equals("buy") ? Side.BUY : Side.SELL,
            body.quantity,
            ticker(body.symbol, body),
            body.limit,
            body.immediate,
            side.equals("short"));
    return reply(control(user, body).order(body.strategy, terms));
  }

  private Reply flatten(Flatten body, String user) throws IOException {
    if (body.strategy.isBlank() == body.group.isBlank()) {
      throw new BadInputException("name either strategies or a group");
    }
    // A second flatten cannot overshoot, so a caller need not give a key.
    String key = body.key.isEmpty() ? UUID.randomUUID().toString() : body.key;
    Flattening flattening =
        new Flattening(roster(body.timeoutSeconds), desk::whereabouts, body.asker(user, key));
    List<Health.StrategyHealth> chosen =
        body.group.isBlank() ? flattening.select(body.strategy) : flattening.members(body.group);
    Outcome outcome =
        body.dryRun
            ? flattening.preview(chosen)
            : flattening.flatten(
                chosen,
                Objects.requireNonNullElse(body.maxSlippageBps, Flattening.USUAL_SLIPPAGE_BPS),
                body.accounts);
    return new Reply(
        new Flattened(String.join("\n", outcome.lines()), outcome.good() && !body.dryRun),
        outcome::lines,
        outcome.good());
  }

  private ManualControl control(String user, Keyed body) {
    return new ManualControl(
        new FleetRoutes(desk).freshRoster(body.timeoutSeconds()),
        desk::whereabouts,
        body.asker(user, body.key()));
  }

  private Roster roster(int timeoutSeconds) {
    return new FleetRoutes(desk).roster(timeoutSeconds);
  }

  private static Reply reply(ManualControl.Answer answer) {
    return new Reply(answer, () -> List.of(answer.message()), answer.done());
  }
}
