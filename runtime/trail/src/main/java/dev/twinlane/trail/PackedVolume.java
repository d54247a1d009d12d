package dev.twinlane.trail;

import java.io.IOException;
import java.util.zip.DataFormatException;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableDirectByteBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The form of a volume that is written to a data disk, where room decides how long trading outlasts
 * a full archive. It has a {@link TrailFile}'s header with the length of the entries inverted, its
 * own length, and the {@link Columns} that {@link FieldPredictor} fills. Its reader makes the index
 * again.
 */
final class PackedVolume {
  static final int LENGTH_AT = TrailFile.HEADER_BYTES;
  private static final int HEADER_BYTES = LENGTH_AT + Integer.BYTES;

  /** Shorter volumes have too little to guess from, and lose much to their last page. */
  static final int LEAST_VOLUME_BYTES = 512 << 10;

  final MutableDirectBuffer packed = new ExpandableDirectByteBuffer();
  private final Columns columns = new Columns(FieldPredictor.COLUMNS);

  static boolean isPacked(DirectBuffer header) {
    return header.getInt(TrailFile.ENTRY_BYTES_AT) < 0;
  }

  /** Fills {@link #packed} from a sealed image, and returns its length. */
  int pack(MutableDirectBuffer image) {
    copyHeader(image, packed);
    columns.rewind();
    FieldPredictor.pack(image, columns);
    int length = columns.store(packed, HEADER_BYTES);
    packed.putInt(LENGTH_AT, length);
    return length;
  }

  /** Makes the sealed image again from {@link #packed}. */
  void unpack(MutableDirectBuffer image) throws IOException {
    try {
      columns.load(packed, HEADER_BYTES, packed.getInt(LENGTH_AT));
    } catch (DataFormatException e) {
      throw new Pages.Damage(0, "it cannot be unpacked: " + e.getMessage());
    }
    copyHeader(packed, image);
    FieldPredictor.unpack(columns, image);
    TrailFileBuilder.addIndex(image);
  }

  private static void copyHeader(DirectBuffer from, MutableDirectBuffer to) {
    to.putBytes(0, from, 0, TrailFile.HEADER_BYTES);
    to.putInt(TrailFile.ENTRY_BYTES_AT, ~from.getInt(TrailFile.ENTRY_BYTES_AT));
  }
}
