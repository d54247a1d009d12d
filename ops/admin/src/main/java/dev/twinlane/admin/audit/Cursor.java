package dev.twinlane.admin.audit;

import dev.twinlane.io.BadInputException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * A reader's place in the stream: one in each lane's log. Both sites hold the same logs, so it is
 * good at either desk. Its text is the URL-safe Base64 of a version, the cluster's ID, the places
 * and a checksum.
 */
public final class Cursor {
  /** Stands for the place behind all that is committed so far. */
  public static final String NOW = "now";

  private static final byte VERSION = 1;
  private static final int FIXED_BYTES = 1 + 2 * Integer.BYTES;
  private static final int LANE_BYTES = Long.BYTES + Integer.BYTES;
  private static final int ROW_BITS = 16;

  /** All before a position has been read, and so many of the rows at it. */
  static final class Place {
    /** It is 0 until the end of the log is known, for a reader that starts {@link #NOW}. */
    long position = 1;

    int rows;

    /**
     * The series of the lane's first deployment, or 0 before that. A log that is founded anew
     * repeats positions, but not this.
     */
    int lineage;
  }

  final List<Place> places;
  private final int clusterId;
  private final ByteBuffer bytes;
  private final CRC32C crc = new CRC32C();

  /** Reads a cursor, {@link #NOW}, or nothing for the start. Throws {@link BadInputException}. */
  Cursor(String given, int clusterId, int lanes) {
    this.clusterId = clusterId;
    places = Stream.generate(Place::new).limit(lanes).toList();
    bytes = ByteBuffer.allocate(FIXED_BYTES + lanes * LANE_BYTES);
    if (given.equals(NOW)) {
      places.forEach(place -> place.position = 0);
    } else if (!given.isEmpty()) {
      read(decode(given.strip()));
    }
  }

  /** Throws {@link BadInputException} unless a stream of that cluster can start there. */
  public static void check(String given, int clusterId, int lanes) {
    var unused = new Cursor(given, clusterId, lanes);
  }

  String text() {
    bytes.clear().put(VERSION).putInt(clusterId);
    for (Place place : places) {
      bytes.putLong(place.position << ROW_BITS | place.rows).putInt(place.lineage);
    }
    bytes.putInt(checksum(bytes));
    return Base64.getUrlEncoder().encodeToString(bytes.array());
  }

  private void read(ByteBuffer given) {
    if (given.capacity() < FIXED_BYTES
        || given.getInt(given.capacity() - Integer.BYTES) != checksum(given)) {
      throw malformed();
    } else if (given.get() != VERSION) {
      throw new BadInputException("the cursor is of a later release");
    } else if (given.getInt() != clusterId) {
      throw new BadInputException("the cursor is of another cluster");
    } else if (given.capacity() > bytes.capacity()) {
      throw new BadInputException(
          "the cursor has more lanes than this desk's cluster.json; copy the newest to it");
    }
    // A lane that was added since is read from its start.
    for (Place place : places.subList(0, (given.capacity() - FIXED_BYTES) / LANE_BYTES)) {
      long both = given.getLong();
      place.position = both >>> ROW_BITS;
      place.rows = (int) both & ((1 << ROW_BITS) - 1);
      place.lineage = given.getInt();
      if (place.position == 0) {
        throw malformed();
      }
    }
  }

  private static ByteBuffer decode(String text) {
    try {
      return ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException e) {
      throw malformed();
    }
  }

  private int checksum(ByteBuffer whole) {
    crc.reset();
    crc.update(whole.slice(0, whole.capacity() - Integer.BYTES));
    return (int) crc.getValue();
  }

  private static BadInputException malformed() {
    return new BadInputException("the cursor is malformed; give it whole, as the stream gave it");
  }
}
