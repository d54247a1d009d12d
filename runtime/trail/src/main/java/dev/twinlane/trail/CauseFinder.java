package dev.twinlane.trail;

import dev.twinlane.io.Disk;
import dev.twinlane.log.Batch;
import dev.twinlane.log.store.Span;
import dev.twinlane.log.store.StoredLog;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongHashSet;

/**
 * Finds the positions that caused an intent. The intent's outcome shows that, or a worker's entry
 * that it has none yet, and either may stand anywhere later in the log. Volumes are searched by
 * their names. What no volume covers is read from the log, and the far part of that only once. It
 * blocks, and serves one thread at a time.
 */
final class CauseFinder {
  private final List<Disk> disks;
  private final int lane;
  private final int nearPositions;
  private final StoredLog log;
  private final NamedCauses named;
  private final TrailFile volume = new TrailFile();
  private final Report report = new Report();
  private final BitSet found = new BitSet();

  /** The causes from {@link #first} on that {@link #read} shows, and not near them. */
  private final LongHashSet distant = new LongHashSet();

  private Positions read = Positions.NONE;
  private long first;
  private long last;

  CauseFinder(List<Disk> disks, int lane, int segmentBytes, NamedCauses named) {
    this.named = named;
    this.disks = disks.stream().map(Disk::readOnly).toList();
    this.lane = lane;
    nearPositions = segmentBytes / 128;
    log = new StoredLog(this.disks, lane);
  }

  /** Returns up to where {@link #find} misses none, if it is called after this. */
  long completeThrough() {
    return named.completeThrough;
  }

  /** Returns the causes in a span, counted from its start. They are valid until the next call. */
  BitSet find(Span span) throws IOException {
    if (span.first() < first) {
      read = Positions.NONE;
    }
    first = span.first();
    last = span.last();
    found.clear();
    named.forEach(this::mark); // First, since they are forgotten once a volume has them.
    Positions covered = searchVolumes();
    long nearEnd = last + nearPositions;
    Positions near = Positions.of(first, nearEnd).minus(covered);
    Positions far = Positions.of(nearEnd + 1, Long.MAX_VALUE - 1).minus(covered.plus(read));
    searchLog(near.plus(far));
    for (LongHashSet.LongIterator causes = distant.iterator(); causes.hasNext(); ) {
      long cause = causes.nextValue();
      if (cause < first) {
        causes.remove();
      }
      mark(cause);
    }
    return found;
  }

  /** Returns what sound volumes cover, from the span on. */
  private Positions searchVolumes() throws IOException {
    List<Span> covered = new ArrayList<>();
    for (TrailFileName.Shelved shelved :
        TrailFileName.list(disks, lane, TrailFileName.Kind.TRAIL)) {
      TrailFileName fileName = shelved.fileName();
      if (fileName.last() >= first && (fileName.lowestIntent() > last || search(shelved))) {
        covered.add(fileName.span());
      }
    }
    return Positions.of(covered.stream());
  }

  private boolean search(TrailFileName.Shelved shelved) throws IOException {
    try (TrailFile opened = volume.open(shelved)) {
      opened.reports(
          first,
          (position, news) -> {
            mark(causeOf(news));
            return true;
          });
      opened.entries(
          first, Trail.END, (timeNs, entry, at) -> NamedCauses.in(entry, at).forEach(this::mark));
      return true;
    } catch (Pages.Damage useless) {
      return false;
    }
  }

  private void searchLog(Positions parts) throws IOException {
    if (!parts.isEmpty()) {
      log.refresh();
    }
    for (Span part : parts.spans()) {
      log.read(
          part.first(),
          part.last(),
          (batch, term) -> {
            search(batch);
            return true;
          });
      read = read.plus(Positions.of(part.first(), Math.min(part.last(), log.commitPosition())));
    }
  }

  private void search(Batch batch) {
    DirectBuffer records = batch.buffer();
    int end = batch.offset() + batch.length();
    for (int at = batch.offset(); at < end; at += Records.length(records, at)) {
      long position = Records.position(records, at);
      if (Records.tag(records, at) == Report.TAG) {
        report.read(records, Records.body(at), Records.bodyLength(records, at));
        onShown(causeOf(report), position);
      } else {
        NamedCauses.in(records, at).forEach(cause -> onShown(cause, position));
      }
    }
  }

  private void onShown(long cause, long atPosition) {
    mark(cause);
    if (cause >= first && atPosition - cause > nearPositions) {
      distant.add(cause);
    }
  }

  /** Returns 0 for a report that is no outcome. */
  private static long causeOf(Report report) {
    return report.type.isOutcome() ? OrderIds.position(report.order.id) : 0;
  }

  private void mark(long cause) {
    if (first <= cause && cause <= last) {
      found.set(Math.toIntExact(cause - first));
    }
  }
}
