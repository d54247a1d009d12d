package dev.twinlane.exchange;

/** What became of a fence or an intent that reached the exchange. */
public enum Result {
  ACCEPTED("accepted"),
  REJECTED("rejected"),
  DUPLICATE("duplicate"),
  STALE_EPOCH("stale-epoch");

  private final String label;

  Result(String label) {
    this.label = label;
  }

  /** Returns the spelling in {@code exchange.csv}. */
  public String label() {
    return label;
  }
}
