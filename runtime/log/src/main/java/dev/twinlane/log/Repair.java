package dev.twinlane.log;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.UnreadableBlocks;
import dev.twinlane.log.frame.BatchFrame;
import dev.twinlane.log.frame.Flags;
import dev.twinlane.log.store.BatchCursor;
import dev.twinlane.log.store.BatchView;
import dev.twinlane.log.store.LogStore;
import dev.twinlane.log.store.Segment;
import dev.twinlane.log.store.StartupScan;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Writes a peer's copy over committed batches that cannot be read. After each start it also reads
 * the older segments once, so that damage is found while a good copy exists, and all of them again
 * on request. A member that serves reads at a gentle pace, but for what lies past the floor.
 */
public final class Repair {
  private final Member member;
  private final LogStore store;
  private BatchCursor scrub;
  private long unreadThrough;
  private long scrubLast;

  /** The first pass takes the holes that the start found, or else what is unread past the floor. */
  private boolean firstPass;

  private long scrubAtNs;
  private long askAtNs;
  private int turn = 1;
  private boolean patching;
  private LogStore.@Nullable Damage reported;

  Repair(Member member) {
    this.member = member;
    this.store = member.store;
    StartupScan found = store.found;
    unreadThrough = found.scannedFrom - 1;
    scrubLast = unreadThrough;
    long from = 1;
    if (found.hole != 0) {
      firstPass = true;
      from = found.hole;
      scrubLast = found.commit;
    } else if (store.floor() < unreadThrough) {
      firstPass = true;
      from = store.floor() + 1;
      unreadThrough = store.floor();
    }
    scrub = BatchCursor.overDisk(store, from);
    store.floorIsHeld = this::holdsFloor;
  }

  /** Returns whether this disk has unread entries that the witness still keeps. */
  boolean unreadPastFloor() {
    return firstPass;
  }

  /** The witness drops its copy of what is below the floor, so the sites' copies must be read. */
  private boolean holdsFloor() {
    boolean otherIsUnread = member.peers[0].has(Flags.UNREAD) && member.role.peerGoneThrough() == 0;
    return member.site != null && (firstPass || otherIsUnread);
  }

  /** Reads all that is committed back from the disk, from the start. */
  void readBack() {
    unreadThrough = Math.min(store.commit(), store.durable());
    if (!firstPass) {
      scrubLast = unreadThrough;
      scrub = BatchCursor.overDisk(store, 1);
    }
  }

  /** Says how far the read-back has come, unless it has ended. */
  Optional<String> unread() {
    return Math.max(scrubLast, firstPass ? unreadThrough : 0) < store.first()
        ? Optional.empty()
        : Optional.of(
            "it is reading its log back, at position " + scrub.position() + " of " + scrubLast);
  }

  /** Returns whether this life has found damage in the log or its summary, repaired or not. */
  boolean foundDamage() {
    return reported != null || problem().isPresent();
  }

  /** Describes what is known to be damaged and not yet repaired. */
  Optional<String> problem() {
    LogStore.Damage damage = store.damage();
    if (member.lacksSummary()) {
      return Optional.of("the summary of the trimmed log is damaged or missing");
    } else if (damage != null) {
      return Optional.of(describe(damage));
    }
    return firstPass && store.found.hole != 0
        ? Optional.of("the log is damaged at position " + store.found.hole)
        : Optional.empty();
  }

  /** Returns whether the disk has shown damage, and some of the log on it is still unread. */
  boolean suspect() {
    return scrubLast > 0 && (reported != null || member.recovery.doubtsDisk());
  }

  /** Returns whether no damage is known or suspected. */
  boolean sound() {
    return problem().isEmpty() && !suspect();
  }

  private static String describe(LogStore.Damage damage) {
    return damage.segment().name + " is damaged at position " + damage.start().position();
  }

  void poll() {
    scrub();
    store.raiseFloor(0); // as far as it was held back
    LogStore.Damage damage = store.damage();
    if (member.lacksSummary()) {
      ask(0, 0);
    } else if (damage != null && !patching) {
      if (firstWanted(damage) >= damage.end() || !store.segments.contains(damage.segment())) {
        store.damageMended();
        return;
      }
      if (!damage.equals(reported)) {
        reported = damage;
        member.alarm(describe(damage) + "; fetching a sound copy");
      }
      ask(firstWanted(damage), damage.end() - 1);
    }
  }

  private long firstWanted(LogStore.Damage damage) {
    return Math.max(damage.start().position(), store.first());
  }

  private void ask(long from, long last) {
    if (member.nowNs >= askAtNs) {
      turn = member.peers[1 - turn].inTouch() ? 1 - turn : turn;
      askAtNs = member.nowNs + member.limits.timeoutNs / 2;
      member.peers[turn].send(
          new PeerMessage.Mend(from, last, store.commit(), store.termAt(store.commit())));
    }
  }

  void onMending(BatchFrame frame) {
    LogStore.Damage damage = store.damage();
    if (damage == null
        || patching
        || !store.segments.contains(damage.segment())
        || frame.previousPosition() + 1 != firstWanted(damage)
        || frame.lastPosition() >= damage.end()
        || frame.batchBytes() == 0) {
      return;
    }
    ByteBuffer patch = ByteBuffer.allocate(frame.batchBytes());
    for (BatchView batch = frame.first(); batch != null; batch = frame.next()) {
      batch.copyTo(patch);
    }
    long last = frame.lastPosition();
    Segment segment = damage.segment();
    long endOffset = damage.start().offset() + patch.capacity();
    // If the start of the hole has been trimmed, the rest moves up to where the hole begins.
    boolean shifted = firstWanted(damage) > damage.start().position();
    patching = true;
    store.writer.seal();
    store.patch(
        () -> write(segment, damage.start().offset(), patch.flip()),
        written -> {
          patching = false;
          if (!written) {
            return;
          }
          member.note("repaired " + segment.name + " up to position " + last);
          store.segments.grow(segment, endOffset);
          if (shifted) {
            segment.rearranged();
          }
          store.damageMended();
          askAtNs = 0;
          turn = 1 - turn;
        });
  }

  /** Batches are the same bytes on every member, so the copies fit where the lost ones were. */
  private void write(Segment segment, long offset, ByteBuffer patch) throws IOException {
    if (meetsUnreadableBlock(segment, offset, patch.remaining())) {
      UnreadableBlocks.replaceFile(store.disk, segment.name);
    }
    try (DiskFile file = store.disk.open(segment.name)) {
      file.write(offset, patch);
      int padding = (int) (-file.size() & (Disk.BLOCK_BYTES - 1));
      if (padding > 0) {
        file.write(file.size(), ByteBuffer.allocate(padding));
      }
      file.sync();
    }
    store.disk.sync();
  }

  private boolean meetsUnreadableBlock(Segment segment, long offset, int bytes) throws IOException {
    try (DiskFile file = store.disk.open(segment.name)) {
      file.read(offset, ByteBuffer.allocate(bytes));
      return file.metUnreadableBlock();
    }
  }

  private void scrub() {
    while (scrubLast > 0) {
      scrub.seek(Math.max(scrub.position(), store.first()));
      if (scrub.position() > Math.min(scrubLast, store.commit())) {
        scrubLast = firstPass ? unreadThrough : 0;
        firstPass = false;
        scrub.seek(1);
        continue;
      }
      if (!firstPass && !member.recovering() && scrub.needsRead()) {
        if (member.nowNs < scrubAtNs) {
          return;
        }
        scrubAtNs = member.nowNs + member.limits.heartbeatNs / 2;
      }
      BatchView batch = scrub.peek();
      if (batch == null) {
        return;
      }
      scrub.pass(batch);
    }
  }
}
