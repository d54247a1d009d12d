package dev.twinlane.gateway.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/** The fields that hold words for people, on which no book depends. */
final class FreeText {
  private static final String SEPARATOR = "\u0001";

  /** Text, RawData, Subject, Headline, XmlData, and their encoded forms with their lengths. */
  private static final Set<String> TAGS =
      Set.of("58=", "96=", "147=", "148=", "213=", "354=", "355=", "357=", "359=");

  /** News and Email, of which no field is read. */
  private static final Set<String> NOTICES = Set.of("35=B", "35=C");

  private FreeText() {}

  /** Keeps only the start of the first of each. Nothing is left of a garbled message. */
  static ByteBuffer abridge(byte[] message, int maxValueBytes) {
    String whole = new String(message, ISO_8859_1);
    String summed = whole.substring(0, whole.length() - trailer("").length());
    if (!whole.endsWith(trailer(summed))) {
      return ByteBuffer.allocate(0);
    }
    String[] fields = summed.split(SEPARATOR, -1);
    Set<String> seen = new HashSet<>();
    StringBuilder body = new StringBuilder();
    for (int i = 2; i < fields.length - 1; i++) {
      String tag = fields[i].substring(0, fields[i].indexOf('=') + 1);
      if (!TAGS.contains(tag) && !NOTICES.contains(fields[2])) {
        body.append(fields[i]).append(SEPARATOR);
      } else if (seen.add(tag)) {
        body.append(fields[i], 0, Math.min(fields[i].length(), tag.length() + maxValueBytes))
            .append(SEPARATOR);
      }
    }
    String framed = fields[0] + SEPARATOR + "9=" + body.length() + SEPARATOR + body;
    return ByteBuffer.wrap((framed + trailer(framed)).getBytes(ISO_8859_1));
  }

  private static String trailer(String summed) {
    return String.format(Locale.ROOT, "10=%03d", summed.chars().sum() % 256) + SEPARATOR;
  }
}
