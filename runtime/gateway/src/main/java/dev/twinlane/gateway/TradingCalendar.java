package dev.twinlane.gateway;

import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.TradingHours;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * When a venue trades, and when it starts its sequence numbers anew. All times are those of its
 * zone. A session bears the date on which it closes, so it opens on the day before unless {@code
 * open} comes before {@code close}.
 *
 * @param until the last date for which the holidays are listed. No later one has a session
 */
public record TradingCalendar(
    ZoneId zone,
    List<DayOfWeek> days,
    LocalTime open,
    LocalTime close,
    List<LocalDate> holidays,
    List<EarlyClose> earlyCloses,
    LocalDate until,
    Logins logins) {
  /** Stands for a venue whose days an operator turns. */
  public static final TradingCalendar NONE =
      new TradingCalendar(
          ZoneOffset.UTC,
          List.of(),
          LocalTime.MIDNIGHT,
          LocalTime.MIDNIGHT,
          List.of(),
          List.of(),
          LocalDate.EPOCH,
          new Logins(0, 0, LocalTime.MIDNIGHT, List.of()));

  /** How far it looks each way. */
  private static final int HORIZON_DAYS = 31;

  /** A session that ends before the usual time. */
  public record EarlyClose(LocalDate date, LocalTime at) {}

  /** For how long the order logins are connected around a session, and when they count anew. */
  public record Logins(long beforeNs, long afterNs, LocalTime reset, List<DayOfWeek> resetDays) {
    public Logins {
      resetDays = List.copyOf(resetDays);
    }
  }

  /** The last time that something was due, or 0, and the next, or {@link Long#MAX_VALUE}. */
  public record Recurrence(long lastNs, long nextNs) {
    private static final Recurrence NEVER = new Recurrence(0, Long.MAX_VALUE);

    private Recurrence with(long dueNs, long nowNs) {
      return dueNs <= nowNs
          ? new Recurrence(Math.max(lastNs, dueNs), nextNs)
          : new Recurrence(lastNs, Math.min(nextNs, dueNs));
    }
  }

  /** What the calendar says of the time between two of its events. */
  public record Phase(Recurrence open, Recurrence close, Recurrence reset) {
    public boolean inSession() {
      return open.lastNs > 0 && open.lastNs >= close.lastNs;
    }

    /** Returns the session that is under way, or else the next. */
    private TradingHours.Span session() {
      return close.nextNs == Long.MAX_VALUE
          ? TradingHours.Span.UNKNOWN
          : new TradingHours.Span(inSession() ? open.lastNs : open.nextNs, close.nextNs);
    }

    public long endsNs() {
      return Math.min(reset.nextNs, Math.min(open.nextNs, close.nextNs));
    }
  }

  public TradingCalendar {
    days = List.copyOf(days);
    holidays = List.copyOf(holidays);
    earlyCloses = List.copyOf(earlyCloses);
    for (EarlyClose early : earlyCloses) {
      if (!early.at.isBefore(close) || (open.isBefore(close) && !open.isBefore(early.at))) {
        throw new BadInputException("the early close of " + early.date + " lies outside the hours");
      } else if (holidays.contains(early.date) || !days.contains(early.date.getDayOfWeek())) {
        throw new BadInputException(early.date + " has an early close, but no session");
      }
    }
  }

  public boolean exists() {
    return !days.isEmpty();
  }

  /** Returns when its last date ends. */
  public long listedUntilNs() {
    return timeNs(until.plusDays(1), LocalTime.MIDNIGHT);
  }

  public Phase phaseAt(long nowNs) {
    Recurrence opens = Recurrence.NEVER;
    Recurrence closes = Recurrence.NEVER;
    Recurrence resets = Recurrence.NEVER;
    LocalDate today = LocalDate.ofInstant(Instant.ofEpochSecond(0, nowNs), zone);
    for (int away = -HORIZON_DAYS; away <= HORIZON_DAYS; away++) {
      LocalDate date = today.plusDays(away);
      if (days.contains(date.getDayOfWeek()) && !holidays.contains(date) && !date.isAfter(until)) {
        opens = opens.with(timeNs(open.isBefore(close) ? date : date.minusDays(1), open), nowNs);
        closes = closes.with(timeNs(date, closeOn(date)), nowNs);
      }
      if (logins.resetDays.contains(date.getDayOfWeek())) {
        resets = resets.with(timeNs(date, logins.reset), nowNs);
      }
    }
    return new Phase(opens, closes, resets);
  }

  /** Returns the hours of some venues at a time. */
  public static TradingHours hoursAt(List<TradingCalendar> byVenue, long nowNs) {
    return byVenue.stream().noneMatch(TradingCalendar::exists)
        ? TradingHours.NONE
        : new TradingHours(byVenue.stream().map(one -> one.phaseAt(nowNs).session()).toList());
  }

  private LocalTime closeOn(LocalDate date) {
    return earlyCloses.stream()
        .filter(early -> early.date.equals(date))
        .map(EarlyClose::at)
        .findFirst()
        .orElse(close);
  }

  /** A time that daylight saving skips comes an hour later, and one that it repeats comes once. */
  private long timeNs(LocalDate date, LocalTime time) {
    return TimeUnit.SECONDS.toNanos(ZonedDateTime.of(date, time, zone).toEpochSecond());
  }
}
