package dev.twinlane.node.lane.artifact;

import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.log.store.ReadBackPass;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds out which of a store's files are still there, and reads them back against their hashes, a
 * little at each look. It blocks, and serves one background thread.
 */
final class FileCheck {
  private static final int BYTES_A_LOOK = 4 << 20;

  /** A pass over the files starts at most once in so many looks. */
  private static final int LOOKS_A_PASS = 10;

  private final Disk disk;
  private final String prefix;
  private final int contentAt;
  private final MessageDigest digest = StrategyCode.digest();
  private final ByteBuffer piece = ByteBuffer.allocate(DiskFile.GENTLE_BYTES);
  private final ArrayDeque<String> unread = new ArrayDeque<>();
  private long offset;
  private int looks;

  /**
   * What one look found, as hashes.
   *
   * @param files how many of any kind the directory has
   * @param unread those that this pass has yet to read
   */
  record Findings(
      Set<String> present, Set<String> sound, Set<String> spoiled, int files, Set<String> unread) {}

  /** {@code contentAt} is where in a file the hashed bytes start. */
  FileCheck(Disk disk, String prefix, int contentAt) {
    this.disk = disk.readOnly();
    this.prefix = prefix;
    this.contentAt = contentAt;
  }

  /** Finds nothing if the directory cannot be listed. */
  Optional<Findings> look(boolean newPass, ReadBackPass.Step step) {
    List<String> names;
    try {
      names = disk.list();
    } catch (IOException away) {
      return Optional.empty();
    }
    Findings found =
        new Findings(
            new TreeSet<>(), new TreeSet<>(), new TreeSet<>(), names.size(), new TreeSet<>());
    names.stream()
        .filter(name -> name.startsWith(prefix))
        .forEach(name -> found.present.add(name.substring(prefix.length())));
    if (step == ReadBackPass.Step.BEGIN) {
      unread.clear();
      rewind();
    }
    if (unread.isEmpty()
        && (++looks >= LOOKS_A_PASS || newPass || step == ReadBackPass.Step.BEGIN)) {
      looks = 0;
      unread.addAll(found.present);
    }
    long left = step == ReadBackPass.Step.NONE ? BYTES_A_LOOK : ReadBackPass.STEP_BYTES;
    while (left > 0 && !unread.isEmpty()) {
      left -= readOn(unread.element(), left, found);
    }
    found.unread.addAll(unread);
    return Optional.of(found);
  }

  /** Returns how much it read. */
  private long readOn(String hash, long mostBytes, Findings found) {
    long from = offset;
    boolean sound = false;
    if (found.present.contains(hash)) {
      try (DiskFile file = disk.open(prefix + hash)) {
        while (file.read(contentAt + offset, piece.clear()) > 0) {
          offset += piece.position();
          digest.update(piece.flip());
          if (offset - from >= mostBytes) {
            return mostBytes;
          }
        }
        sound = StrategyCode.hash(digest).equals(hash);
      } catch (IOException unreadable) {
        // It counts again once a later pass has read it.
      }
      (sound ? found.sound : found.spoiled).add(hash);
    }
    long bytes = offset - from;
    unread.remove();
    rewind();
    return bytes;
  }

  private void rewind() {
    digest.reset();
    offset = 0;
  }
}
