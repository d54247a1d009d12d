package dev.twinlane.admin.audit;

import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Report;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * When a FIX venue says that an event took place. A report that comes late bears a later time of
 * its own, since pollers have been told that all is complete up to then.
 */
final class VenueTime {
  private static final long LATE_NS = 1_000_000_000L;
  private static final Pattern TRANSACT_TIME = Pattern.compile("\\|60=([^|]+)\\|");

  private VenueTime() {}

  /** Returns the fields that are kept of a report, and its TransactTime too if it came late. */
  static String withFields(Report report) {
    String kept = report.details.fields();
    Matcher field = TRANSACT_TIME.matcher(report.details.received());
    try {
      boolean adds =
          field.find()
              && report.timeNs - FixValues.timestampNs(field.group(1)) >= LATE_NS
              && !(" " + kept).contains(" 60=");
      return adds ? (kept + " 60=" + field.group(1)).strip() : kept;
    } catch (MalformedException quotedInAText) {
      return kept;
    }
  }
}
