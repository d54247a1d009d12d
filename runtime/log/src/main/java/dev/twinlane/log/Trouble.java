package dev.twinlane.log;

/**
 * Something that needs attention at a member, for as long as it lasts.
 *
 * @param peer the member that it is out of touch with, or empty
 */
public record Trouble(Kind kind, String peer, String text) {
  /** What is the matter. */
  public enum Kind {
    OUT_OF_TOUCH,
    DISK_STALLED,
    LOG_DAMAGED,
    /** A segment went to the archive with damage that no peer could repair. */
    ARCHIVE_DAMAGED,
    /** It waits for a silent peer, and would take an operator's word instead. */
    UNVOUCHED,
    QUOTA_HALF_USED,
    QUOTA_REACHED,
    TIE_BROKEN,
    IN_MAINTENANCE,
    /** The data disk is down to its reserve. */
    DISK_FULL,
    ARCHIVE_FILLING,
    /** The archive fails, or has lately lost segments and is still short of room. */
    ARCHIVE_FULL,
    /** It has lately lost segments for lack of room, and has room now. */
    ARCHIVE_WAS_FULL,
    /** It has not yet read all of its log back from the disk, so that is no checked copy. */
    LOG_UNREAD
  }

  public static Trouble of(Kind kind, String text) {
    return new Trouble(kind, "", text);
  }

  public static Trouble outOfTouch(String peer) {
    return new Trouble(Kind.OUT_OF_TOUCH, peer, "out of touch with " + peer);
  }
}
