package dev.twinlane.trail;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.agrona.ExpandableDirectByteBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Queues of numbers, which take less room the smaller and the more alike they are. Stored, they are
 * the length of each and then all their varints, deflated with a code for each column.
 */
final class Columns {
  private static final int STEP_BYTES = 4096;

  /** A number's first, second and further bytes are unlike each other, so they are kept apart. */
  private static final int PLANES = 3;

  /** A shorter run of bytes is not worth a code of its own. */
  private static final int OWN_CODE_BYTES = 200;

  private final MutableDirectBuffer[] columns;
  private final MutableDirectBuffer lengths = new ExpandableDirectByteBuffer();

  /** Where each column is written or read next. */
  private final int[] cursors;

  Columns(int count) {
    columns = new MutableDirectBuffer[PLANES * count];
    Arrays.setAll(columns, any -> new ExpandableDirectByteBuffer());
    cursors = new int[PLANES * count];
  }

  void rewind() {
    Arrays.fill(cursors, 0);
  }

  void put(int column, long number) {
    long rest = (number << 1) ^ (number >> 63);
    for (int place = 0; place == 0 || rest != 0; place++) {
      int at = plane(column, place);
      long part = rest & 0x7f;
      rest >>>= 7;
      columns[at].putByte(cursors[at]++, (byte) (rest == 0 ? part : part | 0x80));
    }
  }

  long take(int column) {
    long folded = 0;
    byte part = -1;
    for (int place = 0; part < 0; place++) {
      int at = plane(column, place);
      part = columns[at].getByte(cursors[at]++);
      folded |= (part & 0x7fL) << (7 * place);
    }
    return (folded >>> 1) ^ -(folded & 1);
  }

  /** Stores all that was put since the last rewind, and returns where that ends. */
  int store(MutableDirectBuffer to, int offset) {
    for (int i = 0; i < cursors.length; i++) {
      lengths.putInt(i * Integer.BYTES, cursors[i]);
    }
    Deflater deflater = new Deflater();
    deflater.setStrategy(Deflater.FILTERED); // Short repeats are chance here.
    try {
      int end =
          deflate(deflater, view(lengths, 0, cursors.length * Integer.BYTES), to, offset, false);
      for (int i = 0; i < columns.length; i++) {
        end =
            deflate(
                deflater,
                view(columns[i], 0, cursors[i]),
                to,
                end,
                cursors[i] >= OWN_CODE_BYTES || i == columns.length - 1);
      }
      return end;
    } finally {
      deflater.end();
    }
  }

  /** Makes what was stored ready to be taken. */
  void load(MutableDirectBuffer from, int offset, int end) throws DataFormatException {
    Inflater inflater = new Inflater();
    try {
      inflater.setInput(view(from, offset, end - offset));
      inflate(inflater, view(lengths, 0, cursors.length * Integer.BYTES));
      for (int i = 0; i < columns.length; i++) {
        inflate(inflater, view(columns[i], 0, lengths.getInt(i * Integer.BYTES)));
      }
    } finally {
      inflater.end();
    }
    rewind();
  }

  private static int plane(int column, int place) {
    return PLANES * column + Math.min(place, PLANES - 1);
  }

  private static int deflate(
      Deflater deflater, ByteBuffer from, MutableDirectBuffer to, int at, boolean endsCode) {
    deflater.setInput(from);
    int flush = endsCode ? Deflater.SYNC_FLUSH : Deflater.NO_FLUSH;
    int end = at;
    for (int made = STEP_BYTES; made == STEP_BYTES || !deflater.needsInput(); end += made) {
      made = deflater.deflate(view(to, end, STEP_BYTES), flush);
    }
    return end;
  }

  private static void inflate(Inflater inflater, ByteBuffer to) throws DataFormatException {
    while (to.hasRemaining()) {
      if (inflater.inflate(to) == 0) {
        throw new DataFormatException("it ends early");
      }
    }
  }

  private static ByteBuffer view(MutableDirectBuffer buffer, int offset, int length) {
    buffer.checkLimit(offset + length);
    return buffer.byteBuffer().duplicate().clear().slice(offset, length);
  }
}
