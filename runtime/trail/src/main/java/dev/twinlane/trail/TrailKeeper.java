package dev.twinlane.trail;

import dev.twinlane.io.Background;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import dev.twinlane.log.Batch;
import dev.twinlane.log.LogReader;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.wire.AuditEntry;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Records;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableDirectByteBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one lane's trail up with its committed log. The lane's thread only copies records other
 * than ticks into one of two buffers; a background thread indexes and writes the other. Nothing
 * waits for it: if the archive is slow it falls behind, and reads the log again later.
 */
public final class TrailKeeper {
  private static final long SAVE_EVERY_NS = 2_000_000_000L;

  /** After the close, nodes may be stopped at any moment, and no order waits for the disk. */
  private static final long SAVE_SOON_NS = 50_000_000L;

  private static final int SESSION_TAG = Entry.CODEC.tagOf(Entry.Session.class);

  /** These can restrain strategies, so a backup that follows one must not have to wait for it. */
  private static final BitSet RESTRAINING_TAGS =
      Stream.of(
              Entry.Change.class,
              Entry.Halt.class,
              Entry.ReduceOnly.class,
              LimitEntry.Policy.class,
              AuditEntry.Stopped.class)
          .mapToInt(Entry.CODEC::tagOf)
          .collect(BitSet::new, BitSet::set, BitSet::or);

  private static final int MAX_VOLUME_BYTES = 4 << 20;
  private static final int CATCH_UP_SLICE_BYTES = 256 << 10;

  private final Environment environment;
  private final VolumeWriter volumeWriter;
  final NamedCauses named = new NamedCauses();
  private final CauseFinder expiring;
  final TrailRescue rescue;
  final TrailShelf shelf;
  private final Background background;
  private final int segmentBytes;
  private final int pieceBytes;
  private Piece filling;
  private Piece other;
  private boolean saving;
  private boolean failing;
  private boolean closed;
  private long savedNs;
  private @Nullable LogReader reader;

  /** Goes on from where the archive's trail ends. It blocks, like any agent's constructor. */
  public TrailKeeper(Environment environment, int clusterId, int lane, int segmentBytes) {
    this.environment = environment;
    this.segmentBytes = segmentBytes;
    int volumeBytes = Math.max(Pages.PAGE_BYTES, Math.min(MAX_VOLUME_BYTES, segmentBytes / 16));
    pieceBytes = volumeBytes / 2;
    volumeWriter = new VolumeWriter(environment.archive(), clusterId, lane, volumeBytes, false);
    Disk data = environment.disk();
    List<Disk> both = List.of(data, environment.archive());
    expiring = new CauseFinder(both, lane, segmentBytes, named);
    rescue =
        new TrailRescue(
            new VolumeWriter(data, clusterId, lane, volumeBytes, true),
            new CauseFinder(List.of(data), lane, segmentBytes, named),
            expiring);
    CauseFinder supplying = new CauseFinder(both, lane, segmentBytes, named);
    shelf = new TrailShelf(data, environment.archive(), clusterId, lane, volumeWriter, supplying);
    background = environment.bulkBackground("lane" + lane + "-trail");
    filling = new Piece();
    other = new Piece();
    try {
      filling.start(volumeWriter.end() + 1);
    } catch (IOException away) {
      filling.start(1); // Volumes may overlap.
    }
  }

  /** Takes a committed batch, if it is the next and there is room. */
  public void offer(Batch batch) {
    if (batch.firstPosition() == filling.last + 1 && filling.length < pieceBytes) {
      filling.take(batch);
    }
  }

  /** Has the causes kept that a committed entry names, whenever their segments go. */
  public void keep(Entry.Unanswered waiting, long position) {
    named.add(position, waiting.causes());
  }

  /** Learns that every intent caused up to a position has an outcome, or has been named. */
  public void onCausesKnown(long throughPosition) {
    named.completeThrough = Math.max(named.completeThrough, throughPosition);
  }

  /**
   * Catches up with what was not taken when offered, and saves. Returns when to poll again.
   *
   * @param offered the last position that was offered or passed over
   */
  public long poll(ReplicatedLog log, long offered, long nowNs) {
    boolean more = false;
    if (filling.last < offered) {
      more = catchUp(log);
    } else {
      stopReading();
    }
    long everyNs = closed || filling.restrains ? SAVE_SOON_NS : SAVE_EVERY_NS;
    if (filling.length >= pieceBytes
        || filling.logBytes >= 4L * segmentBytes
        || (nowNs >= savedNs + everyNs
            && (filling.notable || filling.logBytes >= segmentBytes / 4))) {
      more |= save() && filling.last < offered;
      savedNs = nowNs;
    }
    return more ? nowNs : filling.notable ? savedNs + everyNs : Long.MAX_VALUE;
  }

  /** Saves what must outlast a segment. It blocks, so it is for a background thread. */
  public void beforeExpiry(long first, long last, Iterable<Batch> batches) throws IOException {
    rescue.requireTold(last);
    volumeWriter.beforeExpiry(first, last, VolumeWriter.Batches.of(batches), expiring);
    named.forgetThrough(last);
  }

  /** Like {@link #beforeExpiry}, but saves to the data disk. */
  public void beforeDrop(long first, long last, Iterable<Batch> batches, boolean archived)
      throws IOException {
    rescue.save(first, last, VolumeWriter.Batches.of(batches), archived);
    named.forgetThrough(last);
  }

  /** Returns whether more can be read at once. */
  private boolean catchUp(ReplicatedLog log) {
    if (filling.last + 1 < log.firstPosition()) {
      // The mirror fills the gap, from this site's archive or from the other site.
      stopReading();
      if (filling.last >= filling.first && !save()) {
        return false;
      }
      filling.start(log.firstPosition());
    }
    for (int bytes = 0; bytes < CATCH_UP_SLICE_BYTES; ) {
      if (reader == null) {
        reader = log.ownersReader(filling.last + 1);
      }
      Batch batch = filling.length < pieceBytes ? reader.next() : null;
      if (batch == null) {
        return false;
      }
      offer(batch);
      bytes += Batch.HEADER_BYTES + batch.length();
    }
    return true;
  }

  private void stopReading() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  /** Returns false if the last piece is still being saved. */
  private boolean save() {
    if (saving) {
      return false;
    }
    saving = true;
    Piece full = filling;
    filling = other;
    other = full;
    filling.start(full.last + 1);
    background.submit(full);
    return true;
  }

  /** The records, less the routine ones, of one range of positions. */
  private final class Piece implements Job {
    private final MutableDirectBuffer records = new ExpandableDirectByteBuffer(2 * pieceBytes);
    private int length;
    private long first;
    private long last;
    private long logBytes;
    private boolean notable;
    private boolean restrains;
    private String failure = "";

    void start(long position) {
      length = 0;
      first = position;
      last = position - 1;
      logBytes = 0;
      notable = false;
      restrains = false;
    }

    void take(Batch batch) {
      DirectBuffer buffer = batch.buffer();
      int end = batch.offset() + batch.length();
      for (int at = batch.offset(); at < end; at += Records.length(buffer, at)) {
        int tag = Records.tag(buffer, at);
        if (!TrailFileBuilder.isRoutine(tag)) {
          records.putBytes(length, buffer, at, Records.length(buffer, at));
          length += Records.length(buffer, at);
          notable |= tag != TrailFileBuilder.CLOCK_TAG;
          restrains |= RESTRAINING_TAGS.get(tag);
        }
        if (tag == SESSION_TAG) {
          closed = !((Entry.Session) Records.entry(buffer, at)).open();
        }
      }
      last = batch.lastPosition();
      logBytes += batch.length();
    }

    @Override
    public void run() {
      failure = "";
      try {
        volumeWriter.add(records, length, first, last);
        named.forget(first, last);
      } catch (IOException | RuntimeException e) {
        // Trading need not stop: no segment goes until what it holds is saved.
        failure = "the audit trail cannot be written: " + e.getMessage();
      }
    }

    @Override
    public void done() {
      saving = false;
      if (!failure.isEmpty() && !failing) {
        environment.alarm(failure);
      }
      failing = !failure.isEmpty();
    }
  }
}
