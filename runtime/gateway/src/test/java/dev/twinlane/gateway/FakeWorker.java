package dev.twinlane.gateway;

import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Submission;
import dev.twinlane.wire.VenueMessage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Emits by the rules of a real worker, but has no lease and learns that it was replaced only by
 * replaying the next grant. It cancels no intent for its age, which leaves that to the gateway.
 */
final class FakeWorker implements Agent, LinkHandler {
  private final FakeLane lane;
  private final Dialer dialer;
  private final Map<Integer, Emitter> emitters = new TreeMap<>();
  private boolean echoed;
  private long pingAtNs;

  private static final class Emitter {
    final FakeLane.Grant grant;
    boolean fenceSent;
    long decidedId;
    VenueMessage.@Nullable Inherited inherited;

    Emitter(FakeLane.Grant grant) {
      this.grant = grant;
    }
  }

  FakeWorker(Environment environment, Site site, FakeLane lane) {
    this.lane = lane;
    dialer =
        new Dialer(environment, Rig.TOPOLOGY.gatewayEndpoint(site), VenueMessage.SERVICE, this);
  }

  boolean connected() {
    return echoed;
  }

  void take(FakeLane.Grant grant) {
    emitters.put(grant.strategy(), new Emitter(grant));
  }

  void cancelAll(int strategy) {
    cancel(strategy, CancelScope.ALL);
  }

  void cancel(int strategy, CancelScope scope) {
    VenueMessage.CODEC.send(dialer.link(), new VenueMessage.CancelAll(strategy, scope));
  }

  void halt(int strategy) {
    VenueMessage.CODEC.send(dialer.link(), new VenueMessage.Halted(strategy));
  }

  @Override
  public long poll(long nowNs) {
    Link link = dialer.link();
    if (link != null) {
      emitters.values().forEach(emitter -> emit(link, emitter));
    }
    if (nowNs >= pingAtNs) {
      pingAtNs = nowNs + 10 * Rig.MS;
      VenueMessage.CODEC.send(link, new VenueMessage.Ping(nowNs));
    }
    return Math.min(nowNs + 2 * Rig.MS, dialer.poll(nowNs));
  }

  private void emit(Link link, Emitter emitter) {
    FakeLane.Grant grant = emitter.grant;
    FakeLane.Strategy strategy = lane.strategy(grant.strategy());
    if (!emitter.fenceSent) {
      emitter.fenceSent = true;
      for (Order order : strategy.outbox.values()) {
        VenueMessage.CODEC.send(
            link, new VenueMessage.Declare(grant.epoch(), OrderBytes.of(order)));
      }
      VenueMessage.CODEC.send(
          link,
          new VenueMessage.Fence(
              grant.strategy(), grant.epoch(), FakeLane.SERIES, "maker-" + grant.strategy()));
    }
    VenueMessage.Inherited inherited = emitter.inherited;
    if (strategy.fencedEpoch < grant.epoch() || inherited == null) {
      return;
    }
    for (Order order : List.copyOf(strategy.outbox.tailMap(emitter.decidedId, false).values())) {
      if (!strategy
          .epochs
          .subSet(grant.epoch() + 1, Math.max(grant.epoch() + 1, OrderIds.position(order.id)))
          .isEmpty()) {
        return;
      }
      emitter.decidedId = order.id;
      if (inherited.awaits(order)) {
        continue;
      } else if (inherited.overtakes(order)) {
        lane.cancelUnsent(grant, order.id);
        continue;
      }
      Submission submission = new Submission();
      submission.epoch = grant.epoch();
      submission.order.copyFrom(order);
      submission.seal(order);
      UnsafeBuffer frame = new UnsafeBuffer(new byte[Submission.BYTES]);
      submission.write(frame, 0);
      link.send(frame, 0, Submission.BYTES);
    }
  }

  @Override
  public void onOpen(Link link) {
    VenueMessage.CODEC.send(link, new VenueMessage.Login(Rig.TOPOLOGY.clusterId(), 0));
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    VenueMessage message = VenueMessage.CODEC.decode(buffer, offset, length);
    if (message instanceof VenueMessage.TooLate late) {
      lane.cancelUnsent(new FakeLane.Grant(late.strategy(), late.epoch()), late.id());
    } else if (message instanceof VenueMessage.Revoked revoked) {
      lane.release(new FakeLane.Grant(revoked.strategy(), revoked.epoch()));
    } else if (message instanceof VenueMessage.Inherited inherited) {
      Emitter emitter = emitters.get(inherited.strategy());
      if (emitter != null && emitter.grant.epoch() == inherited.epoch()) {
        emitter.inherited = inherited;
      }
    } else {
      echoed = true;
    }
  }

  @Override
  public void onClose(Link link) {
    echoed = false;
    emitters.values().forEach(emitter -> lane.release(emitter.grant));
    emitters.clear();
  }
}
