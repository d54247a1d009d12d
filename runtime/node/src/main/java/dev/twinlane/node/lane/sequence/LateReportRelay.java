package dev.twinlane.node.lane.sequence;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.io.Tag;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.LateReports;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Passes trades on to the lane to which their strategy has gone. The old lane's leader offers each
 * to both log nodes of the new lane, until one has read it in its log.
 */
public final class LateReportRelay implements LinkHandler {
  static final String SERVICE = "late-reports";

  private static final long REPEAT_NS = 100_000_000L;
  private static final long ALARM_AFTER_NS = 5_000_000_000L;
  private static final int MOST_A_ROUND = 64;
  private static final long MAX_BACKLOG_BYTES = 64 << 10;
  private static final Codec<Message> CODEC = Codec.of(Message.class);

  sealed interface Message {}

  @Tag(1)
  record Offer(int predecessor, LaneChange.LateReport late) implements Message {}

  @Tag(2)
  record Receipt(LaneChange.PassedOn news) implements Message {}

  private final Environment environment;
  private final Topology topology;
  private final Supplier<LaneState> state;
  private final Consumer<Entry> proposer;
  private final Map<String, Dialer> dialers = new HashMap<>();

  /** By strategy, when to say that its reports still wait. */
  private final Map<Integer, Long> alarmAtNs = new HashMap<>();

  private long repeatAtNs;

  public LateReportRelay(
      Environment environment,
      Topology topology,
      Supplier<LaneState> state,
      Consumer<Entry> proposer) {
    this.environment = environment;
    this.topology = topology;
    this.state = state;
    this.proposer = proposer;
    environment.network().listen(SERVICE, Names::isLogNode, this);
  }

  /** Call it on the leader, whose own work comes often enough. */
  public void poll(long nowNs) {
    if (nowNs < repeatAtNs) {
      return;
    }
    repeatAtNs = nowNs + REPEAT_NS;
    List<StrategyRecord> strategies = state.get().strategies();
    for (int i = 0; i < strategies.size(); i++) {
      if (!strategies.get(i).lateReports.waiting().isEmpty()) {
        passOn(strategies.get(i), nowNs);
      }
    }
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    Message message = CODEC.decode(buffer, offset, length);
    if (state.get().version() < LaneChange.FOLLOWED_SINCE) {
      return;
    }
    if (message instanceof Offer offer) {
      take(offer, link);
    } else if (message instanceof Receipt receipt) {
      alarmAtNs.remove(receipt.news.strategy());
      proposer.accept(receipt.news);
    }
  }

  private void take(Offer offer, Link link) {
    StrategyRecord successor = state.get().find(offer.late.strategy());
    if (successor == null) {
      return;
    }
    long taken = successor.lateReports.taken();
    if (offer.late.number() <= taken) {
      CODEC.send(link, new Receipt(new LaneChange.PassedOn(offer.predecessor, taken)));
    } else {
      MalformedException.check(
          Report.fromBytes(offer.late.report()).type.isTrade(), "a late report is no trade");
      proposer.accept(offer.late);
    }
  }

  private void passOn(StrategyRecord strategy, long nowNs) {
    int lane = strategy.crossing.lane();
    if (lane < topology.lanes()) {
      for (Site site : Site.values()) {
        Dialer dialer =
            dialers.computeIfAbsent(
                topology.logNodes().endpoint(site, lane),
                endpoint -> new Dialer(environment, endpoint, SERVICE, this));
        dialer.poll(nowNs);
        offer(strategy, dialer.link());
      }
    }
    if (nowNs >= alarmAtNs.computeIfAbsent(strategy.number(), any -> nowNs + ALARM_AFTER_NS)) {
      alarmAtNs.put(strategy.number(), Long.MAX_VALUE);
      environment.alarm(
          "the books of %s lack a bust or a late fill, until this node reaches it in lane %d"
              .formatted(strategy.deployment.name(), lane));
    }
  }

  private static void offer(StrategyRecord strategy, @Nullable Link link) {
    if (link == null || link.backlogBytes() > MAX_BACKLOG_BYTES) {
      return;
    }
    LateReports reports = strategy.lateReports;
    for (int i = 0; i < Math.min(MOST_A_ROUND, reports.waiting().size()); i++) {
      var late =
          new LaneChange.LateReport(
              strategy.crossing.successor(), reports.passedOn() + i + 1, reports.waiting().get(i));
      CODEC.send(link, new Offer(strategy.number(), late));
    }
  }
}
