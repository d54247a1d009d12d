package dev.twinlane.log.timing;

/**
 * The round trip of one link. Each end stamps its heartbeats, and repeats the last stamp that it
 * heard with the time for which it held it, so the two clocks need not agree.
 */
public final class RoundTrip {
  private final Lag echoes = new Lag();
  private final long heartbeatNs;
  private long theirStamp;
  private long theirStampHeardNs;

  public RoundTrip(long heartbeatNs) {
    this.heartbeatNs = heartbeatNs;
  }

  /** Returns the stamp for a heartbeat that leaves now. */
  public long stamp(long nowNs) {
    echoes.ask(nowNs, nowNs);
    return nowNs;
  }

  public long theirStamp() {
    return theirStamp;
  }

  public long heldNs(long nowNs) {
    return theirStamp == 0 ? 0 : Math.max(0, nowNs - theirStampHeardNs);
  }

  public void onHeartbeat(long stamp, long echo, long heldNs, long nowNs) {
    theirStamp = stamp;
    theirStampHeardNs = nowNs;
    echoes.answer(echo, nowNs - heldNs);
  }

  /** Forgets the stamps of a link that has closed. */
  public void reset() {
    theirStamp = 0;
    echoes.withdrawAbove(0);
  }

  /** See {@link Lag#excuse}. */
  public void excuse(long pauseNs) {
    echoes.excuse(pauseNs);
  }

  /** Returns the round trip of the last stamp that came back. */
  public long lastNs(long nowNs) {
    return echoes.tookNs(nowNs);
  }

  /** Returns the round trip now. A stamp may have to wait for the other end's next heartbeat. */
  public long ns(long nowNs) {
    return Math.max(lastNs(nowNs), echoes.waitNs(nowNs) - heartbeatNs);
  }
}
