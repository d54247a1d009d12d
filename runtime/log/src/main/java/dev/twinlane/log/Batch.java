package dev.twinlane.log;

import org.agrona.DirectBuffer;

/** A view of one stored batch, valid until its reader or its member is next called. */
public interface Batch {
  /** What a batch takes on disk and on the wire besides its payload. */
  int HEADER_BYTES = 40;

  long firstPosition();

  long lastPosition();

  DirectBuffer buffer();

  /** Returns where the payload starts in {@link #buffer}. */
  int offset();

  /** Returns the payload's length. A leader's first batch has one position and no payload. */
  int length();

  /**
   * Returns whether this is the witness's form of a batch. Its payload is then the checksum of the
   * sites' batch, and their payload as {@link dev.twinlane.log.frame.Packing} shortens it.
   */
  default boolean packed() {
    return false;
  }
}
