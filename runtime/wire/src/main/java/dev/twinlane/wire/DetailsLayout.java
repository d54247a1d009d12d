package dev.twinlane.wire;

import static dev.twinlane.io.Layout.putText;

import dev.twinlane.io.Components;
import dev.twinlane.io.Layout;
import org.agrona.MutableDirectBuffer;

/** The bytes of {@link Report.Details}, which the gateway writes and reads for each report. */
public enum DetailsLayout implements Layout<Report.Details> {
  INSTANCE;

  @Override
  public int write(Report.Details details, int version, MutableDirectBuffer buffer, int offset) {
    int at = putText(buffer, offset, details.executionId());
    at = putText(buffer, at, details.reason());
    at = putText(buffer, at, details.account());
    at = putText(buffer, at, details.venueOrderId());
    at = putText(buffer, at, details.refersTo());
    at = putText(buffer, at, details.fields());
    at = putText(buffer, at, details.sent());
    return putText(buffer, at, details.received());
  }

  @Override
  public Report.Details read(Components from) {
    return new Report.Details(
        from.nextText(),
        from.nextText(),
        from.nextText(),
        from.nextText(),
        from.nextText(),
        from.nextText(),
        from.nextText(),
        from.nextText());
  }
}
