package dev.twinlane.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.World;
import dev.twinlane.feed.book.ItchWriter;
import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.feed.mold.MoldReceiver;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OlderTwinTest {
  private record Host(Environment environment) implements Agent {
    @Override
    public long poll(long nowNs) {
      return Long.MAX_VALUE;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itGetsPlainOrdersAndSharesNoNumberingWithOtherTicks(boolean knownBeforeTheLoss) {
    World world = new World(1);
    var host = world.start("north.log/0", Host::new);
    world.runFor(Rig.MS);
    Environment own = host.agent().environment();
    FeedSettings settings =
        new FeedSettings(ZoneOffset.UTC, List.of("AAA"), List.of(), Rig.ACCESS, Rig.ACCESS);
    TickNumberer numberer =
        new TickNumberer(own, settings, new Tape(64, 1), new VenueDays(own, ""));
    MoldReceiver receiver = new MoldReceiver(64, numberer);
    numberer.onTwinsVersion(knownBeforeTheLoss ? 3 : 4);
    numberer.onLoss(9);
    receiver.moveTo("MONDAY    ", 9);
    ByteBuffer packet =
        MoldPacket.start(ByteBuffer.allocate(200), "MONDAY    ", 9, 2)
            .put(new ItchWriter().add(1, 'B', 5, "AAA", 100).execute(1, 2).bytes());
    receiver.take(new UnsafeBuffer(packet), 0, packet.position());
    long lineage = numberer.state().lineage();

    numberer.onTwinsVersion(3);

    assertThat(numberer.saveBooks(3))
        .isEqualTo(
            ByteBuffer.allocate(21)
                .put((byte) 0)
                .putLong(1)
                .putInt(0)
                .putInt(100)
                .putInt(3)
                .array());
    assertThat(numberer.state().lineage() == lineage).isEqualTo(knownBeforeTheLoss);
  }
}
