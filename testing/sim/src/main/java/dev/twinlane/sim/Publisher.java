package dev.twinlane.sim;

import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.SignalMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.SignalBatch;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Sends one strategy signals for as long as faults go on. Each batch goes to both sites, and some
 * go again after their answer, so copies arrive at every stage.
 */
final class Publisher {
  private static final long RETRY_NS = 50 * World.MILLISECOND_NS;

  private final Stage stage;
  private final Dice dice;
  private final Deployment strategy;
  private final long endNs;
  private long sequence;

  private Publisher(Stage stage, Dice dice, Deployment strategy, long endNs) {
    this.stage = stage;
    this.dice = dice;
    this.strategy = strategy;
    this.endNs = endNs;
  }

  static void start(Stage stage, Dice dice, long durationNs) {
    long endNs = stage.world.nowNs() + durationNs;
    stage.plan.deployments().forEach(one -> new Publisher(stage, dice, one, endNs).sendNext());
  }

  private void sendNext() {
    sequence++;
    List<Map<String, String>> signals =
        IntStream.range(0, dice.between(1, 4))
            .mapToObj(i -> Map.of("id", strategy.name() + "/" + sequence + "/" + i))
            .toList();
    var batch = new SignalBatch(strategy.strategy(), "research", "model", sequence, signals);
    long gapNs = dice.anyScale(10 * World.MILLISECOND_NS, World.SECOND_NS);
    for (Site site : Site.values()) {
      sendAfter(gapNs, site, batch);
    }
  }

  private void sendAfter(long delayNs, Site site, SignalBatch batch) {
    if (stage.world.nowNs() + delayNs < endNs) {
      String endpoint = Names.endpoint(Names.logNode(site), strategy.lane());
      stage.world.after(
          delayNs,
          () ->
              stage.operator.askApart(
                  endpoint,
                  new SignalMessage.Publish(batch),
                  reply -> onReply(site, batch, reply)));
    }
  }

  private void onReply(Site site, SignalBatch batch, AdminMessage reply) {
    if (reply instanceof SignalMessage.Signalled done) {
      stage.checks.facts().signals().onConfirmed(batch, done.through());
      stage.events.count(
          batch.sequence() == sequence ? "signals confirmed" : "signals confirmed again");
      askWhatWasMissed(site, batch, done.through());
      if (dice.oneIn(3)) {
        sendAfter(dice.anyScale(World.MILLISECOND_NS, World.SECOND_NS), site, batch);
      }
      if (batch.sequence() == sequence) {
        sendNext();
      }
    } else if (batch.sequence() == sequence) {
      // Even a refusal passes: the strategy may not be deployed yet.
      sendAfter(RETRY_NS, site, batch);
    }
  }

  private void askWhatWasMissed(Site site, SignalBatch batch, long last) {
    String worker = Names.worker(site, stage.checks.facts().host(batch.strategy()));
    stage.operator.askApart(
        Names.endpoint(worker, strategy.lane()),
        new SignalMessage.GetMissed(batch.strategy(), last - batch.signals().size() + 1, last),
        reply -> {
          if (reply instanceof SignalMessage.Missed answer) {
            List<Long> missed = answer.numbers().orElseThrow();
            stage.checks.facts().signals().onAnswered(batch, last, missed);
            stage.events.count(missed.isEmpty() ? "signals heard" : "signals missed");
          } else if (stage.world.nowNs() < endNs) {
            stage.world.after(RETRY_NS, () -> askWhatWasMissed(site.other(), batch, last));
          }
        });
  }
}
