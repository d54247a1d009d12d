package dev.twinlane.gateway.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/** Shortens a message that is past the parser's limits, by what no book depends on. */
final class FreeText {
  private static final String SEPARATOR = "\u0001";

  /** Text, RawData, Subject, Headline, XmlData, and their encoded forms with their lengths. */
  private static final Set<String> TAGS =
      Set.of("58=", "96=", "147=", "148=", "213=", "354=", "355=", "357=", "359=");

  /** Market data, whose repeating groups are read. Elsewhere only a tag's first field is. */
  private static final Set<String> WITH_ENTRIES = Set.of("35=W", "35=X");

  /** Reports, rejects and the session's own messages, whose values must be whole. */
  private static final Set<String> EXACT =
      Set.of("35=8", "35=9", "35=j", "35=0", "35=1", "35=2", "35=3", "35=4", "35=5", "35=A");

  private FreeText() {}

  /** Returns whether the gateway itself reads a type, which is given as its field, such as 35=8. */
  static boolean isRead(String typeField) {
    return EXACT.contains(typeField) || WITH_ENTRIES.contains(typeField);
  }

  /**
   * Drops the repeats of a tag that are never read, and cuts free text and the values of unread
   * types. Nothing is left of a garbled message.
   */
  static ByteBuffer abridge(byte[] message, int maxValueBytes) {
    String whole = new String(message, ISO_8859_1);
    String summed = whole.substring(0, whole.length() - trailer("").length());
    if (!whole.endsWith(trailer(summed))) {
      return ByteBuffer.allocate(0);
    }
    return abridgeStart(summed, maxValueBytes);
  }

  /** Likewise, of a message's start. A last field that is not whole is left out. */
  static ByteBuffer abridgeStart(String start, int maxValueBytes) {
    String[] fields = start.split(SEPARATOR, -1);
    Set<String> seen = new HashSet<>();
    StringBuilder body = new StringBuilder();
    for (int i = 2; i < fields.length - 1; i++) {
      String tag = fields[i].substring(0, fields[i].indexOf('=') + 1);
      boolean free = TAGS.contains(tag);
      if (seen.add(tag) || (!free && WITH_ENTRIES.contains(fields[2]))) {
        int most = free || !isRead(fields[2]) ? tag.length() + maxValueBytes : Integer.MAX_VALUE;
        body.append(fields[i], 0, Math.min(fields[i].length(), most)).append(SEPARATOR);
      }
    }
    String framed = fields[0] + SEPARATOR + "9=" + body.length() + SEPARATOR + body;
    return ByteBuffer.wrap((framed + trailer(framed)).getBytes(ISO_8859_1));
  }

  private static String trailer(String summed) {
    return String.format(Locale.ROOT, "10=%03d", summed.chars().sum() % 256) + SEPARATOR;
  }
}
