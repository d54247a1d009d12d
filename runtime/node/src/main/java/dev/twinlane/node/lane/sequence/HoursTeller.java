package dev.twinlane.node.lane.sequence;

import dev.twinlane.wire.TradingHours;
import java.util.function.LongFunction;

/** Logs the venues' {@link TradingHours} for one term, so that no replica reads a calendar. */
final class HoursTeller {
  private final Appender appender;
  private final LongFunction<TradingHours> calendars;
  private long endsNs;

  HoursTeller(Appender appender, LongFunction<TradingHours> calendars) {
    this.appender = appender;
    this.calendars = calendars;
  }

  /** Call it before log time moves on. */
  void onTime(long timeNs) {
    if (timeNs >= endsNs) {
      tell(timeNs);
    }
  }

  /** Logs them, even if they are as before, unless there is no calendar. */
  void tell(long timeNs) {
    TradingHours told = calendars.apply(timeNs);
    // A lane that has heard of no time yet must look again once it has.
    endsNs = timeNs == 0 ? 1 : told.endsNs();
    if (!told.equals(TradingHours.NONE)) {
      appender.addLeavingOpen(told);
    }
  }
}
