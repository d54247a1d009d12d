package dev.twinlane.trail;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.log.store.ReadBackPass;
import dev.twinlane.log.store.Span;
import dev.twinlane.log.store.StoredLog;
import dev.twinlane.trail.TrailFileName.Kind;
import dev.twinlane.trail.TrailFileName.Shelved;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One site's volumes of a lane, as {@link TrailMirror} needs them. It blocks, and serves one
 * background thread.
 */
final class TrailShelf {
  /** How much log is read for one volume that has to be made. A batch holds far fewer entries. */
  private static final long MADE_POSITIONS = 4 << 20;

  private static final int TOLD_CAUSES = 16 << 10;
  private static final String INCOMING = "trail.incoming";

  private final Disk data;
  private final Disk archive;
  private final int clusterId;
  private final int lane;
  private final VolumeWriter volumeWriter;
  private final CauseFinder finder;
  private final StoredLog log;
  private final TrailFile volume = new TrailFile();
  private final Set<String> damaged = new HashSet<>();
  private final List<String> newlyDamaged = new ArrayList<>();

  /** What the log was meant to hold, and did not. */
  private Positions barren = Positions.NONE;

  /** The names of the volumes that a {@link ReadBackPass} has yet to read. */
  private final Set<String> unread = new HashSet<>();

  /** What the volumes on the data disk took at the last look. Any thread may read it. */
  volatile long waitingBytes;

  private Disk receiving;
  private int checked;

  /**
   * What a look found.
   *
   * @param trail what sound volumes cover, or the log from which they can be made
   * @param causes the same for the volumes of causes
   * @param archivedTrail what the sound volumes of the trail in the archive cover
   * @param damaged the volumes that were newly found damaged
   */
  record Stock(
      Positions trail, Positions causes, Positions archivedTrail, int files, List<String> damaged) {
    static final Stock NONE =
        new Stock(Positions.NONE, Positions.NONE, Positions.NONE, 0, List.of());

    Positions of(Kind kind) {
      return kind == Kind.TRAIL ? trail : causes;
    }

    Stock with(TrailFileName fileName) {
      Positions more = of(fileName.kind()).plus(Positions.of(fileName.first(), fileName.last()));
      return fileName.kind() == Kind.TRAIL
          ? new Stock(more, causes, archivedTrail, files, damaged)
          : new Stock(trail, more, archivedTrail, files, damaged);
    }
  }

  TrailShelf(
      Disk data,
      Disk archive,
      int clusterId,
      int lane,
      VolumeWriter volumeWriter,
      CauseFinder finder) {
    this.finder = finder;
    this.data = data;
    this.archive = archive;
    receiving = data;
    this.clusterId = clusterId;
    this.lane = lane;
    this.volumeWriter = volumeWriter;
    log = new StoredLog(List.of(data.readOnly(), archive.readOnly()), lane);
  }

  /** Takes a step of a {@link ReadBackPass}, and returns how many volumes are still unread. */
  int readBack(ReadBackPass.Step step) throws IOException {
    if (step == ReadBackPass.Step.NONE) {
      return 0;
    }
    List<Shelved> all = new ArrayList<>(volumes(Kind.TRAIL));
    all.addAll(volumes(Kind.CAUSES));
    if (step == ReadBackPass.Step.GO_ON) {
      all.removeIf(shelved -> !unread.contains(shelved.fileName().name()));
    }
    unread.clear();
    long bytes = 0;
    for (Shelved shelved : all) {
      if (bytes < ReadBackPass.STEP_BYTES) {
        bytes += Math.max(Pages.PAGE_BYTES, shelved.bytes());
        isSound(shelved);
      } else {
        unread.add(shelved.fileName().name());
      }
    }
    return unread.size();
  }

  /**
   * Reads the next volume back, and says what is here, given what the log holds.
   *
   * @param lostThere the positions whose causes the other site cannot supply
   */
  Stock look(Positions logged, Positions lostThere) throws IOException {
    waitingBytes = bytesOnDataDisk();
    List<Shelved> trail = volumes(Kind.TRAIL);
    List<Shelved> causes = volumes(Kind.CAUSES);
    List<Shelved> all = Stream.concat(trail.stream(), causes.stream()).toList();
    if (!all.isEmpty()) {
      checked = (checked + 1) % all.size();
      isSound(all.get(checked));
    }
    Positions usable = logged.minus(barren);
    Positions archivedTrail = cover(trail.stream().filter(this::isArchived));
    List<String> news = List.copyOf(newlyDamaged);
    newlyDamaged.clear();
    Positions covered = cover(trail.stream());
    tidy(all, covered, usable);
    settle(causes, lostThere);
    return new Stock(
        covered.plus(usable), cover(causes.stream()).plus(usable), archivedTrail, all.size(), news);
  }

  /** A provisional volume that nothing can complete is the best there is, and so gets copied. */
  private void settle(List<Shelved> causes, Positions lostThere) {
    Positions complete = cover(causes.stream());
    Positions beyondHelp = complete.plus(lostThere);
    for (Shelved shelved : causes) {
      TrailFileName fileName = shelved.fileName();
      if (fileName.isProvisional()
          && !complete.covers(fileName.first(), fileName.last())
          && beyondHelp.covers(fileName.first(), fileName.last())) {
        try {
          shelved.disk().rename(fileName.name(), fileName.asFinal().name());
        } catch (IOException movedOrFailing) {
          // The next look tries again.
        }
      }
    }
  }

  private long bytesOnDataDisk() throws IOException {
    long bytes = 0;
    for (Kind kind : Kind.values()) {
      for (Shelved waiting : TrailFileName.list(List.of(data), lane, kind)) {
        try {
          bytes += waiting.bytes();
        } catch (NoSuchFileException replaced) {
          // The next look counts the longer one.
        }
      }
    }
    return bytes;
  }

  /** Moves what waits on the data disk to the archive, and fills the first gap that the log can. */
  private void tidy(List<Shelved> all, Positions covered, Positions logged) {
    try {
      for (Shelved waiting : all) {
        if (!isArchived(waiting) && !damaged.contains(waiting.fileName().name())) {
          Disk.Space space = archive.space();
          if (space.freeBytes() < waiting.bytes()) {
            return;
          }
          data.moveTo(waiting.fileName().name(), archive);
        }
      }
      long end = all.stream().mapToLong(shelved -> shelved.fileName().last()).max().orElse(0);
      Positions gaps = Positions.of(1, end).within(logged).minus(covered);
      if (!gaps.isEmpty()) {
        supply(Kind.TRAIL, gaps.spans().get(0));
      }
    } catch (IOException archiveStillFails) {
      // The archive's own alert says so, and the next look tries again.
    }
  }

  /** Returns a sound volume that holds a span's first position, made from the log if need be. */
  Optional<Shelved> supply(Kind kind, Span span) throws IOException {
    Optional<Shelved> found = find(kind, span.first());
    if (found.isPresent()) {
      return found;
    }
    log.refresh();
    long wanted =
        Math.min(span.first() + MADE_POSITIONS, Math.min(span.last(), log.commitPosition()));
    long last = kind == Kind.TRAIL ? wanted : Math.min(wanted, finder.completeThrough());
    if (last < span.first()) {
      return Optional.empty();
    }
    VolumeWriter.Batches batches = VolumeWriter.Batches.of(log, span.first(), last);
    if (kind == Kind.TRAIL) {
      volumeWriter.mend(batches);
    } else {
      volumeWriter.saveCauses(span.first(), last, batches, finder);
    }
    found = find(kind, span.first());
    if (found.isEmpty() && last == wanted) {
      Positions missing = Positions.of(span.first(), last).minus(cover(volumes(kind).stream()));
      barren = barren.plus(Positions.of(missing.spans().stream().limit(1)));
    }
    return found;
  }

  /** Returns the causes at the start of a span, as many as make a short message. */
  MirrorMessage.Causes causes(Span span) throws IOException {
    long first = span.first();
    long last = Math.min(span.last(), first + MADE_POSITIONS);
    List<Long> causes =
        finder.find(new Span(first, last)).stream()
            .limit(TOLD_CAUSES)
            .mapToObj(bit -> first + bit)
            .toList();
    return new MirrorMessage.Causes(
        new Span(first, causes.size() < TOLD_CAUSES ? last : causes.get(TOLD_CAUSES - 1)), causes);
  }

  /** Returns part of a volume. Throws if that has since been moved or replaced. */
  byte[] read(Shelved shelved, long offset, int mostBytes) throws IOException {
    try (DiskFile file = shelved.disk().readOnly().open(shelved.fileName().name())) {
      ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(mostBytes, file.size() - offset));
      file.read(offset, bytes);
      return bytes.array();
    }
  }

  /** Stores part of the other site's volume. After the last part, it is checked and shelved. */
  void receive(TrailFileName fileName, long offset, MirrorMessage.Piece piece) throws IOException {
    if (offset == 0) {
      receiving.delete(INCOMING);
      receiving = placeFor(piece.totalBytes());
      receiving.delete(INCOMING);
    }
    try (DiskFile file = receiving.open(INCOMING)) {
      file.writeGently(offset, ByteBuffer.wrap(piece.bytes()));
      file.sync();
    }
    if (offset + piece.bytes().length >= piece.totalBytes()) {
      check(receiving, INCOMING);
      receiving.rename(INCOMING, fileName.name());
      receiving.sync();
      damaged.remove(fileName.name());
    }
  }

  /** It takes less of the data disk than makes {@link TrailRescue} delete volumes there. */
  private Disk placeFor(long bytes) throws IOException {
    if (archive.space().freeBytes() >= bytes) {
      return archive;
    }
    Disk.Space space = data.space();
    if (space.freeBytes() - bytes > space.totalBytes() / 3) {
      return data;
    }
    throw new IOException("there is no room for a volume");
  }

  private Optional<Shelved> find(Kind kind, long position) throws IOException {
    for (Shelved shelved : volumes(kind)) {
      if (shelved.fileName().span().holds(position)
          && !shelved.fileName().isProvisional()
          && isSound(shelved)) {
        return Optional.of(shelved);
      }
    }
    return Optional.empty();
  }

  private boolean isSound(Shelved shelved) throws IOException {
    String name = shelved.fileName().name();
    try {
      check(shelved.disk(), name);
      damaged.remove(name);
      return true;
    } catch (NoSuchFileException replaced) {
      return false;
    } catch (IOException e) {
      if (damaged.add(name)) {
        newlyDamaged.add(name + " is damaged: " + e.getMessage());
      }
      return false;
    }
  }

  private void check(Disk disk, String name) throws IOException {
    try (TrailFile opened = volume.open(disk, name)) {
      opened.check();
      if (opened.clusterId() != clusterId) {
        throw new IOException("it belongs to cluster " + opened.clusterId());
      }
    }
  }

  private boolean isArchived(Shelved shelved) {
    return shelved.disk().equals(archive);
  }

  private Positions cover(Stream<Shelved> volumes) {
    return Positions.of(
        volumes
            .map(Shelved::fileName)
            .filter(fileName -> !fileName.isProvisional())
            .filter(fileName -> damaged.isEmpty() || !damaged.contains(fileName.name()))
            .map(TrailFileName::span));
  }

  /** The data disk is listed first, since volumes move from there. */
  private List<Shelved> volumes(Kind kind) throws IOException {
    return TrailFileName.list(List.of(data, archive), lane, kind);
  }
}
