package dev.twinlane.engine;

import dev.twinlane.wire.Records;
import java.util.ArrayDeque;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The entries that one replica has yet to see, as a {@link Router} writes them. One thread owns it.
 * Its {@link BacklogReader} takes whole blocks from it, and may then go to another thread.
 *
 * <p>An entry is one of the {@link Records}, padded to whole words, or else a tick. A tick has the
 * complement of its symbol's index where a record has its length, so that it starts below zero.
 */
public final class Backlog {
  static final int TICK_BYTES = 32;
  static final int SIZE_AT = 4;
  static final int POSITION_AT = 8;
  static final int TIME_AT = 16;
  static final int FIRST_WORD_AT = 24;

  private static final int BLOCK_BYTES = 64 * TICK_BYTES;
  private static final UnsafeBuffer NO_ROOM = new UnsafeBuffer(new byte[0]);

  /** Some entries, and the block that follows. */
  static final class Block {
    final UnsafeBuffer bytes;
    int length;
    @Nullable Block next;

    Block(int capacity) {
      bytes = new UnsafeBuffer(new byte[capacity]);
    }
  }

  /** Spare blocks for the backlogs of one thread. The last one used is the likeliest to be cached. */
  public static final class Blocks {
    private final ArrayDeque<Block> spare = new ArrayDeque<>();

    private Block take(int bytes) {
      return bytes > BLOCK_BYTES || spare.isEmpty()
          ? new Block(Math.max(bytes, BLOCK_BYTES))
          : spare.pop();
    }

    void give(Block block) {
      block.next = null;
      if (block.bytes.capacity() == BLOCK_BYTES) {
        spare.push(block);
      }
    }
  }

  final int strategy;
  final SubscribedSymbols symbols;
  final Blocks blocks;
  private final Runnable onFirstEntry;

  /** It has been given all that concerns it up to here, and takes none of that again. */
  long givenThrough;

  private UnsafeBuffer room = NO_ROOM;
  private int writeAt;
  private int entries;
  private @Nullable Block first;
  private @Nullable Block last;

  /** {@code onFirstEntry} runs whenever an entry comes while it is empty. */
  public Backlog(Replica replica, Blocks blocks, Runnable onFirstEntry) {
    strategy = replica.strategy();
    symbols = replica.subscription();
    givenThrough = replica.position();
    this.blocks = blocks;
    this.onFirstEntry = onFirstEntry;
  }

  /** Returns how many entries it holds that its reader has not taken. */
  public int size() {
    return entries;
  }

  /** Returns how far it had been given the log when it joined its router. */
  public long givenThrough() {
    return givenThrough;
  }

  /** Notes that the router which it is leaving has given it the log up to a position. */
  public void passed(long position) {
    givenThrough = Math.max(givenThrough, position);
  }

  void addTick(long position, long timeNs, long firstWord, long size, int symbol) {
    int at = reserve(TICK_BYTES);
    UnsafeBuffer bytes = room;
    bytes.putInt(at, ~symbol);
    bytes.putInt(at + SIZE_AT, (int) size);
    bytes.putLong(at + POSITION_AT, position);
    bytes.putLong(at + TIME_AT, timeNs);
    bytes.putLong(at + FIRST_WORD_AT, firstWord);
  }

  void addRecord(DirectBuffer records, int record) {
    int length = Records.length(records, record);
    int at = reserve(padded(length));
    room.putBytes(at, records, record, length);
  }

  static int padded(int recordBytes) {
    return BitUtil.align(recordBytes, Long.BYTES);
  }

  private int reserve(int bytes) {
    if (writeAt + bytes > room.capacity()) {
      addBlock(bytes);
    }
    entries++;
    writeAt += bytes;
    return writeAt - bytes;
  }

  private void addBlock(int bytes) {
    Block block = blocks.take(bytes);
    if (last == null) {
      first = block;
      onFirstEntry.run();
    } else {
      last.length = writeAt;
      last.next = block;
    }
    last = block;
    room = block.bytes;
    writeAt = 0;
  }

  /** Hands all its blocks to a reader, and is then empty. */
  void handTo(BacklogReader reader) {
    if (first != null && last != null) {
      last.length = writeAt;
      reader.append(first, last, entries);
      first = null;
      last = null;
      room = NO_ROOM;
      writeAt = 0;
      entries = 0;
    }
  }
}
