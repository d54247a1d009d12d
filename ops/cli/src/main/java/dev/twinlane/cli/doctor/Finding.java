package dev.twinlane.cli.doctor;

import java.util.Locale;

/** One line of the doctor's report. */
record Finding(Verdict verdict, String subject, String text) {
  /** From best to worst. */
  enum Verdict {
    OK,
    /** The node can run, but slowly or at some risk. */
    WARN,
    /** The node cannot start, or cannot keep trading. */
    FAIL
  }

  static Finding ok(String subject, String text) {
    return new Finding(Verdict.OK, subject, text);
  }

  static Finding warn(String subject, String text) {
    return new Finding(Verdict.WARN, subject, text);
  }

  static Finding fail(String subject, String text) {
    return new Finding(Verdict.FAIL, subject, text);
  }

  static String millis(long nanos) {
    return String.format(Locale.ROOT, "%.2f ms", (double) nanos / 1e6);
  }

  static String gigabytes(long bytes) {
    return String.format(Locale.ROOT, "%.1f GB", (double) bytes / (1 << 30));
  }

  String line() {
    return "%-5s %-12s %s".formatted(verdict, subject, text);
  }
}
