package dev.twinlane.engine;

import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Records;
import java.util.ArrayDeque;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The entries that one replica has yet to see, as a {@link RecordRouter} writes them. One thread
 * owns it. Its {@link BacklogReader} takes whole blocks from it, and may then go to another thread.
 *
 * <p>An entry has four words. A tick's are its position, its time, its first word, and its size
 * above its symbol's index. Any other record has a position of 0, and then where its block keeps a
 * copy.
 */
public final class Backlog {
  static final int ENTRY_WORDS = 4;

  private static final int BLOCK_WORDS = 64 * ENTRY_WORDS;
  private static final long[] NO_ROOM = {};

  /** A block whose records took more room than this is not kept for reuse. */
  private static final int MAX_SPARE_RECORD_BYTES = 16 << 10;

  /** Some entries, and the block that follows. */
  static final class Block {
    final long[] words = new long[BLOCK_WORDS];
    final ExpandableArrayBuffer records = new ExpandableArrayBuffer();
    int length;
    @Nullable Block next;
  }

  /**
   * Spare blocks for the backlogs of one thread. The last one used is the likeliest to be cached.
   */
  public static final class Blocks {
    private final ArrayDeque<Block> spare = new ArrayDeque<>();
    private int reserved;

    /**
     * Makes blocks for so many entries now. Made in the first burst, they would fill the nursery
     * and then all be copied, in the longest pause of the day.
     */
    public void reserve(int entries) {
      for (; reserved < entries; reserved += BLOCK_WORDS / ENTRY_WORDS) {
        spare.addLast(new Block());
      }
    }

    private Block take() {
      return spare.isEmpty() ? new Block() : spare.pop();
    }

    void give(Block block) {
      block.next = null;
      if (block.records.capacity() <= MAX_SPARE_RECORD_BYTES) {
        spare.push(block);
      }
    }
  }

  final int strategy;
  final Blocks blocks;
  private final Runnable onFirstEntry;

  /** Those of the present replica, so that none of an earlier one stay in the heap. */
  SubscribedSymbols symbols;

  /** It has been given all that concerns it up to here, and takes none of that again. */
  long givenThrough;

  /** The router that deals to it, and its index there. */
  @Nullable RecordRouter router;

  int member;

  /** Its reader, while that rests. */
  private @Nullable BacklogReader resting;

  private long[] room = NO_ROOM;
  private int writeAt;
  private int recordsAt;

  /** The entries in all blocks but the last. */
  private int earlierEntries;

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

  /** Returns whether an entry is a tick of a price, and neither a record nor news of a book. */
  static boolean isTick(long[] words, int entry) {
    return words[entry] != 0 && !BookNews.is(words[entry + 2]);
  }

  /** Returns the index of a tick's symbol, and 0 for a record. */
  static int symbol(long[] words, int entry) {
    return (int) words[entry + 3];
  }

  /** Returns how many entries it holds that its reader has not taken. */
  public int size() {
    return earlierEntries + writeAt / ENTRY_WORDS;
  }

  /** Returns how far it had been given the log when it joined its router. */
  public long givenThrough() {
    return givenThrough;
  }

  /** Notes that the router which it is leaving has given it the log up to a position. */
  public void passed(long position) {
    wake();
    router = null;
    givenThrough = Math.max(givenThrough, position);
  }

  /** Returns whether its router keeps clock entries back from it. */
  public boolean rests() {
    return resting != null;
  }

  /** Brings a replica that rests up to the last clock entry. */
  public void catchUp() {
    if (resting != null && router != null) {
      resting.passClock(router.clockPosition(), router.timeNs());
    }
  }

  /** Like {@link #catchUp}, and it gets every entry from now on. */
  public void wake() {
    if (resting != null && router != null) {
      catchUp();
      resting = null;
      router.quietUntilNs[member] = Long.MIN_VALUE;
    }
  }

  void restUntil(long untilNs, BacklogReader reader) {
    if (router != null) {
      resting = reader;
      router.quietUntilNs[member] = untilNs;
    }
  }

  /** Adds a tick if its last block has room, and returns whether it has. */
  boolean offerTick(long position, long timeNs, long firstWord, long size, int symbol) {
    long[] words = room;
    int at = writeAt;
    if (at == words.length) {
      return false;
    }
    writeAt = at + ENTRY_WORDS;
    words[at + 3] = size << Integer.SIZE | symbol;
    words[at + 2] = firstWord;
    words[at + 1] = timeNs;
    words[at] = position;
    return true;
  }

  void addRecord(DirectBuffer records, int record) {
    int at = reserve();
    room[at] = 0;
    room[at + 1] = recordsAt;
    room[at + 3] = 0;
    int length = Records.length(records, record);
    Objects.requireNonNull(last).records.putBytes(recordsAt, records, record, length);
    recordsAt += length;
  }

  private int reserve() {
    if (writeAt == room.length) {
      addBlock();
    }
    writeAt += ENTRY_WORDS;
    return writeAt - ENTRY_WORDS;
  }

  void addBlock() {
    Block block = blocks.take();
    earlierEntries = size();
    if (last == null) {
      first = block;
      onFirstEntry.run();
      wake();
    } else {
      last.length = writeAt;
      last.next = block;
    }
    last = block;
    room = block.words;
    recordsAt = 0;
    writeAt = 0;
  }

  /** Hands all its blocks to a reader, and is then empty. */
  void handTo(BacklogReader reader) {
    if (first != null && last != null) {
      last.length = writeAt;
      reader.append(first, last, size());
      first = null;
      last = null;
      room = NO_ROOM;
      writeAt = 0;
      earlierEntries = 0;
    }
  }
}
