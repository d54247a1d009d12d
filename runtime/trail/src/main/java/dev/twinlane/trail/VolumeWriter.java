package dev.twinlane.trail;

import dev.twinlane.io.Disk;
import dev.twinlane.log.Batch;
import dev.twinlane.log.store.Span;
import dev.twinlane.log.store.StoredLog;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Ticks;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Does all writing of one lane's trail in one directory. It blocks. Background threads call it, and
 * never the lane's own.
 */
final class VolumeWriter {
  /** A volume that grows is written again at each save, so it grows no further than this. */
  private static final int GROWING_BYTES = 256 << 10;

  private final Disk archive;
  private final int lane;
  private final TrailAppender current;
  private final TrailWriter mending;
  private final TrailWriter allCauses;
  private final TrailWriter causesSoFar;
  private final TrailFile volume = new TrailFile();
  private final MutableDirectBuffer single = new ExpandableArrayBuffer();

  /** Some of the log, which can be read more than once. */
  interface Batches {
    void forEach(Taker taker) throws IOException;

    static Batches of(Iterable<Batch> batches) {
      return taker -> {
        for (Batch batch : batches) {
          taker.take(batch);
        }
      };
    }

    /** Returns the sound batches that lie between two positions. */
    static Batches of(StoredLog log, long first, long last) {
      return taker ->
          log.read(
              first,
              last,
              (batch, term) -> {
                if (batch.lastPosition() <= last) {
                  taker.take(batch);
                }
                return true;
              });
    }
  }

  /** Takes a batch, which is valid only during the call. */
  interface Taker {
    void take(Batch batch) throws IOException;
  }

  /** {@code besideLog} says that the directory is on the data disk. */
  VolumeWriter(Disk archive, int clusterId, int lane, int volumeBytes, boolean besideLog) {
    this.archive = archive;
    this.lane = lane;
    BiFunction<TrailFileBuilder, Integer, TrailWriter> writer =
        (draft, bytes) ->
            new TrailWriter(
                archive, draft, bytes, new StableCopies(archive, volumeBytes / bytes), besideLog);
    Supplier<TrailFileBuilder> trail =
        () -> new TrailFileBuilder(TrailFileName.Kind.TRAIL, clusterId, lane);
    int smallBytes = Math.min(volumeBytes, GROWING_BYTES);
    current =
        new TrailAppender(
            archive,
            volumeBytes,
            writer.apply(trail.get(), volumeBytes),
            writer.apply(trail.get(), smallBytes));
    mending = writer.apply(trail.get(), volumeBytes);
    allCauses =
        writer.apply(new TrailFileBuilder(TrailFileName.Kind.CAUSES, clusterId, lane), smallBytes);
    causesSoFar = writer.apply(TrailFileBuilder.ofProvisionalCauses(clusterId, lane), smallBytes);
  }

  /** Returns the last position that any volume covers. */
  synchronized long end() throws IOException {
    return volumes().stream().mapToLong(shelved -> shelved.fileName().last()).max().orElse(0);
  }

  /** Saves the records that the log holds from {@code first} to {@code last}. */
  synchronized void add(DirectBuffer records, int length, long first, long last)
      throws IOException {
    current.add(records, length, first, last);
  }

  /**
   * Saves all that only a segment still holds: whatever the volumes lack of it, and the entries in
   * it that caused an intent.
   */
  synchronized void beforeExpiry(long first, long last, Batches batches, CauseFinder finder)
      throws IOException {
    if (!isSoundlyCovered(first, last)) {
      mend(batches);
    }
    saveCauses(first, last, batches, finder);
  }

  /** Saves the reports and the rare entries of some batches. */
  synchronized void mend(Batches batches) throws IOException {
    write(
        mending,
        batches,
        batch ->
            mending.draft.take(
                batch.buffer(), batch.offset(), batch.length(), batch.lastPosition()));
  }

  /** Saves the entries between two positions that are known to have caused an intent. */
  void saveCauses(long first, long last, Batches batches, CauseFinder finder) throws IOException {
    TrailWriter writer = last <= finder.completeThrough() ? allCauses : causesSoFar;
    saveCauses(writer, first, batches, finder.find(new Span(first, last)));
  }

  /** {@code wanted} counts from the position {@code first}. */
  private synchronized void saveCauses(
      TrailWriter causes, long first, Batches batches, BitSet wanted) throws IOException {
    write(
        causes,
        batches,
        batch -> {
          int from = Math.toIntExact(Math.max(0, batch.firstPosition() - first));
          for (int bit = wanted.nextSetBit(from);
              bit >= 0 && first + bit <= batch.lastPosition();
              bit = wanted.nextSetBit(bit + 1)) {
            if (extract(batch, first + bit, single)) {
              causes.draft.addEntry(single, 0);
            }
          }
          causes.draft.extendTo(batch.lastPosition());
        });
  }

  private static void write(TrailWriter writer, Batches batches, Taker taker) throws IOException {
    try {
      writer.resume();
      batches.forEach(
          batch -> {
            writer.continueAt(batch.firstPosition());
            taker.take(batch);
          });
      writer.save();
    } catch (IOException | RuntimeException e) {
      writer.abandon();
      throw e;
    }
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
      if (next <= last && shelved.fileName().first() <= next && next <= shelved.fileName().last()) {
        try (TrailFile opened = volume.open(shelved)) {
          opened.check();
          next = shelved.fileName().last() + 1;
        } catch (Pages.Damage useless) {
          // Another volume may cover the same positions, or else the segment is about to.
        }
      }
    }
    return next > last;
  }

  private List<TrailFileName.Shelved> volumes() throws IOException {
    return TrailFileName.list(List.of(archive), lane, TrailFileName.Kind.TRAIL);
  }
}
