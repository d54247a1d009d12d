package dev.twinlane.gateway.serve;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.GatewayClock;
import dev.twinlane.gateway.log.GatewayLog;
import dev.twinlane.gateway.log.Proposer;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Submission;
import dev.twinlane.wire.VenueMessage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.DirectBuffer;

/**
 * The order connections of a site's workers. An emitter lives no longer than its link, so closing
 * the links makes good whatever input or answer was lost.
 */
public final class WorkerLinks implements LinkHandler {
  private final GatewayLog replica;
  private final GatewayClock clock;
  private final List<FixSettings> venues;
  private final Map<Link, VenueMessage.Login> logins = new LinkedHashMap<>();

  /** By strategy, the link that brought its highest fence. */
  private final Map<Integer, Fenced> emitters = new HashMap<>();

  /** The halts that are not on their way to the log. */
  private final Set<Input.Halt> haltsDue = new LinkedHashSet<>();

  private final Submission submission = new Submission();
  private final Intake intake;

  private record Fenced(Link link, long epoch) {}

  public WorkerLinks(GatewayLog replica, GatewayClock clock, List<FixSettings> venues) {
    this.venues = venues;
    this.replica = replica;
    this.clock = clock;
    intake = new Intake(replica, clock);
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    if (Codec.tag(buffer, offset) == Submission.TAG) {
      submission.read(buffer, offset, length);
      MalformedException.check(submission.order.id >= 0, "an order's ID is negative");
      checkStrategy(link, submission.order.strategy);
      if (keeps(link)) {
        intake.add(link, submission.epoch, submission.order);
      }
      return;
    }
    VenueMessage message = VenueMessage.CODEC.decode(buffer, offset, length);
    if (message instanceof VenueMessage.Ping ping) {
      // A clock that is slow would make old books and old intents look young.
      if (replica.current() && !replica.proposer().busy() && !intake.isFull() && clock.isSure()) {
        long dayEndedNs = replica.state().feed().dayEndedNs();
        long mayOpenNs = !replica.state().feed().isOpen() ? replica.state().timeNs() : 0;
        VenueMessage.CODEC.send(
            link,
            new VenueMessage.Echo(ping.sentNs(), clock.timeNs(), dayEndedNs, true, mayOpenNs));
      }
    } else if (message instanceof VenueMessage.Fence fence) {
      onFence(link, fence);
    } else if (message instanceof VenueMessage.Declare intent) {
      onDeclare(link, intent);
    } else if (message instanceof VenueMessage.CancelAll all) {
      checkStrategy(link, all.strategy());
      haltsDue.add(new Input.Halt(all.strategy(), all.scope(), all.asOfNs()));
    } else if (message instanceof VenueMessage.Halted halted) {
      checkStrategy(link, halted.strategy());
      haltsDue.add(new Input.Halt(halted.strategy(), CancelScope.NONE));
    } else if (message instanceof VenueMessage.Login login) {
      checkRange(login.clusterId(), OrderIds.CLUSTER_IDS, "a login's cluster is out of range");
      checkRange(login.lane(), OrderIds.MAX_LANES, "a login's lane is out of range");
      MalformedException.check(logins.put(link, login) == null, "a second login on one link");
    } else {
      throw new MalformedException("only the gateway sends an answer");
    }
  }

  @Override
  public void onClose(Link link) {
    logins.remove(link);
    intake.drop(link);
    emitters.values().removeIf(fenced -> fenced.link.equals(link));
  }

  /** A halt is told only once, so it outlasts a tenure. */
  public void poll(long nowNs) {
    while (replica.proposer().joined() && !haltsDue.isEmpty()) {
      Input.Halt halt = haltsDue.iterator().next();
      haltsDue.remove(halt);
      coverWhatItOvertakes(halt);
      replica
          .proposer()
          .propose(
              halt,
              new Proposer.Outcome() {
                @Override
                public void onApplied(String refusal) {}

                @Override
                public void onLost() {
                  haltsDue.add(halt);
                }
              });
    }
    intake.poll(nowNs);
  }

  /**
   * What waits in the intake would go out after a halt, so it goes back as a queue does. A strategy
   * that is only late keeps its intents, and its halt is repeated behind them.
   */
  private void coverWhatItOvertakes(Input.Halt halt) {
    GatewayState state = replica.state();
    if (!intake.hasCausedBy(halt.strategy(), halt.untilNs(state.timeNs()))) {
      return;
    } else if (halt.cancels() == CancelScope.QUOTES) {
      intake.addBehind(halt);
    } else {
      state
          .admission()
          .nameOf(halt.strategy())
          .ifPresent(name -> replica.proposer().propose(new Input.Recall(name, CancelScope.NONE)));
    }
  }

  public void onAnswer(VenueMessage.Answer answer) {
    Fenced emitter = emitters.get(answer.strategy());
    if (emitter != null && emitter.epoch == answer.epoch()) {
      VenueMessage.CODEC.send(emitter.link, (VenueMessage) answer);
    }
  }

  public void closeAll() {
    logins.keySet().forEach(Link::close);
    logins.keySet().forEach(intake::drop);
    logins.clear();
    emitters.clear();
  }

  private void onDeclare(Link link, VenueMessage.Declare intent) {
    MalformedException.check(intent.order().length == Order.BYTES, "a declared intent is no order");
    checkStrategy(link, OrderBytes.read(intent.order()).strategy);
    if (keeps(link) && replica.state().mayLackWrites()) {
      replica.proposer().propose(new Input.Declare(intent.epoch(), intent.order()));
    }
  }

  private void onFence(Link link, VenueMessage.Fence fence) {
    VenueMessage.Login login = checkStrategy(link, fence.strategy());
    checkRange(fence.series(), OrderIds.CLUSTER_IDS, "a fence's series is out of range");
    emitters.merge(
        fence.strategy(),
        new Fenced(link, fence.epoch()),
        (old, next) -> next.epoch > old.epoch ? next : old);
    int series = OrderIds.series(login.clusterId(), fence.series());
    if (!keeps(link)) {
      return;
    }
    replica
        .proposer()
        .propose(
            new Input.Fence(
                login.lane(),
                fence.strategy(),
                fence.epoch(),
                series,
                fence.name(),
                venues.stream().map(one -> one.orders().profileNumbersOf(fence.name())).toList()));
  }

  /** Closes the link, and returns false, unless there is a tenure to take what it brings. */
  private boolean keeps(Link link) {
    if (!replica.proposer().joined()) {
      link.close();
      onClose(link);
    }
    return replica.proposer().joined();
  }

  private VenueMessage.Login checkStrategy(Link link, int strategy) {
    checkRange(strategy, OrderIds.MAX_STRATEGIES, "no such strategy number");
    VenueMessage.Login login = logins.get(link);
    if (login == null) {
      throw new MalformedException("a fence or an order came before the login");
    }
    return login;
  }

  private static void checkRange(int value, int bound, String cause) {
    MalformedException.check(value >= 0 && value < bound, cause);
  }
}
