package dev.twinlane.trail;

import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import org.agrona.MutableDirectBuffer;

/**
 * Turns a volume's entries and reports into {@link Columns} and back. It guesses each field from
 * those before it, and a column holds by how much the guesses were wrong. One walk serves both
 * ways, and covers every byte, so a bad guess costs only room.
 *
 * <p>The guesses are part of the stored format, and must not change.
 */
final class FieldPredictor {
  private enum Column {
    LOG_TIME,
    LENGTH,
    TAG,
    POSITION,
    BYTE,
    TICK_TIME,
    TICK_RANGE,
    TICK_SYMBOL,
    TICK_PRICE,
    TICK_SIZE,
    TICK_PLACE,
    TYPE,
    SEQUENCE,
    STRATEGY,
    CAUSE,
    ORDINAL,
    ROOT,
    ROOT_ORDINAL,
    SYMBOL,
    KINDS,
    QUANTITY,
    PRICE,
    MAX_AGE,
    CAUSE_TIME,
    TIME,
    EPOCH,
    LEAVES,
    FILL_QUANTITY,
    FILL_PRICE
  }

  /** Each column comes twice. The second is for guesses that are nearly always right. */
  static final int COLUMNS = 2 * Column.values().length;

  // Where a report has its fields.
  private static final int TYPE = 0;
  private static final int SEQUENCE = 2;
  private static final int TIME = 10;
  private static final int EPOCH = 18;
  private static final int FILL_QUANTITY = 26;
  private static final int FILL_PRICE = 34;
  private static final int LEAVES = 42;
  private static final int ID = 50;
  private static final int ROOT = 58;
  private static final int QUANTITY = 66;
  private static final int PRICE = 74;
  private static final int CAUSE_TIME = 82;
  private static final int MAX_AGE = 90;
  private static final int STRATEGY = 98;
  private static final int SYMBOL = 102;
  private static final int KINDS = 106;

  private static final int NONE = 0;
  private static final int SLOTS = 1 << 14;

  private final Columns columns;

  /** Where the latest report or tick with some key stands. Keys may share a slot. */
  private final int[] byId = new int[SLOTS];

  private final int[] byRoot = new int[SLOTS];
  private final int[] byPosition = new int[SLOTS];
  private final int[] byStrategy = new int[SLOTS];
  private final int[] bySymbol = new int[SLOTS];
  private final int[] byTickKind = new int[SLOTS];
  private final MutableDirectBuffer image;
  private final boolean packs;
  private long position;
  private int lastReport = NONE;
  private int lastTick = NONE;
  private long tickTimeNs;

  private FieldPredictor(MutableDirectBuffer image, Columns columns, boolean packs) {
    this.image = image;
    this.columns = columns;
    this.packs = packs;
  }

  static void pack(MutableDirectBuffer image, Columns into) {
    new FieldPredictor(image, into, true).walk();
  }

  /** Fills in an image that has its header. */
  static void unpack(Columns from, MutableDirectBuffer image) {
    new FieldPredictor(image, from, false).walk();
  }

  private void walk() {
    int at = TrailFile.HEADER_BYTES;
    for (int last = NONE; at < TrailFile.reportsAt(image); ) {
      field(Column.LOG_TIME, false, at, 8, was(last, 0, 8));
      last = at;
      at += Long.BYTES + record(at + Long.BYTES);
    }
    for (int details = 0; at < TrailFile.indexAt(image); at += TrailFile.REPORT_BYTES) {
      position = field(Column.POSITION, true, at, 8, position);
      if (details > 0) {
        bytes(at + Long.BYTES, at + TrailFile.REPORT_BYTES);
        details--;
      } else {
        report(at + Long.BYTES);
        details = TrailFile.detailSlots(image, at);
      }
    }
  }

  /** Returns its length. */
  private int record(int at) {
    int length = (int) field(Column.LENGTH, false, at, 4, 0);
    position = field(Column.POSITION, false, at + 4, 8, position);
    int body = Records.body(at);
    if (at + length - body == Report.BYTES) {
      report(body);
    } else if (at + length - body == Ticks.at(0, 1)) {
      tick(body);
    } else {
      bytes(body, at + length);
    }
    return length;
  }

  private void bytes(int from, int end) {
    for (int i = from; i < end; i++) {
      field(Column.BYTE, false, i, 1, 0);
    }
  }

  private void tick(int at) {
    field(Column.TAG, true, at, 1, Ticks.TAG);
    field(Column.TICK_TIME, false, at + 1, 8, was(lastTick, 1, 8));
    field(Column.TICK_RANGE, false, at + 9, 8, 0);
    field(Column.TICK_RANGE, false, at + 17, 4, 1);
    int tick = Ticks.at(at, 0);
    int slot = slot(field(Column.TICK_SYMBOL, false, tick + 5, 3, 0));
    field(Column.TICK_PRICE, false, tick, 5, was(byTickKind[slot], 0, 5));
    field(Column.TICK_PLACE, false, tick + 8, 4, 0);
    field(Column.TICK_SIZE, false, tick + 12, 4, 0);
    byTickKind[slot] = tick;
    lastTick = at;
  }

  private void report(int at) {
    boolean isFill =
        field(Column.TYPE, false, at + TYPE, 2, Report.TAG) >> 8 == Report.Type.FILL.ordinal();
    field(Column.SEQUENCE, false, at + SEQUENCE, 8, was(lastReport, SEQUENCE, 8));
    long strategy =
        field(Column.STRATEGY, isFill, at + STRATEGY, 4, isFill ? was(lastReport, STRATEGY, 4) : 0);
    int sibling = byStrategy[slot(strategy)];
    long id =
        id(
            Column.CAUSE,
            Column.ORDINAL,
            isFill,
            at + ID,
            was(isFill ? sibling : lastReport, ID, 8));
    int idSlot = slot(31 * id + strategy);
    int same = was(byId[idSlot], ID, 8) == id ? byId[idSlot] : NONE;
    long root =
        id(
            Column.ROOT,
            Column.ROOT_ORDINAL,
            same != NONE,
            at + ROOT,
            same == NONE ? id : was(same, ROOT, 8));
    int rootSlot = slot(31 * root + strategy);
    int earlier = was(byRoot[rootSlot], ROOT, 8) == root ? byRoot[rootSlot] : NONE;

    terms(at, same, earlier, sibling);
    causeTime(at, same, OrderIds.position(id));
    field(Column.TIME, isFill, at + TIME, 8, was(lastReport, TIME, 8));
    field(Column.EPOCH, false, at + EPOCH, 8, was(sibling, EPOCH, 8));
    long quantity = was(at, QUANTITY, 8);
    long leaves = field(Column.LEAVES, isFill, at + LEAVES, 8, isFill ? 0 : quantity);
    long open = earlier == NONE ? quantity : was(earlier, LEAVES, 8);
    field(Column.FILL_QUANTITY, isFill, at + FILL_QUANTITY, 8, isFill ? open - leaves : 0);
    field(Column.FILL_PRICE, isFill, at + FILL_PRICE, 8, isFill ? was(at, PRICE, 8) : 0);

    byId[idSlot] = at;
    byRoot[rootSlot] = at;
    byPosition[slot(position)] = at;
    byStrategy[slot(strategy)] = at;
    lastReport = at;
  }

  /** Guesses from a report of the same intent, of the same order, or of the same strategy. */
  private void terms(int at, int same, int earlier, int sibling) {
    boolean known = same != NONE;
    int slot = slot(field(Column.SYMBOL, earlier != NONE, at + SYMBOL, 4, was(earlier, SYMBOL, 4)));
    field(Column.KINDS, known, at + KINDS, 4, was(same, KINDS, 4));
    field(Column.QUANTITY, known, at + QUANTITY, 8, was(same, QUANTITY, 8));
    field(Column.MAX_AGE, known, at + MAX_AGE, 8, was(known ? same : sibling, MAX_AGE, 8));
    if (field(Column.PRICE, known, at + PRICE, 8, was(known ? same : bySymbol[slot], PRICE, 8))
        != 0) {
      bySymbol[slot] = at;
    }
  }

  private void causeTime(int at, int same, long cause) {
    if (same != NONE || OrderIds.position(was(lastReport, ID, 8)) == cause) {
      field(
          Column.CAUSE_TIME,
          true,
          at + CAUSE_TIME,
          8,
          was(same != NONE ? same : lastReport, CAUSE_TIME, 8));
    } else if (byPosition[slot(cause)] != NONE) {
      field(Column.CAUSE_TIME, true, at + CAUSE_TIME, 8, was(byPosition[slot(cause)], TIME, 8));
    } else {
      tickTimeNs = field(Column.CAUSE_TIME, false, at + CAUSE_TIME, 8, tickTimeNs);
    }
  }

  /** An ID is its cause's position and an ordinal. */
  private long id(Column causes, Column ordinals, boolean second, int at, long guess) {
    boolean right = field(causes, second, at + 1, 7, guess >>> 8) == guess >>> 8;
    field(ordinals, second, at, 1, right ? guess & 0xff : 0);
    return was(at, 0, 8);
  }

  /** Moves an unsigned field between the image and its column, and returns it. */
  private long field(Column column, boolean second, int at, int bytes, long guess) {
    int number = 2 * column.ordinal() + (second ? 1 : 0);
    if (packs) {
      columns.put(number, was(at, 0, bytes) - guess);
    } else {
      long value = guess + columns.take(number);
      for (int i = 0; i < bytes; i++) {
        image.putByte(at + i, (byte) (value >>> (8 * i)));
      }
    }
    return was(at, 0, bytes);
  }

  /** Returns a field that has been walked, or 0 if there is nothing to take it from. */
  private long was(int owner, int offset, int bytes) {
    long value = 0;
    for (int i = 0; owner != NONE && i < bytes; i++) {
      value |= (image.getByte(owner + offset + i) & 0xffL) << (8 * i);
    }
    return value;
  }

  private static int slot(long key) {
    return (int) ((key * 0x9e3779b97f4a7c15L) >>> 32) & (SLOTS - 1);
  }
}
