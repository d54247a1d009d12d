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

  private final MutableDirectBuffer[] columns;
  private final MutableDirectBuffer lengths = new ExpandableDirectByteBuffer();

  /** Where each column is written or read next. */
  private final int[] cursors;

  Columns(int count) {
    columns = new MutableDirectBuffer[count];
    Arrays.setAll(columns, any -> new ExpandableDirectByteBuffer());
    cursors = new int[count];
  }

  void rewind() {
    Arrays.fill(cursors, 0);
  }

  void put(int column, long number) {
    long rest = (number << 1) ^ (number >> 63);
    for (; rest >>> 7 != 0; rest >>>= 7) {
      columns[column].putByte(cursors[column]++, (byte) (rest | 0x80));
    }
    columns[column].putByte(cursors[column]++, (byte) rest);
  }

  long take(int column) {
    long folded = 0;
    byte part = -1;
    for (int shift = 0; part < 0; shift += 7) {
      part = columns[column].getByte(cursors[column]++);
      folded |= (part & 0x7fL) << shift;
    }
    return (folded >>> 1) ^ -(folded & 1);
  }

  /** Stores all that was put since the last rewind, and returns where that ends. */
  int store(MutableDirectBuffer to, int offset) {
    for (int i = 0; i < cursors.length; i++) {
      lengths.putInt(i * Integer.BYTES, cursors[i]);
    }
    Deflater deflater = new Deflater();
    try {
      int end = deflate(deflater, view(lengths, 0, cursors.length * Integer.BYTES), to, offset);
      for (int i = 0; i < columns.length; i++) {
        end = deflate(deflater, view(columns[i], 0, cursors[i]), to, end);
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

  private static int deflate(Deflater deflater, ByteBuffer from, MutableDirectBuffer to, int at) {
    deflater.setInput(from);
    int end = at;
    for (int made = STEP_BYTES; made == STEP_BYTES; end += made) {
      made = deflater.deflate(view(to, end, STEP_BYTES), Deflater.SYNC_FLUSH);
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
