package dev.twinlane.io;

import java.util.Locale;

/** Why a lane's lead or a strategy's right to emit changes hands. Grants store it by position. */
public enum MoveReason {
  /** It stays. In a grant of an older version, the reason is not known. */
  NONE("the reason is not recorded"),
  NEW("nobody has held the right yet"),
  LEASE_RAN_OUT("the holder's lease ran out"),
  RECALL_IGNORED("the holder ignored a recall until its lease ran out"),
  RELEASED("the holder gave up the right"),
  SUSPENDED("trading was suspended"),
  SLOWER("its orders would arrive sooner from its twin"),
  ERRATIC("it keeps falling behind its twin for a moment"),
  HANDED_OVER("an operator handed the worker over"),
  HOME_IS_BACK("home has been as good as its twin for a while"),
  UNFIT("this site is unfit to lead"),
  DISK_STALLED("the disk here is stalled"),
  ONE_SITE("only one site trades while the log nodes are out of touch");

  private final String text;

  MoveReason(String text) {
    this.text = text;
  }

  /** Returns its name as files spell it, such as {@code lease-ran-out}. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public String text() {
    return text;
  }
}
