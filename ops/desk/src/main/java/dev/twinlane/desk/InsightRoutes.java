package dev.twinlane.desk;

import dev.twinlane.admin.client.AgedAnswer;
import dev.twinlane.admin.health.Health.StrategyHealth;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Route;
import dev.twinlane.desk.http.TextTable;
import dev.twinlane.engine.insight.Gauges;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.InsightMessage;
import dev.twinlane.node.admin.InsightMessage.Notes;
import dev.twinlane.wire.Settings;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** What one strategy has logged, its gauges, and its live state. */
record InsightRoutes(Desk desk) {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private record Seen<T>(T reading, List<String> gaps) {}

  List<Route> routes() {
    return List.of(
        Route.report("/api/log", this::log, "strategy"),
        Route.report("/api/gauges", this::gauges, "strategy"),
        Route.report("/api/state", this::state, "strategy", "name", "from"));
  }

  private Reply log(Request request) throws IOException {
    Seen<Notes> seen = ask(request, InsightMessage.GetNotes::new, Notes.class);
    Notes notes = seen.reading;
    Listing listing = new Listing("time position text", seen.gaps);
    notes
        .lines()
        .forEach(
            line ->
                listing.add(
                    TextTable.time(line.timeNs() / 1_000_000), line.position(), line.text()));
    return listing.reply("lines", Map.of("position", notes.position()));
  }

  private Reply gauges(Request request) throws IOException {
    Seen<Notes> seen = ask(request, InsightMessage.GetNotes::new, Notes.class);
    Notes notes = seen.reading;
    Listing listing = new Listing("name value", seen.gaps);
    for (Gauges.Reading gauge : notes.gauges()) {
      listing.add(
          gauge.name(),
          Double.isNaN(gauge.value()) ? null : number(Double.toString(gauge.value())));
    }
    return listing.reply("gauges", Map.of("position", notes.position()));
  }

  private Reply state(Request request) throws IOException {
    String name = request.text("name");
    long from = request.number("from", 0, Long.MAX_VALUE, 0);
    if (from > 0 && name.isEmpty()) {
      throw new BadInputException("from needs the name of a piece of state");
    }
    Seen<InsightMessage.State> seen =
        ask(
            request,
            strategy -> new InsightMessage.GetState(strategy, name, from),
            InsightMessage.State.class);
    InsightMessage.State state = seen.reading;
    Listing listing = new Listing("name value", seen.gaps);
    state.dump().values().forEach(value -> listing.add(value.place(), number(value.number())));
    List<String> footer =
        new ArrayList<>(
            List.of(
                "At position " + state.position() + ". Zeros in arrays and tables are left out."));
    state
        .dump()
        .rest()
        .forEach((piece, cell) -> footer.add(piece + " goes on from cell " + cell + "."));
    return listing.reply(
        "values",
        Map.of("position", state.position(), "rest", state.dump().rest()),
        footer.toArray(String[]::new));
  }

  /** JSON has no number for NaN or an infinity. */
  private static Object number(String printed) {
    return printed.endsWith("NaN") || printed.endsWith("Infinity")
        ? printed
        : new BigDecimal(printed);
  }

  /** Asks the emitter, which is the surest to be up to date, and else its twin. */
  private <T extends InsightMessage.Reading> Seen<T> ask(
      Request request, IntFunction<InsightMessage> question, Class<T> expected) throws IOException {
    View view = desk.views().fresh();
    StrategyHealth strategy = view.strategy(request.text("strategy"), desk.config().topology());
    Site first = strategy.emitter().equals(Site.SOUTH.label()) ? Site.SOUTH : Site.NORTH;
    List<String> failures = new ArrayList<>();
    Settings settings = desk.config().topology().settings();
    AgedAnswer<T> best = null;
    for (Site site : List.of(first, first.other())) {
      String endpoint = Names.endpoint(Names.worker(site, strategy.worker()), strategy.lane());
      try {
        InsightMessage answer =
            desk.operator()
                .ask(
                    endpoint,
                    InsightMessage.SERVICE,
                    InsightMessage.CODEC,
                    question.apply(strategy.number()),
                    PATIENCE);
        if (!(answer instanceof InsightMessage.Refusal refusal)) {
          T reading = expected.cast(answer);
          AgedAnswer<T> aged =
              AgedAnswer.of(reading, reading.age(), view.survey(), strategy.lane());
          best = best == null ? aged : AgedAnswer.fresher(best, aged);
          if (!best.isOld(settings)) {
            break;
          }
        } else if (refusal.wrong()) {
          throw new BadInputException(strategy.name() + ": " + refusal.cause());
        } else {
          failures.add(endpoint + ": " + refusal.cause());
        }
      } catch (IOException silent) {
        failures.add(String.valueOf(silent.getMessage()));
      }
    }
    if (best == null) {
      throw new IOException(String.join("; ", failures));
    }
    return new Seen<>(best.value(), best.gaps(settings, strategy.name()));
  }
}
