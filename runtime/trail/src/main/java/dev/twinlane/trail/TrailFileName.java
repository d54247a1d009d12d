package dev.twinlane.trail;

import dev.twinlane.io.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the name of a {@link TrailFile}'s file says, which lets a search pass over most files
 * unopened.
 *
 * @param first the first position that it covers
 * @param lowestIntent the lowest position that caused an intent whose outcome it holds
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
  record Shelved(Disk disk, TrailFileName spine) {
    String path() {
      return disk + "/" + spine.name();
    }
  }

  private static final Pattern NAME =
      Pattern.compile(
          "lane(\\d{1,2})-at(\\d{1,18})-to(\\d{1,18})-intents(\\d{1,18})-roots(\\d{1,18})"
              + "-entries(\\d{1,9})\\.(\\w+)");

  /** Lists one kind of a lane's volumes by their first position, the longest first. */
  static List<Shelved> list(List<Disk> disks, int lane, Kind kind) throws IOException {
    List<Shelved> found = new ArrayList<>();
    Matcher parts = NAME.matcher("");
    for (Disk disk : disks) {
      for (String name : disk.list()) {
        if (name.endsWith(kind.suffix) && parts.reset(name).matches() && number(parts, 1) == lane) {
          long first = number(parts, 2);
          long last = number(parts, 3);
          int entries = (int) number(parts, 6);
          TrailFileName spine =
              new TrailFileName(
                  kind, lane, first, last, number(parts, 4), number(parts, 5), entries);
          found.add(new Shelved(disk, spine));
        }
      }
    }
    found.sort(
        Comparator.<Shelved>comparingLong(volume -> volume.spine.first)
            .thenComparingLong(volume -> -volume.spine.last));
    return found;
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
