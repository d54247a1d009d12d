package dev.twinlane.admin.audit;

import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.io.MalformedException;
import dev.twinlane.output.Spelling;
import dev.twinlane.wire.Report;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * When a FIX venue says that an event took place. A report that comes late bears a later time of
 * its own, since pollers have been told that all is complete up to then.
 */
final class VenueTime {
  private static final Pattern TRANSACT_TIME = Pattern.compile("\\|60=([^|]+)\\|");

  private VenueTime() {}

  static @Nullable String of(Report report) {
    Matcher field = TRANSACT_TIME.matcher(report.details.received());
    try {
      return field.find() ? Spelling.time(FixValues.timestampNs(field.group(1))) : null;
    } catch (MalformedException quotedInAText) {
      return null;
    }
  }
}
