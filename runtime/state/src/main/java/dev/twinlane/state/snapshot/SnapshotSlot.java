package dev.twinlane.state.snapshot;

import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One of a strategy's two snapshot files, and what is known of it: a header, then an image of the
 * memory whose trailing zeros may be missing. Only the background thread uses it.
 */
final class SnapshotSlot {
  /** An unchanged page is never rewritten, so the file is read back after this many snapshots. */
  static final int WRITES_BETWEEN_CHECKS = 8;

  static final String SUFFIX = ".snapshot";

  private static final Pattern NAME =
      Pattern.compile("strategy-(\\d{1,9})-[ab]" + Pattern.quote(SUFFIX));

  private final SnapshotStore store;
  private final int strategy;
  private final String name;
  private @Nullable Header header;
  private @Nullable PageHashes pages;
  private boolean verified;
  private int writesSinceCheck;

  SnapshotSlot(SnapshotStore store, int strategy, char letter) {
    this.store = store;
    this.strategy = strategy;
    name = "strategy-" + strategy + "-" + letter + SUFFIX;
  }

  /** Returns the strategy whose slot a file is, or -1. */
  static int strategyOf(String file) {
    Matcher name = NAME.matcher(file);
    return name.matches() ? Integer.parseInt(name.group(1)) : -1;
  }

  /** Returns the header, unless the file is missing, unfinished, foreign or known to be damaged. */
  @Nullable Header header() {
    return header;
  }

  /** Returns the position of the snapshot if it is known to be sound, or 0. */
  long heldPosition() {
    return header != null && verified ? header.position() : 0;
  }

  boolean isTrusted() {
    return has(Proof.ALONE);
  }

  boolean has(Proof least) {
    return header != null && header.proof().reaches(least);
  }

  boolean needsCheck() {
    return header != null && (!verified || writesSinceCheck >= WRITES_BETWEEN_CHECKS);
  }

  /** Makes it due a check. It counts as sound until that fails. */
  void doubt() {
    writesSinceCheck = WRITES_BETWEEN_CHECKS;
  }

  /** Returns false if the file was lost or changed behind this process's back. */
  private boolean hasItsHeader() throws IOException {
    return header != null && store.disk().exists(name) && header.equals(readHeader());
  }

  Chunk chunk() {
    return store.chunk();
  }

  DiskFile open() throws IOException {
    return store.disk().openDirect(name);
  }

  void load() throws IOException {
    know(store.disk().exists(name) ? readHeader() : null, null, false);
  }

  private @Nullable Header readHeader() throws IOException {
    try (DiskFile file = open()) {
      chunk().read(file, 0, Header.BYTES);
    }
    ByteBuffer block = chunk().slice(0, Header.BYTES);
    if (Header.isBlank(block)) {
      return null;
    }
    Header found = Header.decode(block);
    if (found == null) {
      store.alarm(strategy, name + " is not used: its header is damaged or of an unknown version");
    } else if (found.clusterId() != store.clusterId() || found.strategy() != strategy) {
      store.alarm(strategy, name + " is not used: it belongs to another cluster or strategy");
      return null;
    }
    return found;
  }

  void delete() throws IOException {
    know(null, null, false);
    store.disk().delete(name);
    store.disk().sync();
  }

  /** Takes the result of reading the whole image. */
  void checked(PageHashes found, boolean matches) throws IOException {
    boolean sound = matches && hasItsHeader();
    if (sound) {
      // An earlier life of the process may have died between writing the header and syncing it.
      try (DiskFile file = open()) {
        file.sync();
      }
      store.disk().sync();
    } else {
      store.alarm(strategy, name + " is not used: its content does not match its hash");
      // A block that cannot be read is mended only by writing the file anew.
      found.free();
    }
    know(sound ? header : null, sound ? found : null, sound);
    writesSinceCheck = 0;
  }

  /** Durably gives up the snapshot, and returns what the image holds, for the caller to update. */
  PageHashes invalidate(long bytes) throws IOException {
    PageHashes kept = header == null || hasItsHeader() ? pages : null;
    try (DiskFile file = open()) {
      if (kept == null || kept.memoryBytes() != bytes) {
        file.truncate(0);
        kept = new PageHashes(bytes);
        writesSinceCheck = 0;
      }
      know(null, kept, false);
      file.write(0, chunk().blankBlock());
      file.sync();
    }
    return kept;
  }

  /** Makes the image durable, and only then the header that vouches for it. */
  void seal(Header finished) throws IOException {
    try (DiskFile file = open()) {
      file.sync();
      writeHeader(file, finished);
      file.sync();
    }
    store.disk().sync();
    know(finished, pages, true);
    writesSinceCheck++;
  }

  /**
   * Rewrites the header in place. It is one sector, so a power loss leaves the old or the new. A
   * disk that copies on write may have no room for that, and the old mark then stays.
   */
  void mark(Proof proof) throws IOException {
    Header marked = Objects.requireNonNull(header).with(proof);
    if (hasItsHeader()) {
      try (DiskFile file = open()) {
        try {
          writeHeader(file, marked);
        } catch (IOException e) {
          if (store.disk().lackedRoom(e)) {
            return;
          }
          throw e;
        }
        // If this fails, the worker stops: a read could show a mark that the disk lacks.
        file.sync();
      }
    } else {
      doubt(); // A new header would make a lost file look whole.
    }
    header = marked;
  }

  private void writeHeader(DiskFile file, Header written) throws IOException {
    ByteBuffer block = chunk().blankBlock();
    written.encode(block);
    file.write(0, block);
  }

  private void know(@Nullable Header newHeader, @Nullable PageHashes newPages, boolean sound) {
    if (pages != null && !pages.equals(newPages)) {
      pages.free();
    }
    header = newHeader;
    pages = newPages;
    verified = sound;
  }
}
