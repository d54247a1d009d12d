package dev.twinlane.admin.audit;

import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.io.MalformedException;
import dev.twinlane.output.Spelling;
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
  private static final Pattern SENDING_TIME = Pattern.compile("\\|52=([^|]+)\\|");

  private VenueTime() {}

  /** Returns the SendingTime of the request that a report answers, or 0 if that is not kept. */
  static long ofSendingNs(Report report) {
    Matcher field = SENDING_TIME.matcher(report.details.sent());
    return field.find() ? FixValues.timestampNs(field.group(1)) : 0;
  }

  /** Returns a report's TransactTime if it came late, and else its own time. */
  static long ofEventNs(Report report) {
    Matcher field = TRANSACT_TIME.matcher(report.details.received());
    try {
      long namedNs = field.find() ? FixValues.timestampNs(field.group(1)) : report.timeNs;
      return report.timeNs - namedNs >= LATE_NS ? namedNs : report.timeNs;
    } catch (MalformedException quotedInAText) {
      return report.timeNs;
    }
  }

  /** Returns the fields that are kept of a report, and both of its times if it came late. */
  static String withFields(Report report) {
    String kept = report.details.fields();
    Matcher field = TRANSACT_TIME.matcher(report.details.received());
    if (ofEventNs(report) == report.timeNs || !field.find()) {
      return kept;
    }
    String named = (" " + kept).contains(" 60=") ? "" : " 60=" + field.group(1);
    return (kept + named + " booked=" + Spelling.time(report.timeNs)).strip();
  }
}
