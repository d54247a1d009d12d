package dev.twinlane.evidence;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Works out the figures of {@code report.json}. */
final class Figures implements Arrivals.Listener {
  private final Conditions run;
  private final Replayed log;
  private final Span window;
  private final Map<String, Long> ordersByResult = new HashMap<>();
  private long takenInWindow;

  Figures(Conditions run, Replayed log) {
    this.run = run;
    this.log = log;
    window = run.window();
  }

  @Override
  public void onOrder(Arrival.OfOrder order) {
    long timeNs = order.at().timeNs();
    ordersByResult.merge(order.at().result(), 1L, Long::sum);
    takenInWindow += order.taken() && window.contains(timeNs) ? 1 : 0;
  }

  void writeTo(ObjectNode report, WaitFigures waits) {
    writeCounts(report);
    waits.writeTo(report);
    percentiles(report.putObject("sync_us"), run.idleSync().p50Ns(), run.idleSync().p99Ns());
    percentiles(
        report.putObject("log_sync_us"),
        slowestSite(MemberStatus::syncP50Ns),
        slowestSite(MemberStatus::syncP99Ns));
    Conditions.ShaperError shaper = run.shaperError();
    percentiles(report.putObject("shaper_error_us"), shaper.p50Ns(), shaper.p99Ns())
        .put("max", Latencies.toMicros(shaper.maxNs()));
    report.put(
        "state_bytes", log.strategies.stream().mapToLong(Replayed.Deployed::stateBytes).sum());
    report.put(
        "log_bytes_per_tick",
        ratio((double) overLanes(Replayed.Lane::logBytes), overLanes(Replayed.Lane::ticks)));
    report.put("bytes_between_sites", bytesSent(Names::atOppositeSites));
    report
        .putObject("bytes_per_tick")
        .put("between_sites", perTick(Names::atOppositeSites))
        .put("to_witness", perTick((from, to) -> to.equals(Names.WITNESS)))
        .put("from_exchange", perTick((from, to) -> from.equals(Names.EXCHANGE)));
    writeProcesses(report.putObject("processes"));
  }

  private void writeCounts(ObjectNode report) {
    report.put("ticks_sent", run.ticksSent());
    report.put("ticks_logged", overLanes(Replayed.Lane::ticks));
    report.put("deliveries", overLanes(Replayed.Lane::deliveries));
    report.put("ticks_held", log.ticksHeld);
    report.put("ticks_skipped", log.ticksSkipped);
    report.put("strategies", log.strategies.size());
    report.put(
        "faulted_strategies", log.strategies.stream().filter(s -> !s.fault().isEmpty()).count());
    report.put("intents", log.intents.size());
    report.put(
        "cancelled_unsent", intents(intent -> intent.outcome().equals(Words.CANCELLED_UNSENT)));
    report.put("stale_epoch_orders", ordersByResult.getOrDefault(Words.STALE_EPOCH, 0L));
    report.put("too_late_orders", ordersByResult.getOrDefault(Words.TOO_LATE, 0L));
    report.put("duplicate_orders", ordersByResult.getOrDefault(Words.DUPLICATE, 0L));
    report.put("orders_per_second", ratio(takenInWindow * 1e9, window.toNs() - window.fromNs()));
    report.put(
        "tick_caused_share",
        ratio((double) intents(Replayed.Intent::tickCaused), log.intents.size()));
  }

  private @Nullable Double perTick(BiPredicate<String, String> way) {
    Long bytes = bytesSent(way);
    return bytes == null ? null : ratio((double) bytes, run.ticksSent());
  }

  private @Nullable Long bytesSent(BiPredicate<String, String> way) {
    return run.processes().entrySet().stream()
        .flatMap(
            from ->
                from.getValue().sentBytes().entrySet().stream()
                    .filter(to -> way.test(from.getKey(), to.getKey())))
        .map(Map.Entry::getValue)
        .reduce(Long::sum)
        .orElse(null);
  }

  private void writeProcesses(ObjectNode into) {
    Map<String, Long> stateByWorker = new HashMap<>();
    for (Replayed.Deployed strategy : log.strategies) {
      for (Site site : Site.values()) {
        stateByWorker.merge(strategy.workerAt(site), strategy.stateBytes(), Long::sum);
      }
    }
    for (Map.Entry<String, Conditions.Usage> process : new TreeMap<>(run.processes()).entrySet()) {
      ObjectNode usage =
          into.putObject(process.getKey())
              .put("cpu_seconds", process.getValue().cpuSeconds())
              .put("peak_memory_bytes", process.getValue().peakMemoryBytes());
      if (stateByWorker.containsKey(process.getKey())) {
        usage.put("state_bytes", stateByWorker.get(process.getKey()));
      }
    }
  }

  private static ObjectNode percentiles(ObjectNode into, long p50Ns, long p99Ns) {
    return into.put("p50", Latencies.toMicros(p50Ns)).put("p99", Latencies.toMicros(p99Ns));
  }

  private long slowestSite(ToLongFunction<MemberStatus> figure) {
    return run.members().stream()
        .filter(member -> !member.node().equals(Names.WITNESS))
        .map(Conditions.Member::status)
        .mapToLong(figure)
        .max()
        .orElse(0);
  }

  private long overLanes(ToLongFunction<Replayed.Lane> figure) {
    return log.lanes.stream().mapToLong(figure).sum();
  }

  private long intents(Predicate<Replayed.Intent> which) {
    return log.intents.stream().filter(which).count();
  }

  private static @Nullable Double ratio(double amount, long per) {
    return per <= 0 ? null : amount / per;
  }
}
