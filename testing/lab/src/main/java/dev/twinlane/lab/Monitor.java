package dev.twinlane.lab;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.lab.faults.Timeline;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.wire.Sequences;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Looks at a running cluster at a steady pace, records what it sees, and shows progress. */
final class Monitor implements Closeable {
  private static final long RESOURCES_EVERY_NS = 2_000_000_000L;
  private static final long SETTLE_NS = 60_000_000_000L;
  private static final long QUIET_NS = 1_000_000_000L;

  /** One look. The exchange was asked first, and is absent if it did not answer. */
  record Look(long askedNs, Optional<ExchangeControl.Status> exchange, Survey survey) {
    /** Returns the nodes that answered, for at least one lane. */
    Set<String> answering() {
      return Stream.of(
              Readiness.members(survey).keySet().stream(),
              survey.workers().keySet().stream(),
              exchange.stream().map(status -> Names.EXCHANGE))
          .flatMap(Function.identity())
          .map(Names::nodeOf)
          .collect(Collectors.toSet());
    }
  }

  private final Operator operator;
  private final ExchangeDesk desk;
  private final Timeline timeline;
  private final Console console;
  private final long progressEveryNs;
  private final Samples samples;
  private long lookedNs;
  private long resourcesAtNs;
  private long progressAtNs;

  Monitor(
      Samples samples,
      Operator operator,
      Timeline timeline,
      Console console,
      long progressEveryNs) {
    this.operator = operator;
    this.desk = new ExchangeDesk(operator);
    this.timeline = timeline;
    this.console = console;
    this.progressEveryNs = progressEveryNs;
    this.progressAtNs = progressEveryNs;
    this.samples = samples;
  }

  /** Looks {@code gapNs} after the last look, and waits up to {@code patience} for slow nodes. */
  Look look(long gapNs, Duration patience) throws IOException, InterruptedException {
    timeline.sleepUntil(lookedNs + gapNs);
    lookedNs = timeline.nowNs();
    Optional<ExchangeControl.Status> exchange = desk.status(false, patience);
    long timeNs = timeline.nowNs();
    Look look = new Look(timeNs, exchange, operator.survey(patience));
    samples.addStatus(look);
    if (timeNs >= resourcesAtNs) {
      resourcesAtNs = timeNs + RESOURCES_EVERY_NS;
      samples.addResources(timeNs);
    }
    if (timeNs >= progressAtNs) {
      progressAtNs = (timeNs / progressEveryNs + 1) * progressEveryNs;
      console.progress(describe(look));
    }
    return look;
  }

  /** Waits until nothing has been pending for a while. Returns why not, if time runs out. */
  String settle(Settling settling) throws IOException, InterruptedException {
    if (console.failure().isEmpty()) {
      console.progress("The market has closed. Waiting for the last orders and reports.");
    }
    long deadlineNs = timeline.nowNs() + SETTLE_NS;
    long busyAtNs = timeline.nowNs();
    while (console.failure().isEmpty()) {
      Look look = look(QUIET_NS / 5, Duration.ofSeconds(1));
      String pending =
          look.exchange()
              .map(exchange -> settling.pending(exchange, look.survey()))
              .orElse("the exchange does not answer");
      if (!pending.isEmpty()) {
        busyAtNs = timeline.nowNs();
        if (busyAtNs > deadlineNs) {
          return pending;
        }
      } else if (timeline.nowNs() - busyAtNs >= QUIET_NS) {
        break;
      }
    }
    return console.failure();
  }

  @Override
  public void close() throws IOException {
    samples.close();
  }

  private static String describe(ExchangeControl.Status exchange) {
    return String.format(
        Locale.ROOT,
        "%,d ticks, %,d reports%s",
        exchange.ticksSent(),
        Sequences.number(exchange.nextReportSequence()),
        exchange.day() > 1 ? " on day " + exchange.day() : "");
  }

  private String describe(Look look) {
    List<StatusMessage.StrategyStatus> strategies =
        Readiness.strategies(look.survey, operator.config().topology());
    Function<Site, Long> trading =
        site ->
            strategies.stream()
                .filter(s -> s.trading() && s.emitter().equals(site.label()))
                .count();
    String market = look.exchange.map(Monitor::describe).orElse("the exchange does not answer");
    return "strategies trading from north: %d, from south: %d; standbys ready: %d; %s"
        .formatted(
            trading.apply(Site.NORTH),
            trading.apply(Site.SOUTH),
            strategies.stream().filter(StatusMessage.StrategyStatus::standbyReady).count(),
            market);
  }
}
