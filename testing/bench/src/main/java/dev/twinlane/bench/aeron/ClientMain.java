package dev.twinlane.bench.aeron;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.market.Market;
import dev.twinlane.market.MarketConfig;
import io.aeron.Aeron;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.driver.MediaDriver;
import io.aeron.exceptions.AeronException;
import io.aeron.logbuffer.Header;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.HdrHistogram.Histogram;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The process that holds the relay and the feed. It prints the {@link System#nanoTime} of the open,
 * which on Linux all processes share, and writes the report.
 */
final class ClientMain implements EgressListener {
  /** The exit code when the wrong member won the first election. */
  static final int WRONG_LEADER = 3;

  private static final long SECOND_NS = 1_000_000_000;
  private static final long PATIENCE_NS = 60 * SECOND_NS;
  private static final long CONNECT_TRY_NS = 3 * SECOND_NS;
  private static final long LEAD_NS = SECOND_NS / 20;

  private final Scenario scenario;
  private @Nullable Replies replies;
  private long openNs;
  private int newLeaders;

  private ClientMain(Scenario scenario) {
    this.scenario = scenario;
  }

  /** Arguments: the scenario, the first leader, the layout, the report, a directory in memory. */
  public static void main(String[] arguments) throws IOException {
    Child.tieToParent();
    Scenario scenario = Scenario.load(Path.of(arguments[0]));
    Layout layout = Layout.parse(arguments[2]);
    LinkRelay relay = new LinkRelay(layout, scenario.links());
    ClientMain client = new ClientMain(scenario);
    AeronCluster cluster = client.connect(layout, arguments[4]);
    client.warmUp(cluster);
    if (cluster.leaderMemberId() != Place.valueOf(arguments[1]).ordinal()) {
      System.err.println("the leader is " + Place.values()[cluster.leaderMemberId()].label());
      Runtime.getRuntime().halt(WRONG_LEADER);
    }
    Files.writeString(
        Path.of(arguments[3]), client.measure(cluster, relay).toPrettyString() + "\n");
    Runtime.getRuntime().halt(0);
  }

  @Override
  public void onMessage(
      long session, long timestamp, DirectBuffer tick, int offset, int length, Header header) {
    if (replies != null) {
      replies.onReply(tick.getLong(offset), System.nanoTime() - openNs);
    }
  }

  @Override
  public void onNewLeader(long session, long term, int leader, String endpoints) {
    newLeaders++;
    System.err.println(Instant.now() + " new leader: " + Place.values()[leader].label());
  }

  private AeronCluster connect(Layout layout, String directory) {
    MediaDriver.launch(
        new MediaDriver.Context()
            .aeronDirectoryName(directory)
            .errorHandler(Throwable::printStackTrace));
    Aeron aeron = Aeron.connect(new Aeron.Context().aeronDirectoryName(directory));
    long startNs = System.nanoTime();
    while (true) {
      try {
        return AeronCluster.connect(
            new AeronCluster.Context()
                .aeron(aeron)
                .egressListener(this)
                .egressChannel("aeron:udp?term-length=1m|endpoint=" + layout.egress())
                .ingressEndpoints(layout.ingresses())
                .messageTimeoutNs(CONNECT_TRY_NS));
      } catch (AeronException noLeaderYet) {
        if (System.nanoTime() - startNs > PATIENCE_NS) {
          throw noLeaderYet;
        }
      }
    }
  }

  /** Sends ticks at the scenario's mean rate for a while, so that the open finds compiled code. */
  private void warmUp(AeronCluster cluster) {
    double ticksPerSecond =
        (double) scenario.venue().ticks() * SECOND_NS / (double) scenario.durationNs();
    play(cluster, MarketConfig.steady(1, ticksPerSecond), Tuning.warmUpNs(), () -> {});
  }

  private ObjectNode measure(AeronCluster cluster, LinkRelay relay) {
    Runnable announce =
        () -> {
          newLeaders = 0;
          relay.takeLateness();
          System.out.println(openNs);
        };
    ObjectNode report = JsonNodeFactory.instance.objectNode().put("name", scenario.name());
    play(cluster, scenario.venue().market(), scenario.durationNs(), announce)
        .writeTo(report, !scenario.faults().isEmpty());
    report.put("new_leaders", newLeaders);
    report.put("last_leader", Place.values()[cluster.leaderMemberId()].label());
    Histogram lateNs = relay.takeLateness();
    report
        .putObject("shaper_error_us")
        .put("p50", lateNs.getValueAtPercentile(50) / 1000)
        .put("p99", lateNs.getValueAtPercentile(99) / 1000)
        .put("max", lateNs.getMaxValue() / 1000);
    return report;
  }

  private Replies play(
      AeronCluster cluster, MarketConfig config, long durationNs, Runnable beforeOpen) {
    // A market is quickest when asked in order, so sending and receiving each have their own.
    Market sent = Market.load(config, scenario.seed(), durationNs);
    Market answered = Market.load(config, scenario.seed(), durationNs);
    Replies these =
        new Replies(
            answered, sent.ticksBefore(durationNs), scenario.ticksPerOrder(), scenario.measure());
    Feed feed = new Feed(cluster, sent, these);
    replies = these;
    openNs = System.nanoTime() + LEAD_NS;
    beforeOpen.run();
    feed.play(openNs, durationNs + PATIENCE_NS);
    return these;
  }
}
