package dev.twinlane.gateway.state.login;

import dev.twinlane.io.Site;
import java.util.Optional;

/** How far one login can be counted on, as the pulses show it. It is kept from version 5. */
public final class Standing {
  /** Longer than a planned move of a login takes. */
  private static final long MOVE_NS = 200_000_000L;

  private static final long STEADY_NS = 1_000_000_000L;

  private final Login login;

  /** When its holder last pulsed while it was open. */
  private long servedNs;

  /** When a pulse last found it unattended. */
  private long missedNs;

  private boolean lost;

  /** Whether its venue lets the other site seize it, which is as quick as a planned move. */
  public boolean isEvictable;

  /** Whether it only gets copies of the other logins' reports. Such a login is not listed. */
  public boolean isDropCopy;

  /** Whether its venue has such a login. */
  public boolean hasDropCopy;

  /** When any strategy was last halted. */
  public long haltedNs;

  /** See {@link Spread}. */
  boolean spare;

  record Saved(
      long servedNs,
      long missedNs,
      boolean lost,
      boolean spare,
      long haltedNs,
      boolean isDropCopy,
      boolean hasDropCopy,
      boolean isEvictable) {}

  Standing(Login login, Optional<Saved> saved) {
    this.login = login;
    saved.ifPresent(
        one -> {
          servedNs = one.servedNs;
          missedNs = one.missedNs;
          lost = one.lost;
          spare = one.spare;
          haltedNs = one.haltedNs;
          isDropCopy = one.isDropCopy;
          hasDropCopy = one.hasDropCopy;
          isEvictable = one.isEvictable;
        });
  }

  Optional<Saved> saved() {
    return servedNs == 0 && missedNs == 0 && haltedNs == 0 && !hasDropCopy && !isEvictable
        ? Optional.empty()
        : Optional.of(
            new Saved(
                servedNs, missedNs, lost, spare, haltedNs, isDropCopy, hasDropCopy, isEvictable));
  }

  /** It takes two pulses to find a login lost, since the whole log may have stood still. */
  public void onPulse(Site site, long timeNs) {
    if (login.holding().isOpen() && login.holding().isAt(site)) {
      servedNs = timeNs;
      lost = false;
    } else if (!login.isAttended(timeNs)) {
      long limitNs = login.hasLoggedOut() || isEvictable ? MOVE_NS : LoginChoice.LIVELY_NS;
      lost |= missedNs > servedNs && timeNs - servedNs > limitNs;
      missedNs = timeNs;
    }
  }

  void onOpened(long timeNs) {
    servedNs = timeNs;
    lost = false;
  }

  /** Returns whether nobody has served it for so long that nothing should wait for it. */
  public boolean isLost() {
    return lost;
  }

  /** Returns whether it is unattended, and likely to be served again in a moment. */
  public boolean isSoonBack(long timeNs) {
    return isEvictable && !lost && !login.isAttended(timeNs);
  }

  /** Returns whether it has been attended without a break for long enough to return to it. */
  boolean isSteady(long timeNs) {
    return timeNs - Math.max(missedNs, login.openedNs()) > STEADY_NS;
  }

  public boolean isSpare() {
    return spare;
  }
}
