package dev.twinlane.gateway.state.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.agrona.collections.IntArrayList;

/**
 * Finds the numbered slots that may bear a name. It keeps only a hash of each name, so its user
 * checks what it finds. A pair counts as often as it was added.
 *
 * <p>It has many parts, which grow one at a time, so that no addition takes long.
 */
public final class NameIndex {
  private static final int PART_BITS = 8;
  private static final int FIRST_ROOM = 8;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Each entry has a hash in its upper half, and its slot plus one below. */
  private final long[][] parts = new long[1 << PART_BITS][];

  private final int[] sizes = new int[1 << PART_BITS];
  private final byte[] text = new byte[3 * Long.BYTES];
  private final IntArrayList found = new IntArrayList();

  /** {@link String#hashCode} is slower, and gives many IDs of 62 digits the same value. */
  @SuppressWarnings("deprecation") // The low byte of each character will do.
  private int hash(String name) {
    long hash = name.length();
    for (int from = 0; from < name.length(); from += text.length) {
      WORDS.set(text, 0, 0L);
      WORDS.set(text, 8, 0L);
      WORDS.set(text, 16, 0L);
      name.getBytes(from, Math.min(name.length(), from + text.length), text, 0);
      hash = mix(hash + (long) WORDS.get(text, 0));
      hash = mix(hash + (long) WORDS.get(text, 8));
      hash = mix(hash + (long) WORDS.get(text, 16));
    }
    return (int) (mix(hash) >>> Integer.SIZE);
  }

  private static long mix(long value) {
    long product = value * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> Integer.SIZE);
  }

  private static int partOf(int hash) {
    return hash >>> (Integer.SIZE - PART_BITS);
  }

  private static long entry(int hash, int slot) {
    return (long) hash << Integer.SIZE | (slot + 1);
  }

  private static int hashOf(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  public void add(String name, int slot) {
    int hash = hash(name);
    int part = partOf(hash);
    if (parts[part] == null) {
      parts[part] = new long[FIRST_ROOM];
    } else if (8 * sizes[part] >= 5 * parts[part].length) {
      long[] larger = new long[2 * parts[part].length];
      for (long entry : parts[part]) {
        if (entry != 0) {
          put(larger, entry);
        }
      }
      parts[part] = larger;
    }
    put(parts[part], entry(hash, slot));
    sizes[part]++;
  }

  private static void put(long[] entries, long entry) {
    int mask = entries.length - 1;
    int at = hashOf(entry) & mask;
    while (entries[at] != 0) {
      at = (at + 1) & mask;
    }
    entries[at] = entry;
  }

  /** Removes a pair once. It must have been added. */
  public void remove(String name, int slot) {
    int hash = hash(name);
    long[] entries = parts[partOf(hash)];
    int mask = entries.length - 1;
    int hole = hash & mask;
    while (entries[hole] != entry(hash, slot)) {
      if (entries[hole] == 0) {
        throw new IllegalStateException("the index lacks " + name);
      }
      hole = (hole + 1) & mask;
    }
    for (int at = (hole + 1) & mask; entries[at] != 0; at = (at + 1) & mask) {
      if (((at - hashOf(entries[at])) & mask) >= ((at - hole) & mask)) {
        entries[hole] = entries[at];
        hole = at;
      }
    }
    entries[hole] = 0;
    sizes[partOf(hash)]--;
  }

  /** Returns the slots that may bear a name, in no order. The next call reuses the list. */
  public IntArrayList candidates(String name) {
    found.clear();
    int hash = hash(name);
    long[] entries = parts[partOf(hash)];
    if (entries != null) {
      int mask = entries.length - 1;
      for (int at = hash & mask; entries[at] != 0; at = (at + 1) & mask) {
        if (hashOf(entries[at]) == hash) {
          found.addInt((int) entries[at] - 1);
        }
      }
    }
    return found;
  }
}
