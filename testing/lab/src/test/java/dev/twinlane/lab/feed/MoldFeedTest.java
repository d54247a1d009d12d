package dev.twinlane.lab.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.evidence.MeterTable;
import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.lab.scenario.Scenario;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class MoldFeedTest {
  private static final int TICKS = 20_000;
  private static final Scenario SCENARIO =
      Scenario.parse(
          """
          duration = "100ms"
          [exchange]
          feed = "moldudp64"
          [market]
          symbols = 100
          rates = [{ from = "0s", ticks_per_second = 200000, orders_per_second = 1 }]
          [[strategies]]
          kind = "twap"
          """,
          Path.of("feeds.toml"));

  @TempDir Path directory;

  @Test
  void feedsShareTheTicksRepeatThemAndAdmitToBeingLate() throws Exception {
    try (StandIns standIns = new StandIns(SCENARIO, 2)) {
      standIns.open(-TimeUnit.SECONDS.toNanos(5));
      while (standIns.receivers.stream().mapToLong(line -> line.next - 1).sum() < 4 * TICKS) {
        standIns.receivers.forEach(StandIns.Receiver::drain);
        Thread.sleep(1);
      }

      assertThat(standIns.receivers)
          .allMatch(line -> line.messages > 0 && line.longestBytes <= 1400);
      assertThat(repeated(standIns, 0) + repeated(standIns, 1)).isEqualTo(TICKS);
      MoldFeed.writeTallies(standIns.feeds, (site, index) -> site.label(), directory);
      List<String> rows = Files.readAllLines(directory.resolve(MeterTable.FEED.file));
      assertThat(rows.subList(1, rows.size()))
          .hasSize(4)
          .allMatch(row -> row.matches(".*th,(\\d{4,}),\\1,\\d{10,}"));
      assertThat(standIns.failures).isEmpty();
    }
  }

  @Test
  void aRingRepeatsOnlyWhatItStillHolds() {
    PacketRing ring = new PacketRing(10_000);
    for (int number = 1; number <= 5000; number++) {
      ring.dueAt(number / 70, number / 70);
      ring.add(ByteBuffer.allocate(22).putShort((short) 20).putInt(number).array(), 0, 22);
    }
    ring.flush();

    for (int from = 1; from <= 5001; from++) {
      ByteBuffer answer = ring.repeat(from, 100, ring.count(), ByteBuffer.allocate(1400));
      int count = answer.getChar(MoldPacket.COUNT_AT);
      int whole = Math.min(62, 5001 - from);
      assertThat(count).isIn(from < 4500 ? 0 : whole, from < 4700 ? 0 : whole);
      for (int i = 0; i < count; i++) {
        assertThat(answer.getInt(MoldPacket.HEADER_BYTES + 22 * i + 2)).isEqualTo(from + i);
      }
    }
  }

  /** Asks North's server for a feed's whole session, and returns how many messages that has. */
  private static long repeated(StandIns standIns, int feed) throws IOException {
    ByteBuffer packet = ByteBuffer.allocate(2000);
    long next = 1;
    try (DatagramChannel asker = DatagramChannel.open()) {
      asker.connect(StandIns.address(standIns.settings.get(feed).north().rerequest().get(0)));
      do {
        asker.write(MoldPacket.start(packet, "LAB       ", next, 1000).flip());
        assertThat(asker.read(packet.clear())).isLessThanOrEqualTo(1400);
        next += packet.getChar(MoldPacket.COUNT_AT);
      } while (packet.getChar(MoldPacket.COUNT_AT) > 0);
    }
    return next - 1;
  }
}
