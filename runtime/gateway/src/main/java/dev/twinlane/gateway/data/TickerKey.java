package dev.twinlane.gateway.data;

/** A key that finds a symbol by text in a message, with no copy of that. */
final class TickerKey {
  private CharSequence text = "";
  private int hash;

  /** Only a key that is in no map may be set again. */
  TickerKey set(CharSequence newText) {
    text = newText;
    hash = 0;
    for (int i = 0; i < newText.length(); i++) {
      hash = 31 * hash + newText.charAt(i);
    }
    return this;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof TickerKey ticker && CharSequence.compare(text, ticker.text) == 0;
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
