package dev.twinlane.log.store;

import dev.twinlane.io.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A trimmed segment. Its name bounds it, since the segment that followed may be elsewhere. */
public record ArchivedSegment(String name, long first, long last) {
  private static final Pattern NAME =
      Pattern.compile("lane\\d+-at(\\d{1,18})-to(\\d{1,18})\\.archive1");

  static String name(String prefix, long first, long last) {
    return prefix + "-at" + first + "-to" + last + ".archive1";
  }

  static ArchivedSegment of(String prefix, long first, long last) {
    return new ArchivedSegment(name(prefix, first, last), first, last);
  }

  /** Returns the archived segments in a directory, oldest first. */
  public static List<ArchivedSegment> list(Disk disk) throws IOException {
    return among(disk.list());
  }

  static List<ArchivedSegment> among(List<String> names) {
    List<ArchivedSegment> found = new ArrayList<>();
    for (String name : names) {
      Matcher parts = NAME.matcher(name);
      if (parts.matches()) {
        found.add(
            new ArchivedSegment(
                name, Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2))));
      }
    }
    found.sort(Comparator.comparingLong(ArchivedSegment::first));
    return found;
  }
}
