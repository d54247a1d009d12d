package dev.twinlane.trail;

import dev.twinlane.io.Background;
import dev.twinlane.io.Disk;
import dev.twinlane.log.Batch;
import dev.twinlane.log.store.MovingFiles;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableDirectByteBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * A lane's trail in any of its data and archive directories, whose nodes may be running. The disks
 * must not create what they open. It reuses its buffers, and serves one thread.
 */
public final class StoredTrail implements Trail {
  /** A step's reports stop near this size, so that sending them holds up no lane for long. */
  private static final int STEP_BYTES = 192 << 10;

  private static final int STEP_VOLUMES = 64;

  private final TrailFiles trailFiles;
  private final MutableDirectBuffer gathered = new ExpandableDirectByteBuffer();
  private int length;
  private long stopAt;
  private long previous;
  private long tallied;

  /** Reads the directories of log nodes. */
  public StoredTrail(List<Disk> disks, int clusterId, int lane) {
    this(disks, clusterId, lane, UnaryOperator.identity());
  }

  /** Reads the witness's too, whose {@linkplain Batch#packed packed} batches it must unpack. */
  public StoredTrail(List<Disk> disks, int clusterId, int lane, UnaryOperator<Batch> unpack) {
    trailFiles = new TrailFiles(disks, clusterId, lane, unpack);
  }

  /** Returns the cluster that a directory's volumes belong to, if it has a sound one. */
  public static OptionalInt clusterOf(Disk disk, int lane) throws IOException {
    for (TrailFileName.Shelved shelved :
        TrailFileName.list(List.of(disk), lane, TrailFileName.Kind.TRAIL)) {
      try (TrailFile volume = new TrailFile().open(shelved)) {
        return OptionalInt.of(volume.clusterId());
      } catch (Pages.Damage | NoSuchFileException unusable) {
        // The next may do.
      }
    }
    return OptionalInt.empty();
  }

  @Override
  public Facts about(int strategy, long id) throws IOException {
    return attempt(true, () -> new Search(trailFiles, strategy, id).run());
  }

  @Override
  public TrailMessage.Part part(Query query) throws IOException {
    Step step = step(query);
    byte[] records = new byte[length];
    gathered.getBytes(0, records);
    return new TrailMessage.Part(step, records);
  }

  /** Visits records that each stand behind their time. */
  static void replay(DirectBuffer buffer, int end, Visitor visitor) throws IOException {
    for (int at = 0; at < end; at += Long.BYTES + Records.length(buffer, at + Long.BYTES)) {
      visitor.visit(buffer.getLong(at), buffer, at + Long.BYTES);
    }
  }

  private Step step(Query query) throws IOException {
    return attempt(
        query.position() == 1 || query.position() > trailFiles.end(), () -> gather(query));
  }

  private <T> T attempt(boolean refresh, Background.Work<T> work) throws IOException {
    return MovingFiles.retry(
        again -> {
          if (refresh || again) {
            trailFiles.refresh();
          }
          return work.call();
        });
  }

  /** Gathers a step before any of it is visited, since damage makes it go back. */
  private Step gather(Query query) throws IOException {
    length = 0;
    tallied = 0;
    long next = query.position();
    for (int volumes = 0; length < STEP_BYTES && tallied == 0 && volumes < STEP_VOLUMES; ) {
      TrailFileName fileName = trailFiles.find(next);
      if (fileName == null || fileName.first() > next) {
        if (volumes > 0) {
          break;
        }
        return new Step(false, fileName == null ? END : fileName.first(), trailFiles.end(), 0);
      }
      int lengthBefore = length;
      try {
        gather(fileName, next, query);
        next = stopAt;
        volumes++;
      } catch (Pages.Damage damage) {
        trailFiles.discard();
        length = lengthBefore;
        tallied = 0;
      }
    }
    return new Step(true, next, trailFiles.end(), tallied);
  }

  private void gather(TrailFileName fileName, long from, Query query) throws IOException {
    stopAt = fileName.last() + 1;
    if (query.types() == 0 && fileName.entries() == 0) {
      return;
    }
    try (TrailFile volume = trailFiles.open()) {
      if (query.types() == 0) {
        volume.entries(from, END, this::take);
      } else if (volume.mayHold(query.fromNs(), query.toNs())) {
        volume.reports(from, (position, report) -> take(query, position, report));
      }
    }
  }

  /** The legs of one cancellation share a position, so a step never ends among them. */
  private boolean hasRoomFor(long position) {
    if (length >= STEP_BYTES && position != previous) {
      stopAt = Math.min(stopAt, position);
      return false;
    }
    previous = position;
    return true;
  }

  private boolean take(Query query, long position, Report report) {
    if (!hasRoomFor(position)) {
      return false;
    }
    int[] strategies = query.strategies();
    boolean wanted =
        (query.types() & Query.bit(report.type)) != 0
            && query.isInTime(report)
            && (strategies.length == 0
                || Arrays.binarySearch(strategies, report.order.strategy) >= 0);
    if (wanted && query.tally() && report.type != Report.Type.CANCELLED_UNSENT) {
      tallied++;
    } else if (wanted) {
      gathered.putLong(length, report.timeNs);
      int bodyLength = report.write(gathered, Records.body(length + Long.BYTES));
      length = Records.putHeader(gathered, length + Long.BYTES, position, bodyLength);
    }
    return true;
  }

  private void take(long timeNs, DirectBuffer buffer, int record) {
    if (hasRoomFor(Records.position(buffer, record))) {
      gathered.putLong(length, timeNs);
      gathered.putBytes(length + Long.BYTES, buffer, record, Records.length(buffer, record));
      length += Long.BYTES + Records.length(buffer, record);
    }
  }
}
