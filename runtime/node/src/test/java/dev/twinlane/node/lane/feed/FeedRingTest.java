package dev.twinlane.node.lane.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.SymbolTable;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FeedRingTest {
  private final FeedRing ring = new FeedRing(4 << 10);
  private final UnsafeBuffer bytes = new UnsafeBuffer(new byte[1000]);
  private final FeedItem item = new FeedItem();

  @Test
  void findsOnlyWhatItHolds() {
    for (long i = 0; i < 100; i++) {
      ring.add(10 * i, 10 * i + 7, bytes, 0, 8);
    }
    for (int sequence = 0; sequence < 1010; sequence++) {
      boolean held = sequence >= 840 && sequence < 1000 && sequence % 10 < 7;
      assertThat(ring.find(sequence)).isEqualTo(held ? sequence / 10 : FeedRing.NONE);
    }

    ring.add(900, 901, bytes, 0, 8);

    assertThat(ring.find(900)).isEqualTo(100);
    assertThat(ring.find(890)).isEqualTo(FeedRing.NONE);
  }

  /** Regression for FD1. */
  @ParameterizedTest
  @MethodSource("longestMessages")
  void theSmallestRingGivesBackTheLongestMessages(StreamMessage message) {
    FeedRing smallest = new FeedRing(FeedRing.LEAST_BYTES);
    byte[] sent = StreamMessage.CODEC.toBytes(message);

    for (int entry = 0; entry < 20; entry++) {
      smallest.add(entry, entry + 1, new UnsafeBuffer(sent), 0, sent.length);

      assertThat(smallest.read(entry, item)).isTrue();
      assertThat(Arrays.copyOf(item.buffer.byteArray(), item.length)).isEqualTo(sent);
    }
  }

  static Stream<Named<StreamMessage>> longestMessages() {
    Map<Integer, Lineage.Split> splits = new TreeMap<>();
    for (int i = 1; i <= SymbolTable.MOST_SYMBOLS; i++) {
      splits.put(Ticks.MAX_SYMBOLS - i, new Lineage.Split(Sequences.MAX_DAYS, 100_000, 99_999));
    }
    return Stream.of(
        Named.of(
            "restated quotes", new StreamMessage.Repeated(new byte[Ticks.at(0, Ticks.MAX_COUNT)])),
        Named.of(
            "an open", new StreamMessage.Session(Long.MAX_VALUE, Long.MAX_VALUE, true, splits)));
  }

  @Test
  void readerAtTheOldestEntryNeverTakesOneThatIsBeingOverwritten() {
    CompletableFuture<Void> reader = CompletableFuture.runAsync(() -> readOldEntries(200_000));
    for (long entry = 0; !reader.isDone(); entry++) {
      bytes.setMemory(0, lengthOf(entry), (byte) entry);
      ring.add(entry, entry + 1, bytes, 0, lengthOf(entry));
    }
    assertThat(reader).isCompleted();
  }

  private void readOldEntries(int wanted) {
    for (int taken = 0, tries = 0; taken < wanted; tries++) {
      long entry = ring.count() - 1 - tries % 10;
      if (ring.read(entry, item)) {
        taken++;
        assertThat(item.first).isEqualTo(entry);
        assertThat(item.length).isEqualTo(lengthOf(entry));
        assertThat(item.buffer.getByte(0))
            .isEqualTo(item.buffer.getByte(item.length - 1))
            .isEqualTo((byte) entry);
      }
    }
  }

  private static int lengthOf(long entry) {
    return 1 + (int) (entry * 337 % 1000);
  }
}
