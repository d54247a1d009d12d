package dev.twinlane.feed.mold;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MoldReceiverTest {
  private static final String SESSION = "MONDAY    ";
  private static final int A_PACKET = 32;

  private final List<Long> heard = new ArrayList<>();
  private final MoldReceiver receiver =
      new MoldReceiver(
          1024,
          messages -> {
            for (int i = 0; i < messages.count(); i++) {
              heard.add(messages.packet().getLong(messages.offset(i)));
            }
          });

  @BeforeEach
  void begin() {
    receiver.begin(SESSION);
  }

  @Test
  void aBurstIsTakenAtOnceAndPassedOnOverManyRounds() {
    offer(1, 32_000);
    offer(1, 32_000);

    assertThat(heard).hasSize(MoldReceiver.MESSAGES_A_ROUND);
    assertThat(receiver.lacking()).isZero();
    int rounds = 0;
    for (; receiver.hasBacklog(); rounds++) {
      receiver.endRound();
    }
    assertThat(rounds).isEqualTo(32_000 / MoldReceiver.MESSAGES_A_ROUND + 1);
    assertThat(heard).isEqualTo(LongStream.rangeClosed(1, 32_000).boxed().toList());
  }

  @Test
  void newBooksGoOnFromTheMiddleOfThePacketsThatWereHeld() {
    receiver.hold(true);
    offer(1, 320);
    receiver.endRound();
    receiver.moveTo(SESSION, 101);
    assertThat(heard).isEmpty();

    receiver.hold(false);
    receiver.endRound();
    assertThat(heard).isEqualTo(LongStream.rangeClosed(101, 320).boxed().toList());
  }

  @Test
  void packetsThatOverlapAndComeInAnyOrderArePassedOnOnceAndInOrder() {
    Random random = new Random(1);
    for (int packets = 0; packets < 20_000; packets++) {
      offer(2 + random.nextInt(10_000), A_PACKET);
    }
    assertThat(heard).isEmpty();
    offer(1, A_PACKET);
    while (receiver.hasBacklog()) {
      receiver.endRound();
    }

    assertThat(receiver.missing()).isZero();
    assertThat(receiver.lacking()).isZero();
    assertThat(heard).isEqualTo(LongStream.range(1, receiver.next()).boxed().toList());
  }

  private void offer(long from, int count) {
    ByteBuffer packet = ByteBuffer.allocate(1400);
    for (long first = from; first < from + count; first += A_PACKET) {
      MoldPacket.start(packet, SESSION, first, A_PACKET);
      for (int i = 0; i < A_PACKET; i++) {
        packet.putShort((short) Long.BYTES).putLong(first + i);
      }
      receiver.take(new UnsafeBuffer(packet), 0, packet.position());
    }
  }
}
