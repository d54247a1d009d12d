package dev.twinlane.feed;

/** How far the feed has come, by what its lines have brought. */
final class FeedClock {
  /** A packet may be this much later than the one before it was. */
  private static final long JITTER_NS = 50_000_000;

  /** A quiet feed sends a heartbeat each second. */
  private static final long HEARTBEAT_DUE_NS = 1_100_000_000;

  /** With more doubt, no heartbeat could prove a close within the time that it waits. */
  private static final long MOST_DOUBT_NS = 1_800_000_000;

  private final VenueDays days;
  private final long jitterNs;
  private final long heartbeatDueNs;
  private long lateNs;

  /** The lesser lateness of the last two packets, since one alone may be an accident. */
  private long lastingLateNs;

  private long packetLateNs;

  /**
   * The longest silence since the last message that bore a time. A line, or this process, that
   * becomes later leaves a silence of at least that length, and a heartbeat does not show it.
   */
  private long doubtNs;

  private long packetAtNs;
  private long heardNs;
  private long lastMessageNs;
  private long provenNs;
  private long presumedNs;

  FeedClock(VenueDays days) {
    this(days, JITTER_NS, HEARTBEAT_DUE_NS);
  }

  FeedClock(VenueDays days, long jitterNs, long heartbeatDueNs) {
    this.days = days;
    this.jitterNs = jitterNs;
    this.heartbeatDueNs = heartbeatDueNs;
  }

  /** No tick before this time is still to come, unless a line has grown late by many steps. */
  long provenNs() {
    return provenNs;
  }

  /** Like {@link #provenNs}, but it takes the feed for quiet until a heartbeat is overdue. */
  long presumedNs() {
    return presumedNs;
  }

  /** Unlike {@link #provenNs}, this rests on no heartbeat, which may have waited in a socket. */
  long lastMessageNs() {
    return lastMessageNs;
  }

  /** Returns the time that a punctual feed has reached. */
  long punctualNs() {
    return Math.max(0, days.timeNs() - jitterNs);
  }

  /** Returns the time that the feed has reached if the packet in hand is a heartbeat. */
  long quietUntilNs() {
    return Math.max(0, punctualNs() - doubtNs);
  }

  /**
   * Notes a packet from the front of the feed, which may bear no time.
   *
   * @param afterLoss whether its line has lost those before it, which explains the silence
   */
  void onPacket(long nowNs, boolean afterLoss) {
    long silenceNs = packetAtNs == 0 || afterLoss ? 0 : Math.min(MOST_DOUBT_NS, nowNs - packetAtNs);
    doubtNs = Math.max(doubtNs, silenceNs);
    packetAtNs = nowNs;
  }

  /** Notes that the session has ended, so that no message of it is under way. */
  void onEnded() {
    doubtNs = 0;
    onUpToDate();
  }

  /** Notes the time of a message that came straight from a line. */
  void onLiveMessage(long messageNs) {
    doubtNs = 0;
    lateNs = Math.max(0, days.timeNs() - messageNs);
    lastingLateNs = Math.min(lateNs, packetLateNs);
    packetLateNs = lateNs;
  }

  /** Notes a heartbeat, which a source with a backlog would not send. */
  void onIdle() {
    lastingLateNs = 0;
    packetLateNs = 0;
  }

  /** Notes that a line has just shown that no message is missing. */
  void onUpToDate() {
    heardNs = Math.max(heardNs, punctualNs() - lastingLateNs);
    provenNs = Math.max(provenNs, quietUntilNs() - lateNs);
  }

  /**
   * @param complete whether the feed lives, and nothing is known to be missing
   * @param inSession whether a session stands behind the quotes that lanes have
   */
  void update(boolean complete, boolean inSession, long messageNs) {
    lastMessageNs = messageNs;
    provenNs = Math.max(provenNs, messageNs);
    long quietNs = complete ? Math.min(punctualNs(), heardNs + heartbeatDueNs) : 0;
    presumedNs = Math.max(presumedNs, inSession ? Math.max(provenNs, quietNs) : messageNs);
  }
}
