package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.insight.StateDump;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import dev.twinlane.node.admin.InsightMessage;
import java.util.function.Function;
import org.agrona.DirectBuffer;

/** Answers {@link InsightMessage} for the replicas of one lane. */
final class InsightService implements LinkHandler {
  private static final InsightMessage NO_REPLICA =
      new InsightMessage.Refusal(WorkerReport.NO_REPLICA.refusal(), false);

  private final Replicas replicas;

  private InsightService(Replicas replicas) {
    this.replicas = replicas;
  }

  static void listen(Environment environment, Replicas replicas) {
    environment
        .network()
        .listen(InsightMessage.SERVICE, Names::mayOperate, new InsightService(replicas));
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    InsightMessage request = InsightMessage.CODEC.decode(buffer, offset, length);
    if (request instanceof InsightMessage.GetNotes get) {
      answer(
          link,
          get.strategy(),
          one ->
              new InsightMessage.Notes(
                  one.position(),
                  WorkerReport.age(one, replicas::exchangeTimeNs),
                  one.log().lines(),
                  one.gauges().readings()));
    } else if (request instanceof InsightMessage.GetState get) {
      answer(link, get.strategy(), one -> state(one, get));
    } else {
      throw new MalformedException("expected a request for a strategy's notes or state");
    }
  }

  private InsightMessage state(Replica replica, InsightMessage.GetState get) {
    try {
      return new InsightMessage.State(
          replica.position(),
          WorkerReport.age(replica, replicas::exchangeTimeNs),
          StateDump.of(replica.state(), get.name(), get.from()));
    } catch (BadInputException wrong) {
      return new InsightMessage.Refusal(String.valueOf(wrong.getMessage()), true);
    }
  }

  private void answer(Link link, int strategy, Function<Replica, InsightMessage> look) {
    ReplicaSlot slot = replicas.find(strategy);
    if (slot == null || !slot.mayAnswer()) {
      InsightMessage.CODEC.send(link, NO_REPLICA);
    } else if (slot.busy()) {
      slot.whenStill(() -> answer(link, strategy, look));
    } else {
      InsightMessage.CODEC.send(link, slot.read(look).orElse(NO_REPLICA));
    }
  }
}
