package dev.twinlane.adapter;

/** The fields of one message. They are valid only until the gateway has dealt with it. */
@FunctionalInterface
public interface FixFields {
  /** Returns the value of the first field with a tag, or empty if there is none. */
  String text(int tag);
}
