package dev.twinlane.admin.setup;

import dev.twinlane.admin.toml.Section;
import dev.twinlane.gateway.Failover;
import dev.twinlane.gateway.SessionRules;
import dev.twinlane.gateway.TradingCalendar;
import dev.twinlane.gateway.fix.FixVersion;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Reads the keys of {@code [venues.NAME]} that concern its sessions, and its calendar. */
final class SessionTable {
  static final String KEYS =
      "messages_per_second,logon_tags,header_tags,calendar,full_book,"
          + "version,logon_gap,forgets_session_messages,reset_on_logon,prices_from,takeover,cross_cancel";

  private static final String CALENDAR_KEYS =
      "zone,days,open,close,holidays,early_closes,until,logon_before,logout_after,reset,reset_days,reset_flag";
  private static final List<String> DAYS = List.of("Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun");
  private static final long USUAL_MARGIN_NS = 1800 * Section.SECOND_NS;
  private static final long LONGEST_MARGIN_NS = 7 * 86_400 * Section.SECOND_NS;

  private static final long LONGEST_LOGON_GAP_NS = 300 * Section.SECOND_NS;
  private static final int DAY_S = 86_400;

  /** The logins leave 10 s before a reset, and the cancels of the close get as long again. */
  private static final int WIND_UP_S = 20;

  private SessionTable() {}

  static SessionRules read(Section venue, String pricesFrom, List<String> dropCopyLogins) {
    venue.require(
        !venue.flag("reset_on_logon", false),
        "reset_on_logon",
        "Twinlane cannot trade there: " + SessionRules.WHY_NUMBERS_MUST_LAST);
    Section calendar = venue.table("calendar").allow(CALENDAR_KEYS.split(","));
    return new SessionRules(
        venue.count("messages_per_second", 1, SessionRules.MAX_RATE, 0),
        logonFields(venue),
        fields(venue.table("header_tags")),
        venue.has("calendar") ? calendar(calendar) : TradingCalendar.NONE,
        calendar.flag("reset_flag", false),
        venue.flag("full_book", false),
        version(venue),
        venue.duration("logon_gap", 0, LONGEST_LOGON_GAP_NS, 0),
        venue.flag("forgets_session_messages", false),
        pricesFrom,
        failover(venue, dropCopyLogins));
  }

  private static Failover failover(Section venue, List<String> dropCopyLogins) {
    boolean evicts =
        venue.has("takeover")
            && venue.choice("takeover", List.of("busy", "evicts")).equals("evicts");
    return new Failover(
        evicts, venue.flag("cross_cancel", false), !venue.has("heartbeat"), dropCopyLogins);
  }

  private static FixVersion version(Section venue) {
    List<String> names = Stream.of(FixVersion.values()).map(FixVersion::beginString).toList();
    return venue.has("version")
        ? FixVersion.values()[names.indexOf(venue.choice("version", names))]
        : FixVersion.FIX_4_4;
  }

  static List<SessionRules.Field> logonFields(Section owner) {
    Section tags = owner.table("logon_tags");
    return tags.keys().stream().map(key -> field(tags, key)).toList();
  }

  static List<SessionRules.Field> fields(Section tags) {
    tags.keys()
        .forEach(
            key -> tags.require(!tags.text(key).isEmpty(), key, "tag " + key + " needs a value"));
    return tags.keys().stream().map(key -> field(tags, key)).toList();
  }

  private static SessionRules.Field field(Section tags, String key) {
    tags.require(key.matches("[1-9][0-9]{0,8}"), key, Section.quote(key) + " is no tag's number");
    String value = tags.text(key);
    return tags.at(key, () -> new SessionRules.Field(Integer.parseInt(key), value));
  }

  static ZoneId zone(Section table) {
    return parse(table, "zone", table.text("zone"), ZoneId::of, "America/New_York");
  }

  private static TradingCalendar calendar(Section table) {
    ZoneId zone = zone(table);
    List<DayOfWeek> days = days(table, "days", DAYS.subList(0, 5));
    LocalTime open = time(table, "open");
    LocalTime close = time(table, "close");
    List<LocalDate> holidays =
        table.texts("holidays").stream().map(text -> date(table, "holidays", text)).toList();
    Section early = table.table("early_closes");
    List<TradingCalendar.EarlyClose> earlyCloses =
        early.keys().stream()
            .map(key -> new TradingCalendar.EarlyClose(date(early, key, key), time(early, key)))
            .toList();
    LocalDate until = date(table, "until", table.text("until"));
    TradingCalendar.Logins logins = logins(table);
    checkResets(table, logins, days, open, close);
    return table.at(
        "early_closes",
        () -> new TradingCalendar(zone, days, open, close, holidays, earlyCloses, until, logins));
  }

  private static TradingCalendar.Logins logins(Section table) {
    boolean resets = table.has("reset");
    for (String key : List.of("reset_days", "reset_flag")) {
      table.require(resets || !table.has(key), key, key + " needs reset");
    }
    LocalTime reset = resets ? time(table, "reset") : LocalTime.MIDNIGHT;
    return new TradingCalendar.Logins(
        table.duration("logon_before", 0, LONGEST_MARGIN_NS, USUAL_MARGIN_NS),
        table.duration("logout_after", 0, LONGEST_MARGIN_NS, USUAL_MARGIN_NS),
        reset,
        resets ? days(table, "reset_days", DAYS) : List.of());
  }

  /** A login that has orders at a reset stops, and the gateway cancels them only at the close. */
  private static void checkResets(
      Section table,
      TradingCalendar.Logins logins,
      List<DayOfWeek> days,
      LocalTime open,
      LocalTime close) {
    int sessionS = Math.floorMod(close.toSecondOfDay() - open.toSecondOfDay() - 1, DAY_S) + 1;
    for (DayOfWeek resetDay : logins.resetDays()) {
      for (DayOfWeek day : days) {
        int openS = secondOfWeek(day, close) - sessionS;
        int afterOpenS = Math.floorMod(secondOfWeek(resetDay, logins.reset()) - openS, 7 * DAY_S);
        table.require(
            afterOpenS == 0 || afterOpenS >= sessionS + WIND_UP_S,
            "reset",
            ("a reset must lie between the close and the open, and at least %d s after the close, so"
                    + " that the orders are cancelled first. The one on %s does not; if it follows the"
                    + " venue's close at once, set close that much earlier")
                .formatted(WIND_UP_S, DAYS.get(resetDay.ordinal())));
      }
    }
  }

  private static int secondOfWeek(DayOfWeek day, LocalTime time) {
    return day.ordinal() * DAY_S + time.toSecondOfDay();
  }

  private static List<DayOfWeek> days(Section table, String key, List<String> usual) {
    List<String> names = table.has(key) ? table.choices(key, DAYS) : usual;
    table.require(!names.isEmpty(), key, key + " must name at least one day");
    return names.stream().map(name -> DayOfWeek.of(DAYS.indexOf(name) + 1)).toList();
  }

  private static LocalTime time(Section table, String key) {
    return parse(table, key, table.text(key), LocalTime::parse, "09:30");
  }

  private static LocalDate date(Section table, String key, String text) {
    return parse(table, key, text, LocalDate::parse, "2027-12-24");
  }

  private static <T> T parse(
      Section table, String key, String text, Function<String, T> parser, String example) {
    try {
      return parser.apply(text);
    } catch (DateTimeException e) {
      throw table.refusal(
          key, Section.quote(text) + " is not of the kind of " + Section.quote(example));
    }
  }
}
