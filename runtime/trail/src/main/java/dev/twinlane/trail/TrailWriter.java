package dev.twinlane.trail;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one run of volumes. A volume that is still small is replaced by a longer one at each save,
 * so files are never changed, seldom behind, and few.
 */
final class TrailWriter {
  private static final String UNFINISHED = "trail.draft";

  final TrailFileBuilder draft;
  private final Disk archive;
  private final int fullBytes;
  private final Pages pages = new Pages();
  private @Nullable ByteBuffer blocks;
  private @Nullable TrailFileName saved;

  TrailWriter(Disk archive, TrailFileBuilder draft, int fullBytes) {
    this.archive = archive;
    this.draft = draft;
    this.fullBytes = fullBytes;
  }

  /** Makes the draft ready for what starts at a position. */
  void continueAt(long position) throws IOException {
    if (position != draft.last() + 1 || draft.bytes() >= fullBytes) {
      try {
        save();
      } finally {
        draft.start(position);
        saved = null;
      }
    }
  }

  void save() throws IOException {
    TrailFileName spine = draft.spine();
    if (draft.isEmpty() || spine.equals(saved)) {
      return;
    }
    if (blocks == null) {
      blocks = Disk.alignedBuffer(DiskFile.GENTLE_BYTES);
    }
    archive.delete(UNFINISHED);
    try (DiskFile file = archive.openDirect(UNFINISHED)) {
      int length = draft.seal();
      pages.write(draft.image(), length, file, blocks);
      file.sync();
    }
    archive.rename(UNFINISHED, spine.name());
    archive.sync();
    if (saved != null) {
      archive.delete(saved.name());
    }
    saved = spine;
  }
}
