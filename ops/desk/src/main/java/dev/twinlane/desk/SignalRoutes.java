package dev.twinlane.desk;

import dev.twinlane.admin.client.SignalClient;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.StrategyState;
import dev.twinlane.desk.http.Refusal;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Route;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.Json;
import dev.twinlane.wire.SignalBatch;
import dev.twinlane.wire.SignalEntry;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Takes publishers' signals to the log, and lists each strategy's latest. */
public record SignalRoutes(Desk desk) {
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final int USUAL_TIMEOUT_SECONDS = 5;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

  /** A {@link SignalBatch} as its publisher gives it. */
  public record Batch(
      String strategy,
      String source,
      long sequence,
      List<Map<String, String>> signals,
      int timeoutSeconds) {}

  /** The numbers that the strategy sees. A repeat gets the same. */
  record Logged(long first, long last) {}

  List<Route> routes() {
    return List.of(
        Route.signal(MAX_BODY_BYTES, this::publish),
        Route.report("/api/signals", request -> latest()));
  }

  private Reply publish(Request request) throws IOException {
    Batch given = Json.parse(request.body(), Batch.class);
    String user = request.user().name();
    if (given.strategy.isBlank()) {
      throw new BadInputException("signals need a strategy");
    } else if (!request.user().mayPublishTo(given.strategy)) {
      throw new Refusal(
          403,
          user + " may send signals only to " + String.join(", ", request.user().strategies()));
    }
    Duration timeout = Timeouts.of(given.timeoutSeconds, USUAL_TIMEOUT_SECONDS);
    View view = viewOf(given.strategy);
    Health.StrategyHealth strategy = view.strategy(given.strategy, desk.config().topology());
    var batch =
        new SignalBatch(strategy.number(), user, given.source, given.sequence, given.signals);
    long last =
        new SignalClient(desk.operator(), timeout)
            .publish(strategy.lane(), batch, isFaulted(view, strategy));
    long first = last - given.signals.size() + 1;
    String text =
        given.strategy
            + ": logged "
            + (first == last ? "signal " : "signals " + first + " to ")
            + last;
    return new Reply(new Logged(first, last), () -> List.of(text), true);
  }

  /** Only a refusal waits for a fresh look at the cluster. */
  private View viewOf(String name) {
    View last = desk.views().last();
    boolean takesSignals =
        last.health().strategies().stream()
            .anyMatch(one -> one.name().equals(name) && !isFaulted(last, one));
    return takesSignals ? last : desk.views().fresh();
  }

  /** The replica that is furthest has the word. The other may be cut off, or fail to load. */
  private static boolean isFaulted(View view, Health.StrategyHealth strategy) {
    return strategy.risk().restraints().contains(StrategyState.FAULTED.label())
        && view.survey().workers().values().stream()
            .flatMap(worker -> worker.replicas().stream())
            .filter(replica -> replica.strategy() == strategy.number())
            .max(Comparator.comparingLong(replica -> replica.position()))
            .filter(replica -> !replica.problem().isEmpty())
            .isPresent();
  }

  private Reply latest() {
    View view = desk.views().latest();
    SignalClient client = new SignalClient(desk.operator(), READ_TIMEOUT);
    List<SignalEntry.Published> batches = new ArrayList<>();
    List<String> gaps = new ArrayList<>();
    for (int lane = 0; lane < desk.config().topology().lanes(); lane++) {
      try {
        batches.addAll(
            client.latest(
                view.survey()
                    .leader(lane)
                    .orElseThrow(() -> new IOException("no leader"))
                    .getKey()));
      } catch (IOException | BadInputException silent) {
        gaps.add("no leader of lane " + lane + " answers");
      }
    }
    Map<Integer, String> names = new HashMap<>();
    view.health().strategies().forEach(one -> names.put(one.number(), one.name()));
    batches.sort(Comparator.comparingLong(SignalEntry.Published::timeNs).reversed());
    Listing listing = new Listing("strategy signals time publisher source sequence values", gaps);
    for (SignalEntry.Published last : batches) {
      listing.add(
          names.get(last.strategy()),
          last.through(),
          last.timeNs() == 0 ? null : Instant.EPOCH.plusNanos(last.timeNs()).toString(),
          last.publisher(),
          last.source(),
          last.sequence(),
          last.latest());
    }
    return listing.reply("signals");
  }
}
