package dev.twinlane.log;

import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.log.frame.Frames;
import java.util.List;
import java.util.Random;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A scripted second endpoint on a node stands in for a peer that is stale or misconfigured. */
class SessionTest {
  private static final PeerMessage.Hello HELLO =
      new PeerMessage.Hello(PeerMessage.VERSION, 7, 0, 42);

  private final Cluster cluster = Cluster.running(1);
  private final List<String> alarms = cluster.node(SOUTH).alarms();

  @Test
  void peerOfAnotherClusterOrVersionIsTurnedAway() {
    FakeEndpoint<Caller> caller = caller("north.log/x");
    for (PeerMessage hello :
        List.of(
            new PeerMessage.Hello(PeerMessage.VERSION, 8, 0, 1),
            new PeerMessage.Hello(99, 7, 0, 1))) {
      send(caller, PeerMessage.CODEC.toBytes(hello));
      cluster.runMs(100);
    }

    assertThat(alarms)
        .satisfiesExactly(
            alarm -> assertThat(alarm).contains("another cluster"),
            alarm -> assertThat(alarm).contains("version 99"));
    assertUnharmed();
  }

  @Test
  void workerCannotJoinTheLog() {
    FakeEndpoint<Caller> caller = caller("north.worker1/0");

    assertThat(caller.agent().dialer.link()).isNull();
    assertUnharmed();
  }

  @Test
  void linkThatIsNotConfirmedIsNeverRead() {
    FakeEndpoint<Caller> earlier = caller("north.log/x");
    send(earlier, PeerMessage.CODEC.toBytes(HELLO));
    cluster.runMs(10);
    PeerMessage.Hello answer = earlier.agent().answer;

    send(earlier, Puppet.numbers(Frames.BEAT, 50, 0, 0, 0));
    cluster.runMs(10);

    assertThat(answer).isNotNull();
    assertThat(alarms).hasSize(1);
    assertUnharmed();
  }

  @Test
  void earlierLifeCannotConfirmOnceALaterOneIsAnswered() {
    FakeEndpoint<Caller> earlier = caller("north.log/x");
    send(earlier, PeerMessage.CODEC.toBytes(HELLO));
    cluster.runMs(10);
    Link held = earlier.agent().dialer.link();
    FakeEndpoint<Caller> later = caller("north.log/y");
    send(later, PeerMessage.CODEC.toBytes(HELLO));
    cluster.runMs(10);
    send(
        later,
        PeerMessage.CODEC.toBytes(new PeerMessage.Confirm(later.agent().answer.incarnation())));
    cluster.runMs(10);

    assertThat(earlier.agent().dialer.link()).isNotSameAs(held);
  }

  @Test
  void malformedFramesOnATakenLinkCloseItAndHarmNothing() {
    FakeEndpoint<Caller> caller = caller("north.log/x");
    Random random = new Random(1);
    for (int i = 0; i < 60; i++) {
      cluster.await(() -> caller.agent().dialer.link() != null);
      caller.agent().answer = null;
      send(caller, PeerMessage.CODEC.toBytes(HELLO));
      cluster.await(() -> caller.agent().answer != null);
      send(
          caller,
          PeerMessage.CODEC.toBytes(new PeerMessage.Confirm(caller.agent().answer.incarnation())));
      byte[] frame = new byte[1 + random.nextInt(200)];
      if (i % 2 == 0) {
        random.nextBytes(frame);
      }
      frame[0] = (byte) (i % 3 == 0 ? Frames.FIRST_CONTROL + i % 7 : i % Frames.FORWARD);
      send(caller, frame);
      cluster.runMs(200);
    }

    assertThat(alarms).hasSizeGreaterThan(50);
    assertUnharmed();
  }

  private void assertUnharmed() {
    cluster.awaitProgress();
    assertThat(cluster.leads(SOUTH, 0)).isTrue();
    assertThat(cluster.log(NORTH).term()).isLessThan(50);
    cluster.checkHistory();
  }

  private FakeEndpoint<Caller> caller(String endpoint) {
    FakeEndpoint<Caller> caller = cluster.world.start(endpoint, Caller::new);
    cluster.runMs(20);
    return caller;
  }

  private static void send(FakeEndpoint<Caller> caller, byte[] frame) {
    caller.call(agent -> agent.dialer.link().send(new UnsafeBuffer(frame), 0, frame.length));
  }

  private static final class Caller implements Agent, LinkHandler {
    final Dialer dialer;
    PeerMessage.Hello answer;

    Caller(Environment environment) {
      dialer = new Dialer(environment, "south.log/0", "log-0", this);
    }

    @Override
    public long poll(long nowNs) {
      return dialer.poll(nowNs);
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
      if (Codec.tag(buffer, offset) == PeerMessage.CODEC.tagOf(PeerMessage.Hello.class)) {
        answer = (PeerMessage.Hello) PeerMessage.CODEC.decode(buffer, offset, length);
      }
    }
  }
}
