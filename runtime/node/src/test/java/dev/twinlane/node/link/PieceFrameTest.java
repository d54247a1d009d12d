package dev.twinlane.node.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.MalformedException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.concurrent.UnsafeBuffer;

class PieceFrameTest {
  private static final String HASH = "ab".repeat(32);

  @Property(seed = "1", tries = 300)
  void aPieceReadsAsEncodedAndAnyDamageIsRefusedOrHarmless(@ForAll long seed) {
    Random random = new Random(seed);
    long offset = (long) random.nextInt(1 << 19) * DataMessage.PIECE_BYTES;
    byte[] content = new byte[1 + random.nextInt(DataMessage.PIECE_BYTES)];
    random.nextBytes(content);
    byte[] frame =
        DataMessage.CODEC.toBytes(
            new DataMessage.Piece(HASH, offset + content.length, offset, content));
    PieceFrame piece = PieceFrame.read(new UnsafeBuffer(frame), 0, frame.length);
    ByteBuffer copy = ByteBuffer.allocate(DataMessage.PIECE_BYTES);
    piece.copyContent(copy);
    assertThat(List.of(piece.hash(), piece.offset(), copy))
        .containsExactly(HASH, offset, ByteBuffer.wrap(content));

    int cut = random.nextInt(frame.length);
    assertThatThrownBy(() -> PieceFrame.read(new UnsafeBuffer(frame), 0, cut))
        .isInstanceOf(MalformedException.class);
    frame[random.nextInt(PieceFrame.CONTENT_AT)] ^= (byte) (1 << random.nextInt(8));
    try {
      PieceFrame damaged = PieceFrame.read(new UnsafeBuffer(frame), 0, frame.length);
      assertThat(damaged.hash()).matches("[0-9a-f]{64}");
      assertThat(damaged.offset()).isBetween(0L, damaged.bytes() - content.length);
    } catch (MalformedException refused) {
      assertThat(refused).hasMessageContaining("piece");
    }
  }
}
