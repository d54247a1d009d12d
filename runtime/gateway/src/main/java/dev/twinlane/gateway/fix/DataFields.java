package dev.twinlane.gateway.fix;

import com.paritytrading.philadelphia.FIXMessage;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Fields such as EncodedText and RawData, which may hold any byte because the field before them
 * gives their length. The parser knows none, and would split one at a separator.
 */
final class DataFields {
  private static final char SEPARATOR = 1;
  private static final char FILLER = ' ';

  /** A tag, its number, and the tag that follows. */
  private static final Pattern LENGTH =
      Pattern.compile("\\x01(\\d{2,4})=(\\d{1,9})(?=(\\x01\\d+=))");

  private DataFields() {}

  static boolean occurIn(FIXMessage message) {
    for (int i = 0; i < message.getFieldCount(); i++) {
      if (givesLength(message.tagAt(i))) {
        return true;
      }
    }
    return false;
  }

  /** Returns a copy with no separator inside data. Its CheckSum is right if the original's was. */
  static ByteBuffer withoutSeparators(byte[] message) {
    byte[] copy = message.clone();
    int checksumAt = copy.length - "000|".length();
    int added = 0;
    Matcher field = LENGTH.matcher(new String(message, StandardCharsets.ISO_8859_1));
    for (int at = 0; field.find(at); ) {
      at = field.end();
      if (givesLength(Integer.parseInt(field.group(1)))) {
        int end = Math.min(field.end(3) + Integer.parseInt(field.group(2)), checksumAt);
        for (at = field.end(3); at < end; at++) {
          if (copy[at] == SEPARATOR) {
            copy[at] = FILLER;
            added += FILLER - SEPARATOR;
          }
        }
      }
    }
    int checksum = 0;
    for (int i = 0; i < 3; i++) {
      checksum = 10 * checksum + copy[checksumAt + i] - '0';
    }
    checksum = Math.floorMod(checksum + added, 256);
    for (int i = 2; i >= 0 && added > 0; i--, checksum /= 10) {
      copy[checksumAt + i] = (byte) ('0' + checksum % 10);
    }
    return ByteBuffer.wrap(copy);
  }

  private static boolean givesLength(int tag) {
    return switch (tag) {
      case 90, 93, 95, 212, 348, 350, 352, 354, 356, 358, 360, 362, 364, 445, 618, 621 -> true;
      case 1184, 1277, 1280, 1282, 1397, 1401, 1403, 1468 -> true;
      default -> false;
    };
  }
}
