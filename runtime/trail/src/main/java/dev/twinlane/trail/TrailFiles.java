package dev.twinlane.trail;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Disk;
import dev.twinlane.log.Batch;
import dev.twinlane.log.store.StoredLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds a volume for any position. Where the directories have no sound one, as for the log's last
 * seconds, it drafts one in memory from the log itself.
 */
final class TrailFiles {
  private static final int DRAFT_BYTES = 4 << 20;

  private final StoredLog log;
  private final UnaryOperator<Batch> unpack;
  private final List<Disk> disks;
  private final int clusterId;
  private final int lane;
  private final TrailFile volume = new TrailFile();
  private final TrailFileBuilder draft;
  private List<TrailFileName.Shelved> volumes = List.of();

  /** For each volume, the index of the one that reaches farthest of it and those before it. */
  private int[] farthest = new int[0];

  private TrailFileName.@Nullable Shelved found;

  private long end;

  TrailFiles(List<Disk> disks, int clusterId, int lane, UnaryOperator<Batch> unpack) {
    this.unpack = unpack;
    this.disks = disks;
    this.clusterId = clusterId;
    this.lane = lane;
    log = new StoredLog(disks, lane);
    draft = new TrailFileBuilder(TrailFileName.Kind.TRAIL, clusterId, lane);
  }

  void refresh() throws IOException {
    volumes = new ArrayList<>(TrailFileName.list(disks, lane, TrailFileName.Kind.TRAIL));
    arrange();
    log.refresh();
    end =
        Math.max(
            volumes.isEmpty() ? 0 : lastOf(farthest[volumes.size() - 1]), log.commitPosition());
    draft.start(1);
  }

  /** Returns the last position that some file is meant to hold, even a damaged one. */
  long end() {
    return end;
  }

  /** Returns the volume that covers a position, or else the next that is held, or null. */
  @Nullable TrailFileName find(long position) throws IOException {
    int after = firstAfter(position);
    if (after > 0 && lastOf(farthest[after - 1]) >= position) {
      return choose(farthest[after - 1]);
    }
    if (position < draft.first() || position > draft.last()) {
      draftFrom(
          position, after < volumes.size() ? volumes.get(after).fileName().first() - 1 : end());
    }
    if (!draft.isEmpty()) {
      found = null;
      return draft.fileName();
    }
    return after < volumes.size() ? choose(after) : null;
  }

  /** Opens the volume last found. */
  TrailFile open() throws IOException {
    return found == null ? volume.open(draft.image()) : open(found);
  }

  TrailFile open(TrailFileName.Shelved shelved) throws IOException {
    int owner = volume.open(shelved).clusterId();
    if (owner != clusterId) {
      volume.close();
      throw new BadInputException(
          shelved.path() + " belongs to cluster " + owner + ", not to cluster " + clusterId);
    }
    return volume;
  }

  /** Does without the volume last found, which is damaged. */
  void discard() {
    volumes.remove(found);
    arrange();
  }

  List<TrailFileName.Shelved> causes() throws IOException {
    return TrailFileName.list(disks, lane, TrailFileName.Kind.CAUSES);
  }

  /** Like {@link StoredLog#read}, with each batch as the sites hold it. */
  void readLog(long first, long last, StoredLog.Visitor visitor) throws IOException {
    log.read(first, last, (batch, term) -> visitor.visit(unpack.apply(batch), term));
  }

  private void draftFrom(long first, long last) throws IOException {
    draft.start(first);
    readLog(
        first,
        last,
        (batch, term) -> {
          if (draft.isEmpty()) {
            draft.start(batch.firstPosition());
          } else if (batch.firstPosition() != draft.last() + 1) {
            return false;
          }
          draft.take(batch.buffer(), batch.offset(), batch.length(), batch.lastPosition());
          return draft.bytes() < DRAFT_BYTES;
        });
    draft.seal();
  }

  private TrailFileName choose(int index) {
    TrailFileName.Shelved chosen = volumes.get(index);
    found = chosen;
    return chosen.fileName();
  }

  private void arrange() {
    farthest = new int[volumes.size()];
    for (int i = 1; i < farthest.length; i++) {
      farthest[i] = lastOf(i) > lastOf(farthest[i - 1]) ? i : farthest[i - 1];
    }
  }

  private long lastOf(int index) {
    return volumes.get(index).fileName().last();
  }

  private int firstAfter(long position) {
    int low = 0;
    int high = volumes.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (volumes.get(middle).fileName().first() <= position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
