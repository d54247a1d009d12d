package dev.twinlane.market;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the day in a file's name, which is the only place where ITCH and LOBSTER state it. */
final class FileDate {
  /** The year first, and the month first as in Nasdaq's 01302020.NASDAQ_ITCH50 and S013020-v50. */
  private static final List<Pattern> SPELLINGS =
      List.of(
          Pattern.compile("(?<!\\d)(?:20)(?<y>\\d\\d)[-_.]?(?<m>\\d\\d)[-_.]?(?<d>\\d\\d)(?!\\d)"),
          Pattern.compile("(?<!\\d)(?<m>\\d\\d)(?<d>\\d\\d)20(?<y>\\d\\d)(?!\\d)"),
          Pattern.compile("^S(?<m>\\d\\d)(?<d>\\d\\d)(?<y>\\d\\d)-v"));

  private FileDate() {}

  static Optional<LocalDate> in(String name) {
    for (Pattern spelling : SPELLINGS) {
      for (Matcher found = spelling.matcher(name); found.find(); ) {
        try {
          return Optional.of(
              LocalDate.of(2000 + part(found, "y"), part(found, "m"), part(found, "d")));
        } catch (DateTimeException otherDigits) {
          // LOBSTER's names also hold counts of milliseconds.
        }
      }
    }
    return Optional.empty();
  }

  /** Returns a name with all that is spelled like a date left out. */
  static String without(String name) {
    String rest = name;
    for (Pattern spelling : SPELLINGS) {
      rest = spelling.matcher(rest).replaceAll("");
    }
    return rest;
  }

  private static int part(Matcher found, String group) {
    return Integer.parseInt(found.group(group));
  }
}
