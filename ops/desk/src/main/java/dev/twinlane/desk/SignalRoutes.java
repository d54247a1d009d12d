package dev.twinlane.desk;

import dev.twinlane.admin.client.ReplicaClient;
import dev.twinlane.admin.client.SignalClient;
import dev.twinlane.admin.health.Health;
import dev.twinlane.desk.http.Refusal;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Response;
import dev.twinlane.desk.http.Route;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.SignalMessage;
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
public final class SignalRoutes {
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final int USUAL_TIMEOUT_SECONDS = 5;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

  private final Desk desk;
  private final SignalWaits waits = new SignalWaits();

  SignalRoutes(Desk desk) {
    this.desk = desk;
  }

  /** A {@link SignalBatch} as its publisher gives it. */
  public record Batch(
      String strategy,
      String source,
      long sequence,
      List<Map<String, String>> signals,
      int timeoutSeconds) {}

  /** The numbers that the strategy sees. A repeat gets the same. */
  record Heard(long first, long last) {}

  /** Of a logged batch, the strategy has heard all but those whose numbers are {@code missed}. */
  record Unheard(String error, long first, long last, List<Long> missed) {}

  List<Route> routes() {
    return List.of(
        Route.signal(MAX_BODY_BYTES, this::publish),
        Route.report("/api/signals", request -> latest()));
  }

  private Response publish(Request request) throws IOException {
    Batch given = Json.parse(request.body(), Batch.class);
    String user = request.user().name();
    if (given.strategy.isBlank()) {
      throw new BadInputException("signals need a strategy");
    } else if (!request.user().mayPublishTo(given.strategy)) {
      throw new Refusal(
          403,
          user + " may send signals only to " + String.join(", ", request.user().strategies()));
    }
    new SignalBatch(0, user, given.source, given.sequence, given.signals).check();
    Duration timeout =
        waits.begin(given.strategy, Timeouts.of(given.timeoutSeconds, USUAL_TIMEOUT_SECONDS));
    try {
      return deliver(request, given, timeout);
    } finally {
      waits.end(given.strategy);
    }
  }

  private Response deliver(Request request, Batch given, Duration timeout) throws IOException {
    long startNs = System.nanoTime();
    SignalDelivery.Logged logged =
        new SignalDelivery(desk, timeout).publish(given, request.user().name());
    Health.StrategyHealth strategy = logged.strategy();
    long last = logged.batch().through();
    long first = last - given.signals.size() + 1;
    List<Long> missed =
        missed(strategy, first, last, timeout.minusNanos(System.nanoTime() - startNs));
    if (missed.isEmpty()) {
      String text = given.strategy + " heard " + numbers(first, last);
      return new Reply(new Heard(first, last), () -> List.of(text), true).to(request);
    } else if (logged.batch().disputed()) {
      throw new Refusal(
          410,
          "%s lacks %s, but was rebuilt since. A former replica may have heard that and sent orders, so check its orders before you send any again"
              .formatted(given.strategy, describe(missed)));
    }
    String why =
        "%s missed %s for good, since it was faulted or retired, or threw on a signal. To send any again, use a new sequence"
            .formatted(given.strategy, describe(missed));
    return Response.of(
        409, Response.JSON, Json.compact(new Unheard(why, first, last, missed)), false);
  }

  private List<Long> missed(Health.StrategyHealth strategy, long first, long last, Duration timeout)
      throws IOException {
    String doubt =
        "it is not known whether %s heard %s, which the log holds"
            .formatted(strategy.name(), numbers(first, last));
    try {
      return new ReplicaClient(desk.operator(), () -> desk.whereabouts(strategy.name()), timeout)
          .ask(
              new SignalMessage.GetMissed(strategy.number(), first, last),
              SignalMessage.Missed.class,
              answer ->
                  answer
                      .numbers()
                      .filter(all -> !all.isEmpty())
                      .map(all -> "missed " + describe(all)))
          .numbers()
          .orElseThrow(() -> new Refusal(410, doubt + ": it has had too many faults since"));
    } catch (IOException silent) {
      throw new IOException(doubt + ": " + silent.getMessage(), silent);
    }
  }

  private static String describe(List<Long> missed) {
    long first = missed.get(0);
    long last = missed.get(missed.size() - 1);
    return last - first < missed.size() ? numbers(first, last) : "signals " + missed;
  }

  private static String numbers(long first, long last) {
    return first == last ? "signal " + last : "signals " + first + " to " + last;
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
    batches.removeIf(batch -> !names.containsKey(batch.strategy()));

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
