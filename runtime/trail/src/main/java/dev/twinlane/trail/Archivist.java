package dev.twinlane.trail;

import dev.twinlane.io.Disk;
import dev.twinlane.log.Batch;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Ticks;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Does all writing of one lane's trail. It blocks. Two background threads call it, one as the log
 * commits and one as segments expire, and never the lane's own.
 */
final class Archivist {
  private final Disk archive;
  private final int lane;
  private final TrailWriter current;
  private final TrailWriter mending;
  private final TrailWriter causes;
  private final TrailFile volume = new TrailFile();
  private final BitSet wanted = new BitSet();
  private final MutableDirectBuffer single = new ExpandableArrayBuffer();

  Archivist(Disk archive, int clusterId, int lane, int volumeBytes) {
    this.archive = archive;
    this.lane = lane;
    current =
        new TrailWriter(
            archive, new TrailFileBuilder(TrailFileName.Kind.TRAIL, clusterId, lane), volumeBytes);
    mending =
        new TrailWriter(
            archive, new TrailFileBuilder(TrailFileName.Kind.TRAIL, clusterId, lane), volumeBytes);
    causes =
        new TrailWriter(
            archive, new TrailFileBuilder(TrailFileName.Kind.CAUSES, clusterId, lane), volumeBytes);
  }

  /** Returns the last position that any volume covers. */
  synchronized long end() throws IOException {
    return volumes().stream().mapToLong(shelved -> shelved.spine().last()).max().orElse(0);
  }

  /** Saves the records that the log holds from {@code first} to {@code last}. */
  synchronized void add(DirectBuffer records, int length, long first, long last)
      throws IOException {
    current.continueAt(first);
    current.draft.take(records, 0, length, last);
    current.save();
  }

  /**
   * Saves all that only a segment still holds: whatever the volumes lack of it, and the entries in
   * it that caused an intent.
   */
  synchronized void beforeExpiry(long first, long last, Iterable<Batch> batches)
      throws IOException {
    if (!isSoundlyCovered(first, last)) {
      for (Batch batch : batches) {
        mending.continueAt(batch.firstPosition());
        mending.draft.take(batch.buffer(), batch.offset(), batch.length(), batch.lastPosition());
      }
      mending.save();
    }
    findCauses(first, last);
    for (Batch batch : batches) {
      causes.continueAt(batch.firstPosition());
      int from = Math.toIntExact(batch.firstPosition() - first);
      for (int bit = wanted.nextSetBit(from);
          bit >= 0 && first + bit <= batch.lastPosition();
          bit = wanted.nextSetBit(bit + 1)) {
        if (extract(batch, first + bit, single)) {
          causes.draft.addEntry(single, 0);
        }
      }
      causes.draft.extendTo(batch.lastPosition());
    }
    causes.save();
  }

  /** Copies the entry at a position, if there is one. A tick becomes a run of its own. */
  static boolean extract(Batch batch, long position, MutableDirectBuffer into) {
    DirectBuffer records = batch.buffer();
    int end = batch.offset() + batch.length();
    for (int at = batch.offset(); at < end; at += Records.length(records, at)) {
      long index = position - Records.position(records, at);
      int run = Records.body(at);
      if (Records.tag(records, at) != Ticks.TAG) {
        if (index == 0) {
          into.putBytes(0, records, at, Records.length(records, at));
          return true;
        }
      } else if (index >= 0 && index < Ticks.count(Records.bodyLength(records, at))) {
        int tick = Ticks.at(run, (int) index);
        long second = records.getLong(tick + Long.BYTES);
        long timeNs = Ticks.baseTimeNs(records, run) + Ticks.timeOffsetNs(second);
        int length =
            Ticks.putSingle(
                into, Records.body(0), timeNs, records.getLong(tick), Ticks.size(second));
        Records.putHeader(into, 0, position, length);
        return true;
      }
    }
    return false;
  }

  private boolean isSoundlyCovered(long first, long last) throws IOException {
    long next = first;
    for (TrailFileName.Shelved shelved : volumes()) {
      if (next <= last && shelved.spine().first() <= next && next <= shelved.spine().last()) {
        try (TrailFile opened = volume.open(shelved)) {
          opened.check();
          next = shelved.spine().last() + 1;
        } catch (Pages.Damage useless) {
          // Another volume may cover the same positions, or else the segment is about to.
        }
      }
    }
    return next > last;
  }

  private void findCauses(long first, long last) throws IOException {
    wanted.clear();
    for (TrailFileName.Shelved shelved : volumes()) {
      if (shelved.spine().lowestIntent() <= last && shelved.spine().last() >= first) {
        try (TrailFile opened = volume.open(shelved)) {
          opened.reports(
              first,
              (position, report) -> {
                long cause = OrderIds.position(report.order.id);
                if (report.type.isOutcome() && first <= cause && cause <= last) {
                  wanted.set(Math.toIntExact(cause - first));
                }
                return true;
              });
        } catch (Pages.Damage useless) {
          // Its reports are saved again as their own segments expire.
        }
      }
    }
  }

  private List<TrailFileName.Shelved> volumes() throws IOException {
    return TrailFileName.list(List.of(archive), lane, TrailFileName.Kind.TRAIL);
  }
}
