package dev.twinlane.adapter;

/** A field of a request. */
public record FixField(int tag, String value) {
  private static final char SEPARATOR = 1;

  /** Throws {@link IllegalArgumentException} unless it can be written as it is. */
  public FixField {
    boolean sound = tag > 0 && !value.isEmpty();
    for (int i = 0; i < value.length(); i++) {
      sound &= value.charAt(i) != SEPARATOR && value.charAt(i) <= 0xff;
    }
    if (!sound) {
      throw new IllegalArgumentException(
          "the field " + tag + " needs a tag above 0 and a value in Latin-1 with no separator");
    }
  }
}
