package dev.twinlane.exchange;

import static dev.twinlane.exchange.Rig.SECOND;
import static dev.twinlane.exchange.Rig.fence;
import static dev.twinlane.exchange.Rig.frame;
import static dev.twinlane.exchange.Rig.idle;
import static dev.twinlane.exchange.Rig.order;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.twinlane.api.Side;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.io.Names;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Submission;
import dev.twinlane.wire.VenueMessage;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BadPeerTest {
  private final Rig rig = Rig.plain();

  @ParameterizedTest
  @CsvSource({
    "north.log,orders",
    "operator,orders",
    "witness,feed",
    "north.worker1,feed",
    "south.worker1,reports",
    "north.log,control",
    "north.worker1,control"
  })
  void eachServiceAdmitsOnlyItsOwnKindOfNode(String node, String service) {
    Peer peer = rig.dial(node, service).agent();

    assertThat(rig.world.tryRunUntil(peer::connected, SECOND)).isFalse();
  }

  @Test
  void aMalformedOrderClosesItsLinkAndLeavesNoTrace() {
    Order noSuchStrategy = idle(1);
    noSuchStrategy.strategy = -1;
    byte[] noSuchKind = frame(5, idle(1));
    noSuchKind[65] = 9;
    List<byte[]> frames =
        List.of(
            Arrays.copyOf(frame(5, idle(1)), Submission.BYTES - 1),
            noSuchKind,
            frame(5, noSuchStrategy),
            frame(5, idle(-1)),
            frame(-1, idle(1)),
            VenueMessage.CODEC.toBytes(new VenueMessage.Login(1, 1)),
            VenueMessage.CODEC.toBytes(new VenueMessage.Echo(1, 1, 0)),
            new byte[] {99});
    for (byte[] frame : frames) {
      FakeEndpoint<Peer> emitter = rig.emitter("north.worker1");
      emitter.call(peer -> peer.send(frame));
      rig.runMs(5);
      assertThat(emitter.agent().closes).isEqualTo(1);
    }

    assertThat(rig.node.alarms()).hasSameSizeAs(frames);
    assertThat(rig.seen).isEmpty();
  }

  @Test
  void anOrderBeforeTheLoginIsMalformed() {
    FakeEndpoint<Peer> emitter = rig.connect("north.worker1", VenueMessage.SERVICE);
    fence(emitter, 5);
    rig.runMs(5);

    assertThat(rig.node.alarms()).singleElement().asString().contains("before the login");
  }

  @Test
  void damagedFramesNeverStopTheExchange() {
    rig.open();
    fence(rig.emitter("south.worker1"), 5);
    List<FakeEndpoint<Peer>> readers =
        List.of(
            rig.connect("north.log", StreamMessage.FEED),
            rig.connect("north.log", StreamMessage.REPORTS));
    FakeEndpoint<Peer> emitter = rig.emitter("north.worker1");
    FakeEndpoint<Peer> operator = rig.connect(Names.OPERATOR, ExchangeControl.SERVICE);
    Random random = new Random(1);
    for (int i = 0; i < 1500; i++) {
      byte[] order = resealed(damaged(frame(5, order(i, Side.SELL, 50, 900_000)), random));
      emitter.call(peer -> peer.send(order));
      sendDamaged(
          operator, ExchangeControl.CODEC.toBytes(new ExchangeControl.GetStatus(true)), random);
      for (FakeEndpoint<Peer> reader : readers) {
        sendDamaged(
            reader, StreamMessage.CODEC.toBytes(new StreamMessage.Subscribe(i, i + 9)), random);
      }
      rig.runMs(20);
    }
    rig.node.restart();

    assertThat(rig.status().nextReportSequence()).isGreaterThan(300);
    assertThat(rig.ask(new ExchangeControl.WriteCsv(), ExchangeControl.CsvWritten.class).rows())
        .isEqualTo(rig.seen.size());
  }

  private static void sendDamaged(FakeEndpoint<Peer> from, byte[] frame, Random random) {
    from.call(peer -> peer.send(damaged(frame, random)));
  }

  private static byte[] damaged(byte[] frame, Random random) {
    frame[random.nextInt(frame.length)] = (byte) random.nextInt();
    return frame;
  }

  /** Lets an order's odd values past the check of its seal. */
  private static byte[] resealed(byte[] frame) {
    Submission parsed = new Submission();
    Throwable unused = catchThrowable(() -> parsed.read(new UnsafeBuffer(frame), 0, frame.length));
    int sealAt = frame.length - Long.BYTES;
    System.arraycopy(frame(parsed.epoch, parsed.order), sealAt, frame, sealAt, Long.BYTES);
    return frame;
  }
}
