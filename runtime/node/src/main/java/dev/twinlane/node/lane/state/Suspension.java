package dev.twinlane.node.lane.state;

/** Why a strategy's replicas may not trade. Summaries store it, so a new constant goes last. */
public enum Suspension {
  NONE(""),
  ASKED("an operator asked"),
  DIFFERED("its replicas differed at position %d"),
  NOT_DETERMINISTIC("its replicas differ even when rebuilt: it is not deterministic"),
  RECHECKING(
      NOT_DETERMINISTIC.words + ". They are rebuilt once more, since a site cannot keep their log"),
  AGREED_AGAIN(
      "it seemed not deterministic. Its replicas agree again, and `rebuild` lets it trade"),
  ABANDONED("it was retired, and the log to rebuild it is gone"),
  LEFT_ALONE(
      "it seemed not deterministic. One replica is left, which nothing checks, and `rebuild` lets it trade"),
  ADOPTING("an operator has adopted one replica, which is saving its state for both");

  private final String words;

  Suspension(String words) {
    this.words = words;
  }

  String describe(long differedAt) {
    return this != DIFFERED ? words : words.replace("%d", Long.toString(differedAt));
  }
}
