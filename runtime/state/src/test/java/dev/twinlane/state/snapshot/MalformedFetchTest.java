package dev.twinlane.state.snapshot;

import static dev.twinlane.state.snapshot.Twins.NORTH;
import static dev.twinlane.state.snapshot.Twins.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.Observer;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A peer that garbles frames may spoil a fetch, but not stop a node or change a result. */
final class MalformedFetchTest {
  private static final int BYTES = 300_000;

  @Property(seed = "5", tries = 400)
  void garbledFramesGiveTheRightSnapshotOrNone(@ForAll long seed) {
    Twins twins = new Twins(seed, BYTES);
    SplittableRandom random = new SplittableRandom(seed);
    int[] harmed = {0};
    FakeEndpoint<Owner> south = twins.startTrusting(SOUTH, 500);
    FakeEndpoint<Owner> north = twins.start(NORTH);
    twins.world.observe(
        new Observer() {
          @Override
          public void onReceive(Route route, DirectBuffer buffer, int offset, int length) {
            if (harmed[0] == 0 || random.nextInt(4) == 0) {
              int at =
                  offset + random.nextInt(random.nextBoolean() ? length : Math.min(length, 16));
              ((MutableDirectBuffer) buffer).putByte(at, (byte) random.nextInt(256));
              harmed[0]++;
            }
          }
        });
    assertThat(twins.restore(north, true)).isIn(0L, 500L);

    twins.world.observe(new Observer() {});
    assertThat(twins.restore(north, true)).isEqualTo(500);
    assertThat(twins.rebootAndRestore(south)).isEqualTo(500);
  }

  @Test
  void serverDropsALinkThatBreaksTheProtocol() {
    Header header = new Header(1, Owner.STRATEGY, BYTES, 500, 0, Proof.TWINS);
    for (FetchMessage message :
        List.of(
            new FetchMessage.Read(0, header, -FetchMessage.PIECE_BYTES),
            new FetchMessage.Read(0, header, 8),
            new FetchMessage.Read(0, header, 100L * FetchMessage.PIECE_BYTES),
            new FetchMessage.Offer(0, header))) {
      assertThat(alarmsAfterSending(FetchMessage.CODEC.toBytes(message), 1)).hasSize(1);
    }
    byte[] read = FetchMessage.CODEC.toBytes(new FetchMessage.Read(0, header, 0));
    assertThat(alarmsAfterSending(read, FetchMessage.WINDOW)).isEmpty();
    assertThat(alarmsAfterSending(read, 1000)).hasSize(1);
    assertThat(alarmsAfterSending(Arrays.copyOf(read, 9), 1)).hasSize(1);
  }

  @Test
  void fetcherGivesUpOnATwinThatSendsNonsense() {
    byte[] unaskedPiece = {FetchMessage.PIECE_TAG, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0};
    byte[] wrongSize =
        FetchMessage.CODEC.toBytes(
            new FetchMessage.Offer(
                1, new Header(1, Owner.STRATEGY, Long.MAX_VALUE, 5, 0, Proof.TWINS)));
    for (byte[] reply : List.of(new byte[] {0}, new byte[] {99}, unaskedPiece, wrongSize)) {
      Twins twins = new Twins(1, BYTES);
      twins.world.start(
          SOUTH + "/0",
          env -> {
            LinkHandler answer = (link, buffer, offset, length) -> send(link, reply);
            env.network().listen(FetchMessage.SERVICE, NORTH::equals, answer);
            return nowNs -> Long.MAX_VALUE;
          });
      FakeEndpoint<Owner> north = twins.start(NORTH);
      assertThat(twins.restore(north, true)).isZero();
      assertThat(north.node().alarms()).isNotEmpty();
    }
  }

  private static List<String> alarmsAfterSending(byte[] frame, int times) {
    Twins twins = new Twins(1, BYTES);
    FakeEndpoint<Owner> south = twins.startTrusting(SOUTH, 500);
    LinkHandler sender =
        new LinkHandler() {
          @Override
          public void onOpen(Link link) {
            for (int i = 0; i < times; i++) {
              send(link, frame);
            }
          }

          @Override
          public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {}
        };
    twins.world.start(
        NORTH + "/0", env -> new Dialer(env, south.name(), FetchMessage.SERVICE, sender));
    twins.world.runFor(20 * World.MILLISECOND_NS);
    return south.node().alarms();
  }

  private static void send(Link link, byte[] frame) {
    link.send(new UnsafeBuffer(frame), 0, frame.length);
  }
}
