package dev.twinlane.admin.health;

/**
 * The status texts for a strategy whose replicas both descend from state that only one of them had
 * confirmed.
 */
public final class LoneState {
  /** Stands in place of "agree", since equal hashes then prove less. */
  public static final String HASHES = "copied";

  static final String DOUBT =
      "no twin has checked its earlier state: one replica was copied from the other";

  private LoneState() {}

  /** Returns what an operator should know of a strategy's state, or empty. */
  public static String doubt(Health.StrategyHealth strategy) {
    return strategy.hashes().equals(HASHES) ? DOUBT : "";
  }
}
