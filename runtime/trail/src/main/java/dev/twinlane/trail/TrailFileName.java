package dev.twinlane.trail;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.log.store.Span;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the name of a {@link TrailFile}'s file says, which lets a search pass over most files
 * unopened.
 *
 * @param first the first position that it covers
 * @param lowestIntent the lowest position that caused an intent whose outcome it holds, or that it
 *     names as unanswered. It is 0 for one that {@link #isProvisional}
 * @param lowestRoot the lowest position that caused any order that it has news of
 * @param entries how many entries it holds
 */
record TrailFileName(
    Kind kind, int lane, long first, long last, long lowestIntent, long lowestRoot, int entries) {
  /** What a volume holds. The digit is the format's version. */
  enum Kind {
    /** Reports, and the entries that are rare. */
    TRAIL("trail1"),
    /** The entries of expired segments that caused an intent. */
    CAUSES("causes1");

    final String suffix;

    Kind(String suffix) {
      this.suffix = suffix;
    }
  }

  /** A volume in a directory. */
  record Shelved(Disk disk, TrailFileName fileName) {
    String path() {
      return disk + "/" + fileName.name();
    }

    long bytes() throws IOException {
      try (DiskFile file = disk.readOnly().open(fileName.name())) {
        return file.size();
      }
    }
  }

  private static final Pattern NAME =
      Pattern.compile(
          "lane(\\d{1,2})-at(\\d{1,18})-to(\\d{1,18})-intents(\\d{1,18})-roots(\\d{1,18})"
              + "-entries(\\d{1,9})\\.(\\w+)");

  /** Lists one kind of a lane's volumes by their first position, the longest first. */
  static List<Shelved> list(List<Disk> disks, int lane, Kind kind) throws IOException {
    List<Shelved> found = new ArrayList<>();
    for (Disk disk : disks) {
      for (String name : disk.list()) {
        parse(name, lane, kind).ifPresent(fileName -> found.add(new Shelved(disk, fileName)));
      }
    }
    found.sort(
        Comparator.<Shelved>comparingLong(volume -> volume.fileName.first)
            .thenComparingLong(volume -> -volume.fileName.last));
    return found;
  }

  /** Reads a file's name, if that is a volume of the lane and kind. */
  static Optional<TrailFileName> parse(String name, int lane, Kind kind) {
    Matcher parts = name.endsWith(kind.suffix) ? NAME.matcher(name) : null;
    if (parts == null || !parts.matches() || number(parts, 1) != lane) {
      return Optional.empty();
    }
    int entries = (int) number(parts, 6);
    return Optional.of(
        new TrailFileName(
            kind,
            lane,
            number(parts, 2),
            number(parts, 3),
            number(parts, 4),
            number(parts, 5),
            entries));
  }

  /**
   * Returns whether it has only the causes that were known when its segment had to go. It is read
   * like any other, but does not count as a copy.
   */
  boolean isProvisional() {
    return kind == Kind.CAUSES && lowestIntent == 0;
  }

  TrailFileName asFinal() {
    return new TrailFileName(kind, lane, first, last, first, lowestRoot, entries);
  }

  Span span() {
    return new Span(first, last);
  }

  String name() {
    return "lane"
        + lane
        + "-at"
        + first
        + "-to"
        + last
        + "-intents"
        + lowestIntent
        + "-roots"
        + lowestRoot
        + "-entries"
        + entries
        + "."
        + kind.suffix;
  }

  private static long number(Matcher parts, int group) {
    return Long.parseLong(parts.group(group));
  }
}
