package dev.twinlane.trail;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Second copies of a lane's newest volumes, under names that do not change. A growing volume gets a
 * new name at each save, so a backup tool that lists the directory and copies later misses it, and
 * takes its stand-in. A stand-in is the volume and one more block, which holds the volume's name.
 * Only readers of files use them.
 */
public final class StableCopies {
  /** A backup finds what it listed until this many further volumes have been filled. */
  private static final int KEPT_VOLUMES = 16;

  private static final String UNFINISHED = "stand-in.draft";
  private static final Pattern NAME =
      Pattern.compile("lane(\\d{1,2})-at(\\d{1,18})-(\\w+)\\.stand-in1");

  /** Writes a volume's pages to a file. */
  interface Content {
    void writeTo(DiskFile file) throws IOException;
  }

  private final Disk archive;
  private final int kept;
  private final ByteBuffer label = Disk.alignedBuffer(Disk.BLOCK_BYTES);

  StableCopies(Disk archive, int filesPerVolume) {
    kept = KEPT_VOLUMES * filesPerVolume;
    this.archive = archive;
  }

  /**
   * Follows a volume that has just been saved. It needs no sync: after a crash the volume keeps its
   * name for good. The last tenth of the archive is left to what has no other copy.
   */
  void save(TrailFileName volume, Content content) throws IOException {
    archive.delete(UNFINISHED);
    Disk.Space space = archive.space();
    boolean hasRoom = space.freeBytes() > space.totalBytes() / 10;
    String name =
        "lane%s-at%s-%s.stand-in1".formatted(volume.lane(), volume.first(), volume.kind().suffix);
    if (!hasRoom || !archive.exists(name)) {
      prune(volume, hasRoom ? kept - 1 : 0);
    }
    if (hasRoom) {
      try (DiskFile file = archive.openDirect(UNFINISHED)) {
        content.writeTo(file);
        label.clear().put(labelOf(volume.name()).getBytes(US_ASCII));
        file.write(file.size(), label.clear());
      }
      archive.rename(UNFINISHED, name);
    }
  }

  private void prune(TrailFileName like, int keep) throws IOException {
    List<Matcher> newestFirst =
        archive.list().stream()
            .map(NAME::matcher)
            .filter(Matcher::matches)
            .filter(parts -> Integer.parseInt(parts.group(1)) == like.lane())
            .filter(parts -> parts.group(3).equals(like.kind().suffix))
            .sorted(Comparator.comparingLong(parts -> -Long.parseLong(parts.group(2))))
            .toList();
    for (Matcher old : newestFirst.stream().skip(keep).toList()) {
      archive.delete(old.group());
    }
  }

  /**
   * Returns the volumes that a directory lacks but has stand-ins for: by name, the file to read.
   */
  public static Map<String, String> needed(Disk directory) throws IOException {
    Map<TrailFileName, String> offered = new HashMap<>();
    for (String file : directory.list()) {
      Matcher parts = NAME.matcher(file);
      Optional<TrailFileName> found =
          parts.matches()
              ? volumeIn(directory, file, Integer.parseInt(parts.group(1)))
              : Optional.empty();
      found.ifPresent(volume -> offered.put(volume, file));
    }
    // Volumes are listed last, so none seems to be missing where a node still writes.
    for (int lane : offered.keySet().stream().map(TrailFileName::lane).distinct().toList()) {
      for (TrailFileName.Kind kind : TrailFileName.Kind.values()) {
        for (TrailFileName.Shelved held : TrailFileName.list(List.of(directory), lane, kind)) {
          offered.keySet().removeIf(volume -> covers(held.fileName(), volume));
        }
      }
    }
    Map<String, String> needed = new TreeMap<>();
    offered.forEach((volume, file) -> needed.put(volume.name(), file));
    return needed;
  }

  private static boolean covers(TrailFileName held, TrailFileName volume) {
    return held.lane() == volume.lane()
        && held.kind() == volume.kind()
        && held.first() <= volume.first()
        && held.last() >= volume.last();
  }

  private static Optional<TrailFileName> volumeIn(Disk directory, String name, int lane)
      throws IOException {
    ByteBuffer block = ByteBuffer.allocate(Disk.BLOCK_BYTES);
    try (DiskFile file = directory.open(name)) {
      file.read(Math.max(0, file.size() - Disk.BLOCK_BYTES), block);
    } catch (NoSuchFileException pruned) {
      return Optional.empty();
    }
    String text = new String(block.array(), US_ASCII);
    String volume = text.substring(0, Math.max(0, text.indexOf('\n')));
    return Stream.of(TrailFileName.Kind.values())
        .filter(kind -> text.startsWith(labelOf(volume)))
        .flatMap(kind -> TrailFileName.parse(volume, lane, kind).stream())
        .findAny();
  }

  /** The name stands twice, so that damage to it shows. */
  private static String labelOf(String volume) {
    return (volume + "\n").repeat(2);
  }
}
