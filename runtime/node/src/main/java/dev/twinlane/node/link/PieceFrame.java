package dev.twinlane.node.link;

import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** An encoded {@link DataMessage.Piece}, handled in place so that gigabytes make no garbage. */
public record PieceFrame(DirectBuffer buffer, int start, int length) {
  public static final int TAG = DataMessage.CODEC.tagOf(DataMessage.Piece.class);

  private static final Pattern HASH = Pattern.compile("[0-9a-f]{64}");
  private static final int HASH_CHARS = 64;
  private static final DataMessage EXAMPLE =
      new DataMessage.Piece("0".repeat(HASH_CHARS), 0, 0, new byte[0]);
  private static final int HASH_AT = DataMessage.CODEC.offsetOf(EXAMPLE, "hash") + Integer.BYTES;
  private static final int BYTES_AT = DataMessage.CODEC.offsetOf(EXAMPLE, "bytes");
  private static final int OFFSET_AT = DataMessage.CODEC.offsetOf(EXAMPLE, "offset");
  public static final int CONTENT_AT =
      DataMessage.CODEC.offsetOf(EXAMPLE, "content") + Integer.BYTES;

  /** Throws {@link MalformedException} unless the frame is a whole piece in a possible place. */
  public static PieceFrame read(DirectBuffer buffer, int start, int length) {
    PieceFrame piece = new PieceFrame(buffer, start, length);
    MalformedException.check(
        length > CONTENT_AT
            && Codec.tag(buffer, start) == TAG
            && HASH.matcher(piece.hash()).matches()
            && piece.bytes() <= DataMessage.MAX_BYTES
            && isPlace(piece.offset(), piece.bytes())
            && length - CONTENT_AT
                == Math.min(DataMessage.PIECE_BYTES, piece.bytes() - piece.offset()),
        "expected a piece of a data set");
    return piece;
  }

  /** Returns whether a piece starts at {@code offset} of a data set of so many bytes. */
  public static boolean isPlace(long offset, long bytes) {
    return offset >= 0 && offset < bytes && offset % DataMessage.PIECE_BYTES == 0;
  }

  /** Writes all that comes before the content, and returns the frame's length. */
  public static int putHeader(
      MutableDirectBuffer frame, String hash, long bytes, long offset, int contentBytes) {
    DataMessage.CODEC.encode(new DataMessage.Piece(hash, bytes, offset, new byte[0]), frame, 0);
    frame.putInt(CONTENT_AT - Integer.BYTES, contentBytes);
    return CONTENT_AT + contentBytes;
  }

  public String hash() {
    return buffer.getStringWithoutLengthAscii(start + HASH_AT, HASH_CHARS);
  }

  public long bytes() {
    return buffer.getLong(start + BYTES_AT);
  }

  long offset() {
    return buffer.getLong(start + OFFSET_AT);
  }

  /** Leaves {@code into} ready to be read. */
  void copyContent(ByteBuffer into) {
    buffer.getBytes(start + CONTENT_AT, into.clear(), length - CONTENT_AT);
    into.flip();
  }
}
