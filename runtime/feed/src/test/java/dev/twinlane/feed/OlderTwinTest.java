package dev.twinlane.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.World;
import dev.twinlane.feed.book.ItchWriter;
import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.feed.mold.MoldReceiver;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.wire.Ticks;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OlderTwinTest {
  private record Host(Environment environment) implements Agent {
    @Override
    public long poll(long nowNs) {
      return Long.MAX_VALUE;
    }
  }

  @ParameterizedTest
  @CsvSource({"4, 4, 5", "5, 5, 0", "5, 4, 0", "4, 5, 5"})
  void onlyBesideItDoesAHiddenTradeProveAQuote(int twinAtTheLoss, int twinLater, long bidSize) {
    World world = new World(1);
    var host = world.start("north.log/0", Host::new);
    world.runFor(Rig.MS);
    Environment own = host.agent().environment();
    FeedSettings settings =
        new FeedSettings(ZoneOffset.UTC, List.of("AAA"), List.of(), Rig.ACCESS, Rig.ACCESS);
    Tape tape = new Tape(64, 1);
    TickNumberer numberer = new TickNumberer(own, settings, tape, new VenueDays(own, ""));
    MoldReceiver receiver = new MoldReceiver(64, numberer);
    numberer.onTwinsVersion(twinAtTheLoss);
    numberer.onLoss(9);
    receiver.moveTo("MONDAY    ", 9);
    ByteBuffer packet =
        MoldPacket.start(ByteBuffer.allocate(200), "MONDAY    ", 9, 2)
            .put(new ItchWriter().add(1, 'B', 5, "AAA", 100).hiddenTrade(2, "AAA", 99).bytes());
    receiver.take(new UnsafeBuffer(packet), 0, packet.position());
    Tape quotes = tape.quotesAt(tape.next()).restated(1);
    quotes.encode(1, 1, Long.MAX_VALUE);
    long lineage = numberer.state().lineage();

    numberer.onTwinsVersion(twinLater);

    assertThat(Ticks.size(quotes.run.getLong(Ticks.at(0, 0) + Long.BYTES))).isEqualTo(bidSize);
    assertThat(numberer.state().lineage() == lineage)
        .as("whether the numbering goes on")
        .isEqualTo(twinAtTheLoss == twinLater);
  }
}
