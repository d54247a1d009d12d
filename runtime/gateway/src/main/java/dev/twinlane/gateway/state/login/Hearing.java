package dev.twinlane.gateway.state.login;

import dev.twinlane.gateway.state.Feed;

/** How promptly the venue answers on one login, and how far its reports have been read. */
public final class Hearing {
  static final long STALLED_NS = 500_000_000L;

  static final long ECHO_LOST_NS = 2_000_000_000L;

  private static final long QUIET_NS = 500_000_000L;

  private static final long SILENT_NS = 1_000_000_000L;

  private static final long DOUBT_NS = 50_000_000L;

  private static final long SLOW_NS = 400_000_000L;

  private static final long DELAY_REMEMBERED_NS = 10_000_000_000L;

  /** At a tiny rate it asks for an echo only this often, which still keeps the books current. */
  private static final long SPARING_PROBE_GAP_NS = 1_500_000_000L;

  private final Login login;
  final Congestion congestion = new Congestion();

  long readUpToNs;

  Probe probe = Probe.NONE;

  /** When it first asked for an answer since the venue last gave one, or 0. */
  long askedNs;

  /** How long after its event the venue sent its last report, and when. */
  long reportDelayNs;

  long reportedNs;

  Hearing(Login login) {
    this.login = login;
  }

  /**
   * Returns the venue's time up to which all that happened on this login is logged. Its session may
   * run ahead of its reports, as an unanswered request or a late report shows.
   */
  public long readUpToNs() {
    return Math.min(heardUpToNs(), login.requests.oldestSentNs());
  }

  /** Like {@link #readUpToNs}, but it goes past an unanswered request. */
  public long heardUpToNs() {
    return readUpToNs - (readUpToNs - reportedNs < DELAY_REMEMBERED_NS ? reportDelayNs : 0);
  }

  long reportDelayNs() {
    return reportDelayNs;
  }

  void onReport(long eventNs, long sentNs) {
    reportDelayNs = Math.max(0, sentNs - eventNs);
    reportedNs = sentNs;
  }

  /**
   * Returns for how long the venue has owed an answer. That it sends shows nothing of what it
   * hears.
   */
  long silentNs(long timeNs) {
    return askedNs == 0 ? 0 : timeNs - askedNs;
  }

  /** Returns whether an order that is written now would only grow old on its way. */
  public boolean isSilent(long timeNs) {
    return silentNs(timeNs) > SILENT_NS;
  }

  /** Returns whether the status calls it silent, which must be early enough for an alert. */
  public boolean isStalled(long timeNs) {
    return silentNs(timeNs) > STALLED_NS;
  }

  public void onAsked(long timeNs) {
    askedNs = askedNs == 0 ? timeNs : askedNs;
  }

  void onEchoed(long timeNs) {
    probe = probe.echoed(timeNs);
    onAnswered();
  }

  /** Returns how long the way to the venue and back seems to take. */
  public long delayNs(long timeNs) {
    boolean probed = timeNs - probe.echoedNs() <= 2 * QUIET_NS;
    return Math.max(
        Math.max(probe.roundTripNs(), probe.waitedNs(timeNs)), probed ? 0 : silentNs(timeNs));
  }

  /** Returns whether two echoes in a row have been too slow for the usual age limit. */
  private boolean isSlow(long timeNs) {
    return Math.min(probe.roundTripNs(), probe.waitedNs(timeNs)) > SLOW_NS;
  }

  /** Returns whether it is open, and yet of no use. */
  public boolean isUnheard(long timeNs) {
    return login.holding().isOpen() && (isSilent(timeNs) || isSlow(timeNs));
  }

  /** Returns whether it is unheard, and its own traffic is not why. */
  public boolean isWorthGivingUp(long timeNs) {
    return isUnheard(timeNs)
        && !(isSilent(timeNs)
            ? congestion.explainsSilence(timeNs)
            : congestion.explainsSlowness(timeNs));
  }

  boolean hasJustEchoed(long timeNs) {
    return login.holding().isOpen() && timeNs - probe.echoedNs() < QUIET_NS;
  }

  void onAnswered() {
    askedNs = 0;
  }

  void onReadUpTo(long venueNs) {
    readUpToNs = Math.max(readUpToNs, venueNs);
  }

  private long lastAnswerNs() {
    return Math.max(login.openedNs(), Math.max(reportedNs, probe.echoedNs()));
  }

  void onOpened() {
    onAnswered();
    probe = Probe.NONE;
  }

  void onTime(long timeNs) {
    login.requests.pace.onTime(timeNs, login.consumedBelow(), login.writeDelayNs());
    congestion.onTime(timeNs, login.requests.isBacklogged(timeNs, 0), login.nextIncoming());
  }

  /**
   * Only the venue's next message shows that no fill is on its way, so a quiet login that may get a
   * report asks for one. Any other has nothing to wait for, but on an open market it asks too, or
   * only an order would find its link dead. An echo also tells a request that is slow from a venue
   * that does not hear, and shows whether a login that is unheard would fare better here.
   */
  void probeIfInDoubt(long timeNs, Feed feed, boolean anyUnheard) {
    boolean doubtful =
        anyUnheard
            || timeNs - readUpToNs > QUIET_NS
            || (feed.isOpen() && timeNs - lastAnswerNs() > QUIET_NS)
            || Math.max(silentNs(timeNs), probe.roundTripNs()) > DOUBT_NS
            || login.requests.oldestSentNs() < timeNs - DOUBT_NS;
    boolean spares = login.throttle.isScarce() && timeNs - probe.sentNs() < SPARING_PROBE_GAP_NS;
    if (login.holding().isOpen()
        && doubtful
        && !spares
        && !login.throttle.delaysAProbe()
        && timeNs - probe.sentNs() > (probe.awaited() ? ECHO_LOST_NS : QUIET_NS)) {
      probe = probe.sent(timeNs);
      onAsked(timeNs);
      login.say(Outgoing.Word.TEST_REQUEST, "quiet");
    }
  }
}
