package dev.twinlane.exchange.journal;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.UnreadableBlocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One copy of the journal, read and written like a file but kept in pieces. All but the newest move
 * to the archive, which bounds the data disk. What is missing reads as zeros.
 *
 * <p>The archive may hang, so writing the newest piece never waits for work on an older one.
 */
final class Segments implements DiskFile {
  /** Held while an older piece is read, moved or deleted. It is taken before this object's lock. */
  private final Object olderPieces = new Object();

  private final String prefix;
  private final Disk data;
  private final Disk archive;
  private final long segmentBytes;

  /** The disk that holds each piece, by its number. */
  private final TreeMap<Long, Disk> places = new TreeMap<>();

  /** The newest piece, once written, and the others that were written since the last sync. */
  private final TreeMap<Long, DiskFile> written = new TreeMap<>();

  /** Pieces that were found, and may be in the page cache alone after a crash with no reboot. */
  private final TreeSet<Long> unsynced = new TreeSet<>();

  private boolean directoryChanged = true;

  /** For a copy that is only in the archive, give that as {@code data} too. */
  Segments(String name, Disk data, Disk archive, long segmentBytes) throws IOException {
    prefix = name + ".";
    this.data = data;
    this.archive = archive;
    this.segmentBytes = segmentBytes;
    find(data);
    if (data.equals(archive)) {
      unsynced.addAll(places.keySet());
    } else {
      for (long number : places.keySet()) {
        written.put(number, data.open(name(number)));
      }
      find(archive);
    }
  }

  /** Returns where the first piece in the archive starts, or {@code Long.MAX_VALUE}. */
  synchronized long firstArchived() {
    return places.entrySet().stream()
        .filter(place -> place.getValue().equals(archive))
        .mapToLong(place -> place.getKey() * segmentBytes)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Oldest first, and each for good before the next, so that what is left has no hole. */
  void deleteBelow(long position) throws IOException {
    while (deleteFirstBelow(position / segmentBytes)) {}
  }

  /** One at a time, so that others get their turn. */
  private boolean deleteFirstBelow(long limit) throws IOException {
    synchronized (olderPieces) {
      long number = firstNumber();
      if (number < limit) {
        remove(number);
      }
      return number < limit;
    }
  }

  private synchronized long firstNumber() {
    return places.isEmpty() ? Long.MAX_VALUE : places.firstKey();
  }

  /** Moves to the archive the pieces that are synced and complete. */
  void moveOlderPieces() throws IOException {
    for (long number : unmoved()) {
      synchronized (olderPieces) {
        if (placeOf(number) != null) {
          data.moveTo(name(number), archive);
          synchronized (this) {
            places.put(number, archive);
          }
        }
      }
    }
  }

  private synchronized List<Long> unmoved() {
    List<Long> numbers = new ArrayList<>();
    for (Map.Entry<Long, Disk> place : places.entrySet()) {
      if (!place.getValue().equals(archive)
          && place.getKey() < places.lastKey()
          && !written.containsKey(place.getKey())) {
        numbers.add(place.getKey());
      }
    }
    return numbers;
  }

  private synchronized @Nullable Disk placeOf(long number) {
    return places.get(number);
  }

  private void find(Disk disk) throws IOException {
    for (String name : disk.list()) {
      if (name.startsWith(prefix) && name.substring(prefix.length()).matches("[0-9]{1,12}")) {
        long number = Long.parseLong(name.substring(prefix.length()));
        if (places.containsKey(number)) {
          remove(number); // a move was cut short, or the data disk is an old one
        }
        places.put(number, disk);
      }
    }
  }

  @Override
  public int read(long position, ByteBuffer into) throws IOException {
    int length = into.remaining();
    for (long at = position; into.hasRemaining(); ) {
      ByteBuffer part = nextPart(at, into);
      if (!readIfWritten(at / segmentBytes, at % segmentBytes, part)) {
        synchronized (olderPieces) {
          readPiece(at / segmentBytes, at % segmentBytes, part);
        }
      }
      part.put(new byte[part.remaining()]);
      at += part.limit();
    }
    return length;
  }

  @Override
  public synchronized void write(long position, ByteBuffer from) throws IOException {
    for (long at = position; from.hasRemaining(); ) {
      ByteBuffer part = nextPart(at, from);
      openToWrite(at / segmentBytes).write(at % segmentBytes, part);
      at += part.limit();
    }
  }

  @Override
  public synchronized long size() throws IOException {
    Map.Entry<Long, Disk> last = places.lastEntry();
    if (last == null) {
      return 0;
    }
    try (DiskFile file = last.getValue().open(name(last.getKey()))) {
      return last.getKey() * segmentBytes + file.size();
    }
  }

  @Override
  public synchronized void truncate(long size) throws IOException {
    long last = size / segmentBytes;
    while (!places.isEmpty() && places.lastKey() > last) {
      remove(places.lastKey());
    }
    if (places.containsKey(last)) {
      openToWrite(last).truncate(size % segmentBytes);
    }
  }

  @Override
  public synchronized void sync() throws IOException {
    for (; !unsynced.isEmpty(); unsynced.pollFirst()) {
      try (DiskFile file = data.open(name(unsynced.first()))) {
        file.sync();
      }
    }
    for (DiskFile file : written.values()) {
      file.sync();
    }
    if (directoryChanged) {
      data.sync();
      directoryChanged = false;
    }
    while (!written.isEmpty() && written.firstKey() < places.lastKey()) {
      written.pollFirstEntry().getValue().close();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    while (!written.isEmpty()) {
      written.pollFirstEntry().getValue().close();
    }
  }

  private synchronized boolean readIfWritten(long number, long offset, ByteBuffer into)
      throws IOException {
    if (written.containsKey(number)) {
      readPiece(number, offset, into);
    }
    return written.containsKey(number);
  }

  /** A piece with an unreadable block is replaced, so that the other copy can mend it. */
  private void readPiece(long number, long offset, ByteBuffer into) throws IOException {
    Disk disk = placeOf(number);
    if (disk == null) {
      return;
    }
    try (DiskFile file = disk.open(name(number))) {
      file.read(offset, into);
      if (file.metUnreadableBlock()) {
        UnreadableBlocks.replaceFile(disk, name(number));
        reopen(disk, number);
      }
    }
  }

  private synchronized void reopen(Disk disk, long number) throws IOException {
    DiskFile replaced = written.get(number);
    if (replaced != null) {
      replaced.close();
      written.put(number, disk.open(name(number)));
    }
  }

  private DiskFile openToWrite(long number) throws IOException {
    DiskFile file = written.get(number);
    if (file == null) {
      directoryChanged |= !places.containsKey(number);
      file = places.computeIfAbsent(number, absent -> data).open(name(number));
      written.put(number, file);
    }
    return file;
  }

  /** A piece that cannot be deleted stays known, so that none after it goes first. */
  private void remove(long number) throws IOException {
    Disk disk = release(number);
    if (disk != null) {
      disk.delete(name(number));
      disk.sync();
      synchronized (this) {
        places.remove(number);
      }
    }
  }

  private synchronized @Nullable Disk release(long number) throws IOException {
    unsynced.remove(number);
    DiskFile file = written.remove(number);
    if (file != null) {
      file.close();
    }
    return places.get(number);
  }

  /** Takes from {@code bytes} what falls into the piece that holds {@code position}. */
  private ByteBuffer nextPart(long position, ByteBuffer bytes) {
    int length = (int) Math.min(bytes.remaining(), segmentBytes - position % segmentBytes);
    ByteBuffer part = bytes.slice(bytes.position(), length);
    bytes.position(bytes.position() + length);
    return part;
  }

  private String name(long number) {
    return prefix + number;
  }
}
