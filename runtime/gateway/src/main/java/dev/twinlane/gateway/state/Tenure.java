package dev.twinlane.gateway.state;

/**
 * The time in which one life of a site's member may propose. Its inputs are numbered, and count
 * once each and in order.
 *
 * @param generation how many of the site's tenures have begun or ended
 * @param life what the member drew for it, or 0 while the site has none
 * @param next the number of its next input
 * @param heardNs the log's time at its last input
 */
public record Tenure(long generation, long life, long next, long heardNs) {
  static final Tenure NONE = new Tenure(0, 0, 0, 0);

  public boolean present() {
    return life != 0;
  }

  Tenure begun(long newLife, long timeNs) {
    return new Tenure(generation + 1, newLife, 1, timeNs);
  }

  Tenure heard(long timeNs) {
    return new Tenure(generation, life, next + 1, timeNs);
  }

  Tenure ended() {
    return new Tenure(generation + 1, 0, 0, heardNs);
  }
}
