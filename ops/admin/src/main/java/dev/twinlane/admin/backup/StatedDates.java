package dev.twinlane.admin.backup;

import dev.twinlane.io.BadInputException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a statement of several days, whose rows must not be added up. The dates of lots, such as
 * when each was bought, may differ.
 */
final class StatedDates {
  private static final Pattern HEADING =
      Pattern.compile(
          "((as_?(of|at)|report(ing)?|statement|stmt|business|bus|position|pos|valuation|cob|eod|run|snapshot|effective)_?)?(date|day|dt)|as_?(of|at)|cob");

  private final Map<String, String> first = new HashMap<>();
  private @Nullable List<String> columns;

  void add(VenueFile.Row row) {
    if (columns == null) {
      columns = row.columns().stream().filter(HEADING.asMatchPredicate()).toList();
    }
    for (String column : columns) {
      String date = row.text(column);
      String earlier = date.isEmpty() ? date : first.computeIfAbsent(column, any -> date);
      if (!earlier.equals(date)) {
        throw new BadInputException(
            "the column '%s' has both %s and %s; keep one day's rows, or take the column out if it dates lots"
                .formatted(column, earlier, date));
      }
    }
  }
}
