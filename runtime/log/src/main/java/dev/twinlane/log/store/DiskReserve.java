package dev.twinlane.log.store;

import dev.twinlane.io.Background;
import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import dev.twinlane.log.Limits;
import dev.twinlane.log.Trouble;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Keeps the end of a member's data disk for getting out of trouble. Trimming needs new entries to
 * commit and a summary to be written, so a disk that the log filled to the brim would stay full.
 *
 * <p>Once the disk is {@linkplain #low low}, the log takes no more ticks but all else goes on. Once
 * the reserve is {@linkplain #halfUsed half used}, it takes only what can free room. Once it is
 * {@linkplain #full full}, it takes nothing, and the member only votes, answers and trims. Other
 * programs can fill the disk too, so a file holds some space until the disk is that full.
 */
public final class DiskReserve implements Job {
  static final long MAX_BYTES = 512 << 20;

  private static final int MAX_FILE_BYTES = 16 << 20;
  private static final long MEASURE_INTERVAL_NS = 100_000_000;

  private final Environment environment;
  private final Disk disk;
  private final Limits limits;
  private final Background background;
  private final String name;
  private Disk.Space space;
  private long appendedBytes;

  /** How much of what was appended the disk had been given when it was last measured. */
  private long measuredBytes;

  private long measureAtNs;
  private boolean busy;
  private boolean wasLow;
  private volatile long summaryBytes;
  private long keptBytes;

  /** The room that the files have given back. It is for getting out of trouble, not for ticks. */
  private long releasedBytes;

  // These belong to the job while it runs.
  private Disk.Space measured;
  private long measuringBytes;
  private boolean held;
  private boolean released;

  DiskReserve(Environment environment, Limits limits, String prefix, Background background)
      throws IOException {
    this.environment = environment;
    this.disk = environment.disk();
    this.limits = limits;
    this.background = background;
    this.name = prefix + ".reserve";
    this.held = disk.exists(name);
    this.measured = disk.space();
    releaseIfFull();
    this.space = measured;
  }

  /** Returns how much of a disk is kept from ticks, and from the witness's quota. */
  public static long bytesOf(long totalBytes) {
    return Math.min(totalBytes / 8, MAX_BYTES);
  }

  /** Returns how much more all lanes together may store before the disk is low. */
  public long roomBytes() {
    return Math.max(0, freeBytes() - releasedBytes - bytesOf(space.totalBytes()));
  }

  /** Returns whether a lane with so much log, and not some other program, is filling the disk. */
  public boolean isMuch(long logBytes) {
    return limits.lanesPerDisk * (logBytes + keptBytes) > space.totalBytes() / 4;
  }

  public boolean low() {
    return roomBytes() == 0;
  }

  /** Counts only what batches may take, which a large summary makes a small part of the reserve. */
  public boolean halfUsed() {
    return freeBytes() - releasedBytes < (bytesOf(space.totalBytes()) + floorBytes(space)) / 2;
  }

  public boolean full() {
    return freeBytes() < floorBytes(space);
  }

  /**
   * Returns whether every lane could store so much, and leave half of the last room for trimming.
   * That must hold a summary even once each segment's last block is filled up.
   */
  public boolean fits(int bytes) {
    // Two neighbours hold more than one segment's worth.
    long segments = 2 + 2 * (appendedBytes - measuredBytes + bytes) / limits.segmentBytes;
    long forSummary = Math.min(summaryBytes, floorBytes(space) / limits.lanesPerDisk);
    return freeBytes() - (long) limits.lanesPerDisk * bytes
        >= Math.max(
            floorBytes(space) / 2,
            limits.lanesPerDisk * (forSummary + segments * Disk.BLOCK_BYTES));
  }

  public Optional<Trouble> trouble() {
    return low() ? Optional.of(Trouble.of(Trouble.Kind.DISK_FULL, describe())) : Optional.empty();
  }

  /** Has the last room hold a summary of this size, without which nothing can be trimmed. */
  public void expectSummary(int bytes) {
    summaryBytes = bytes;
  }

  /** See {@link dev.twinlane.log.ReplicatedLog#keepRoom}. */
  public long keepRoom(long bytes) {
    long mostBytes = roomBytes() / limits.lanesPerDisk + keptBytes;
    boolean modest = limits.lanesPerDisk * bytes <= space.totalBytes() / 2;
    keptBytes = modest ? Math.min(bytes, mostBytes) : 0;
    return keptBytes;
  }

  void appended(int bytes) {
    appendedBytes += bytes;
  }

  void poll(long nowNs, long unwrittenBytes) {
    long unmeasuredBytes = appendedBytes - unwrittenBytes - measuredBytes;
    if (!busy
        && (nowNs >= measureAtNs || unmeasuredBytes > roomBytes() / 8 / limits.lanesPerDisk)) {
      busy = true;
      measureAtNs = nowNs + MEASURE_INTERVAL_NS;
      measuringBytes = appendedBytes - unwrittenBytes;
      background.submit(this);
    }
  }

  @Override
  public void run() throws IOException {
    measured = disk.space();
    releaseIfFull();
    long neededBytes = (long) limits.lanesPerDisk * fileBytes(measured);
    if (!held && measured.freeBytes() > bytesOf(measured.totalBytes()) + 2 * neededBytes) {
      if (!NoRoom.attempt(disk, this::hold).isEmpty()) {
        disk.delete(name + ".draft");
        measured = disk.space();
      }
    }
  }

  @Override
  public void done() {
    busy = false;
    space = measured;
    releasedBytes = released ? (long) limits.lanesPerDisk * fileBytes(space) : 0;
    measuredBytes = measuringBytes;
    if (low() && !wasLow) {
      environment.alarm(describe());
    }
    wasLow = low() || (wasLow && roomBytes() < bytesOf(space.totalBytes()) / 2);
  }

  /** The other lanes on the disk are taken to have written as much as this one. */
  private long freeBytes() {
    return space.freeBytes() - limits.lanesPerDisk * (appendedBytes - measuredBytes + keptBytes);
  }

  private String describe() {
    return "its data disk has only "
        + Math.max(0, freeBytes() >> 20)
        + " of "
        + (space.totalBytes() >> 20)
        + " MB free, so it "
        + (full() ? "stores nothing more" : "logs no ticks as a leader");
  }

  private int fileBytes(Disk.Space of) {
    long share = of.totalBytes() / 32 / limits.lanesPerDisk;
    return Limits.blocks((int) Math.min(share, Math.min(limits.segmentBytes, MAX_FILE_BYTES)));
  }

  /** Batches may take half of it, and the summary may have grown since it was last seen. */
  private long floorBytes(Disk.Space of) {
    long forSummaries = limits.lanesPerDisk * (3 * summaryBytes + Disk.BLOCK_BYTES);
    return Math.max(
        (long) limits.lanesPerDisk * fileBytes(of) / 2,
        Math.min(forSummaries, bytesOf(of.totalBytes()) * 3 / 8));
  }

  private void releaseIfFull() throws IOException {
    long filesBytes = (long) limits.lanesPerDisk * fileBytes(measured);
    if (held && measured.freeBytes() < floorBytes(measured) + filesBytes) {
      disk.delete(name);
      disk.sync();
      held = false;
      released = true;
      measured = disk.space();
    }
  }

  /** The bytes are random, since a file system that compresses would keep no room for zeros. */
  private void hold() throws IOException {
    byte[] noise = new byte[Disk.BLOCK_BYTES];
    SplittableRandom random = new SplittableRandom(0);
    ByteBuffer piece = Disk.alignedBuffer(Math.min(fileBytes(measured), DiskFile.GENTLE_BYTES));
    while (piece.hasRemaining()) {
      random.nextBytes(noise);
      piece.put(noise);
    }
    String draft = name + ".draft";
    try (DiskFile file = disk.openDirect(draft)) {
      for (long at = 0; at < fileBytes(measured); at += piece.capacity()) {
        file.write(at, piece.clear());
      }
      file.sync();
    }
    disk.rename(draft, name);
    held = true;
    released = false;
    measured = disk.space();
  }
}
