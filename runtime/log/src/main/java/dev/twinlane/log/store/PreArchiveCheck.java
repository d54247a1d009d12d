package dev.twinlane.log.store;

import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Job;
import dev.twinlane.log.Limits;
import dev.twinlane.log.Member;
import dev.twinlane.log.Repair;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads a site's oldest segment back before it is archived, and holds it until {@link Repair} has
 * mended any damage. Nothing else reads most segments, and nothing repairs an archived one.
 *
 * <p>Reads delay the log's syncs, so they are small and spaced. They come sooner if the log grows
 * quickly, or trimming would fall behind.
 */
public final class PreArchiveCheck {
  private static final long READ_GAP_NS = 4_000_000;

  /** How long a copy is waited for. Holding the segment for ever would fill the disk. */
  private static final long PATIENCE_NS = 10_000_000_000L;

  /** How long damage that went to the archive is shown as a trouble. The alarm is kept longer. */
  private static final long SHOWN_NS = 3_600_000_000_000L;

  private final Member member;
  private final LogStore store;
  private final SegmentScanner scanner;
  private @Nullable Reading reading;
  private boolean busy;
  private long readAtNs;
  private long readAtBytes;
  private long dueNs;
  private String loss = "";
  private long lossNs;

  public PreArchiveCheck(Member member) {
    this.member = member;
    this.store = member.store;
    this.scanner = new SegmentScanner(Limits.blocks(member.limits.chunkBytes));
  }

  /** Trims what lies below a position, as far as it is checked. Returns when to poll again. */
  public long trim(long keepFrom) {
    dueNs = Long.MAX_VALUE;
    while (!busy && store.archive.oldestMayGo(keepFrom)) {
      Segment oldest = store.segments.get(0);
      if (reading == null || !reading.covers(oldest)) {
        reading = new Reading(oldest, store.segments.lastOf(0));
      }
      if (!reading.advance()) {
        break;
      }
      if (reading.firstLost != 0) {
        report(reading);
      }
      store.archive.removeOldest();
    }
    return dueNs;
  }

  /** Describes the last segment that went to the archive damaged, if that was lately. */
  public Optional<String> problem() {
    return loss.isEmpty() || member.nowNs - lossNs > SHOWN_NS
        ? Optional.empty()
        : Optional.of(loss);
  }

  private void report(Reading damaged) {
    loss =
        ArchivedSegment.name(store.prefix, damaged.segment.first, damaged.last)
            + " goes to the archive damaged at position "
            + damaged.firstLost
            + ": no other member gave a sound copy";
    lossNs = member.nowNs;
    member.alarm(loss);
  }

  /** One pass over one segment. Each run takes the batches of about one read. */
  private final class Reading implements Job {
    final Segment segment;
    final long last;
    long firstLost;

    private final int arrangement;
    private Segment.Spot spot;
    private LogStore.@Nullable Damage damage;

    /** How many repairs there had been when the scanner was started, or -1 before that. */
    private long repairs = -1;

    private long giveUpAtNs;

    Reading(Segment segment, long last) {
      this.segment = segment;
      this.last = last;
      this.arrangement = segment.arrangement;
      this.spot = new Segment.Spot(segment.first, 0);
    }

    boolean covers(Segment other) {
      return other == segment && other.arrangement == arrangement;
    }

    /** Takes the next step. Returns whether the segment may go. */
    boolean advance() {
      if (repairs != store.repairs()) {
        // What the scanner has read ahead may have been written over since.
        repairs = store.repairs();
        damage = null;
        scanner.start(spot, last);
      }
      if (damage != null && !settle(damage)) {
        return false;
      }
      if (spot.position() > last) {
        return true;
      }
      if (member.nowNs < readAtNs && store.bytes() < readAtBytes) {
        dueNs = readAtNs;
      } else {
        readAtNs = member.nowNs + READ_GAP_NS;
        readAtBytes = store.bytes() + scanner.readBytes / 2;
        busy = true;
        store.reads.submit(this);
      }
      return false;
    }

    /** Has the damage repaired, or gives it up. Returns whether the pass can go on. */
    private boolean settle(LogStore.Damage found) {
      // The log forgets positions that the other site could replace only with its summary.
      boolean forgotten = found.end() <= store.first();
      if (!member.peers[0].inTouch() && member.role.peerGoneThrough() == 0) {
        giveUpAtNs = member.nowNs + PATIENCE_NS;
      }
      if (!forgotten && member.nowNs < giveUpAtNs) {
        store.damageFound(found);
        return false;
      }
      firstLost = firstLost == 0 ? found.start().position() : firstLost;
      spot = new Segment.Spot(forgotten ? found.end() : last + 1, found.start().offset());
      scanner.start(spot, last);
      damage = null;
      return true;
    }

    @Override
    public void run() throws IOException {
      long expected = spot.position();
      long offset = spot.offset();
      long until = (offset / scanner.readBytes + 1) * scanner.readBytes;
      try (DiskFile file = store.disk.openDirect(segment.name)) {
        while (expected <= last && offset < until) {
          BatchView batch = scanner.next(file);
          if (batch == null || batch.firstPosition() != expected) {
            long end = batch == null ? last + 1 : batch.firstPosition();
            damage = new LogStore.Damage(segment, new Segment.Spot(expected, offset), end);
            break;
          }
          expected = batch.lastPosition() + 1;
          offset = scanner.offset();
        }
      }
      spot = new Segment.Spot(expected, offset);
    }

    @Override
    public void done() {
      busy = false;
      giveUpAtNs = member.nowNs + PATIENCE_NS;
    }
  }
}
