package dev.twinlane.fakes;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.SmallFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class WorldTest {
  private final World world = new World(1);
  private final FakeEndpoint<Peer> server = world.start("b/0", Peer::new);
  private final FakeEndpoint<Peer> client = world.start("a", Peer::new);

  @Test
  void framesArriveInOrderDespiteJitter() {
    connect();
    world.network().delay("a", "b", MILLISECOND_NS, 20 * MILLISECOND_NS);
    for (int i = 0; i < 100; i++) {
      send(i);
      world.runFor(MILLISECOND_NS);
    }
    world.runFor(SECOND_NS);
    assertThat(server.agent().heard).hasSize(100).isSorted();
  }

  @Test
  void cutHoldsFramesAsBacklogAndTheyOutliveTheirSender() {
    connect();
    world.network().cutOneWay("a", "b");
    send(1);
    world.runFor(SECOND_NS);
    world.network().setSocketBytes(0);
    assertThat(client.agent().link.backlogBytes()).isPositive();
    world.network().setSocketBytes(1000);
    client.call(peer -> peer.link.close());
    client.node().powerLoss();
    assertThat(server.agent().heard).isEmpty();
    world.network().healAll();
    world.runFor(SECOND_NS);
    assertThat(server.agent().heard).containsExactly(1);
    assertThat(server.agent().closes).isEqualTo(1);
  }

  @Test
  void idleLinkStaysOpenAndSilentOneCloses() {
    connect();
    world.runFor(60 * SECOND_NS);
    server.node().powerLoss();
    world.runFor(9 * SECOND_NS);
    assertThat(client.agent().closes).isZero();
    world.runFor(2 * SECOND_NS);
    assertThat(client.agent().closes).isEqualTo(1);
  }

  @Test
  void crashedNodeResetsAndRefuses() {
    connect();
    server.node().crash();
    connect();
    assertThat(client.agent().closes).isEqualTo(2);
  }

  @Test
  void pauseCanFallBetweenDecidingAndSending() {
    connect();
    world.observe(
        new Observer() {
          @Override
          public void onSend(Route route, DirectBuffer buffer, int offset, int length) {
            client.node().pause();
          }
        });
    send(1);
    world.runFor(SECOND_NS);
    assertThat(server.agent().heard).isEmpty();
    client.node().resume();
    world.runFor(SECOND_NS);
    assertThat(server.agent().heard).containsExactly(1);
  }

  @Test
  void pauseInsideRoundMovesTheClockForTheRestOfIt() {
    long beforeNs = client.agent().environment.nowNs();
    client.node().pauseFor(SECOND_NS);
    assertThat(client.agent().environment.nowNs()).isEqualTo(beforeNs + SECOND_NS);
    world.runFor(2 * SECOND_NS);
    assertThat(client.agent().environment.nowNs()).isEqualTo(beforeNs + 2 * SECOND_NS);
    assertThat(client.node().paused()).isFalse();
  }

  @Test
  void powerLossInsideJobLeavesOldOrNewSmallFile() throws IOException {
    Set<Byte> seen = new TreeSet<>();
    for (int calls = 0; calls < 40; calls++) {
      SmallFiles.write(client.disk(), "f", new byte[] {1});
      client.node().afterDiskCalls(calls % 8, client.node()::powerLoss);
      client.call(peer -> peer.save(2));
      world.runFor(SECOND_NS);
      seen.add(SmallFiles.read(client.disk(), "f").orElseThrow()[0]);
      client.node().restart();
    }
    assertThat(seen).containsExactly((byte) 1, (byte) 2);
  }

  @Test
  void stalledJobWaitsAndFailedSyncStopsTheNode() {
    client.node().stallDisk(true);
    client.node().data().failSyncs(true);
    client.call(peer -> peer.save(1));
    world.runFor(SECOND_NS);
    assertThat(client.node().up()).isTrue();
    client.node().stallDisk(false);
    world.runFor(SECOND_NS);
    assertThat(client.node().failure()).containsInstanceOf(IOException.class);
  }

  @Test
  void unexpectedExceptionEndsTheRun() {
    world.start("c", environment -> nowNs -> Long.parseLong("x"));
    assertThatThrownBy(() -> world.runFor(1)).hasCauseInstanceOf(NumberFormatException.class);
    assertThat(world.node("c").up()).isFalse();
  }

  @Test
  void agentThatPollsAtOnceSeesItsDriftingClockAdvance() {
    List<Long> times = new ArrayList<>();
    world.node("c").setDriftPpm(100_000);
    world.start("c", environment -> nowNs -> times.add(nowNs) ? nowNs : 0);
    world.runFor(SECOND_NS);
    assertThat(times).isSorted().doesNotHaveDuplicates();
    assertThat(times.get(times.size() - 1) - times.get(0))
        .isBetween(1_099_000_000L, 1_100_000_000L);
  }

  private void connect() {
    client.call(peer -> peer.environment.network().connect("b/0", "echo", peer));
    world.runFor(SECOND_NS);
  }

  private void send(int value) {
    UnsafeBuffer frame = new UnsafeBuffer(new byte[Integer.BYTES]);
    frame.putInt(0, value);
    client.call(peer -> peer.link.send(frame, 0, Integer.BYTES));
  }

  private static final class Peer implements Agent, LinkHandler {
    final Environment environment;
    final List<Integer> heard = new ArrayList<>();
    Link link;
    int closes;

    Peer(Environment environment) {
      this.environment = environment;
      environment.network().listen("echo", "a"::equals, this);
    }

    void save(int value) {
      environment
          .background("save")
          .submit(
              () -> {
                SmallFiles.write(environment.disk(), "f", new byte[] {(byte) value});
                return value;
              },
              heard::add);
    }

    @Override
    public long poll(long nowNs) {
      return Long.MAX_VALUE;
    }

    @Override
    public void onOpen(Link opened) {
      link = opened;
    }

    @Override
    public void onFrame(Link from, DirectBuffer buffer, int offset, int length) {
      heard.add(buffer.getInt(offset));
    }

    @Override
    public void onClose(Link closed) {
      closes++;
    }
  }
}
