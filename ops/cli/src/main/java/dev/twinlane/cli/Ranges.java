package dev.twinlane.cli;

import dev.twinlane.io.BadInputException;

/** Checks numbers given on the command line. */
public final class Ranges {
  private Ranges() {}

  public static void check(String option, long value, long lowest, long highest) {
    if (value < lowest || value > highest) {
      throw new BadInputException(
          option + ": " + value + " is not from " + lowest + " to " + highest);
    }
  }
}
