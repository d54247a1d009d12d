package dev.twinlane.io;

/** Keeps users' text as text in CSV files. */
public final class CsvCells {
  private static final String RISKY_STARTS = "=+-@\t\r'";

  private CsvCells() {}

  /**
   * Puts an apostrophe before text that a spreadsheet would run as a formula. Text that starts with
   * an apostrophe gets one too, so that distinct names stay distinct.
   */
  public static String text(String text) {
    return !text.isEmpty() && RISKY_STARTS.indexOf(text.charAt(0)) >= 0 ? "'" + text : text;
  }
}
