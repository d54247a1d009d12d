package dev.twinlane.admin.health;

import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * The catalogue of alerts. Each has a rule in {@code release/prometheus/alerts.yml} and an entry in
 * {@code docs/runbook.md}, and a test keeps the three in step.
 */
public enum AlertKind {
  LANE_WITHOUT_LEADER(Severity.CRITICAL, 0.25, "Bring back a log node or the witness."),
  LANE_HALTED(Severity.CRITICAL, 0, "History is lost: cancel and reconcile at the venue."),
  MEMBER_NEEDS_VOUCHING(
      Severity.CRITICAL, 5, "Bring back the silent member, or vouch for a disk that is current."),
  WITNESS_FULL(Severity.CRITICAL, 0, "Bring back the missing site, or declare it gone."),
  STRATEGY_NOT_TRADING(Severity.CRITICAL, 0.25, "Mend the part that the text names."),
  STRATEGY_SUSPENDED(Severity.CRITICAL, 0.25, "Make sure that both replicas run, then rebuild it."),
  STRATEGY_FAULTED(Severity.CRITICAL, 0, "Cancel its orders, then upgrade it to a corrected jar."),
  STRATEGY_RUNAWAY(Severity.CRITICAL, 0, "Find out why it broke its limits, then resume it."),
  GROUP_STOPPED(Severity.CRITICAL, 0, "Check its positions, and decide whether to resume it."),
  GROUP_UNJUDGED(Severity.CRITICAL, 0, "Bring back the lane or strategy that the text names."),
  LOGIN_STOPPED(Severity.CRITICAL, 0, "Restart the login, then reconcile with the venue."),
  ORDER_UNANSWERED(Severity.CRITICAL, 2, "Ask the venue what became of it, then settle it."),
  ORDERS_NOT_CANCELLED(Severity.CRITICAL, 5, "Ask the venue to cancel them."),
  FEED_TIME_WRONG(Severity.CRITICAL, 0, "Check the feed's zone, and the log nodes' clocks."),
  SITE_LOST(Severity.CRITICAL, 0.25, "Check that the other site trades, then bring this one back."),
  SITE_CANNOT_BE_LOST(Severity.CRITICAL, 5, "Start no maintenance, and mend what the text names."),
  DISK_FULL(Severity.CRITICAL, 0, "Free space on its data disk, or mend what holds the log."),
  LOG_IRREPLACEABLE(Severity.CRITICAL, 0, "Mend or retire the strategies, or enlarge the archive."),
  NODE_UNREACHABLE(Severity.WARNING, 2, "Read its last output, and start it again."),
  LOGINS_AT_ONE_SITE(Severity.WARNING, 5, "Let its orders end, or restart a login."),
  DROP_COPY_DIFFERS(Severity.WARNING, 0, "Ask the broker about the fill that the text names."),
  DESK_SILENT(Severity.WARNING, 2, "Start the desk, so that its site can be halted in a split."),
  PART_SLOW(Severity.WARNING, 2, "Mend the disk, link or machine that the text names."),
  STRATEGY_NOT_STARTED(Severity.WARNING, 5, "Let it load, or start one of its two workers."),
  LINK_DOWN(Severity.WARNING, 2, "Mend the network between the two."),
  SITES_SPLIT(Severity.WARNING, 0, "Mend the link between the sites, and leave the witness alone."),
  EXCHANGE_UNHEARD(Severity.WARNING, 2, "Check the exchange, and the way to it from that site."),
  LOGIN_DOWN(Severity.WARNING, 5, "Check the venue, and the way to it from both sites."),
  FEED_LINE_SILENT(Severity.WARNING, 2, "Check the way from the feed to that site."),
  FEED_BEHIND(Severity.WARNING, 2, "Check the re-request server, and the link between the sites."),
  FEED_BOOKS_PARTIAL(Severity.WARNING, 0, "Decide whether strategies may trade on such quotes."),
  REPORTS_UNLOGGED(
      Severity.WARNING, 0, "Mend the lane that has no leader, is halted or is behind."),
  CALENDAR_ENDING(Severity.WARNING, 0, "List the coming holidays, and move the last date."),
  MEMBER_RECOVERING(Severity.WARNING, 5, "Let it catch up, and stop no other member."),
  LOG_DAMAGED(Severity.WARNING, 0, "Let it fetch a sound copy, then replace the disk."),
  DISK_STALLED(Severity.WARNING, 2, "Put the node in maintenance, and check its disk."),
  DISK_LOW(Severity.WARNING, 0, "Free space before the disk is full."),
  ARCHIVE_FILLING(Severity.WARNING, 0, "Enlarge the archive, or set a limit that it can hold."),
  ARCHIVE_FULL(Severity.WARNING, 0, "Enlarge or mend the archive: history is being lost."),
  LOG_HELD(Severity.WARNING, 0, "Bring back or drain the worker, or mend the strategy, in time."),
  FILE_MISSING(Severity.WARNING, 5, "Let it fetch the file, and replace no other log machine."),
  WITNESS_FILLING(Severity.WARNING, 5, "Bring back the missing site, or declare it gone in time."),
  SITE_DECLARED_GONE(Severity.WARNING, 0, "Start that site's log node as soon as you can."),
  STRATEGY_OVERLOADED(Severity.WARNING, 0, "Give it fewer symbols or quicker code, or split it."),
  TICKS_SKIPPED(Severity.WARNING, 0, "Give its workers more cores, or move strategies off them."),
  STANDBY_MISSING(Severity.WARNING, 5, "Start what is down, or let the worker finish loading."),
  STANDBY_LAGGING(Severity.WARNING, 5, "Find what slows the worker, or move strategies off it."),
  HASH_MISMATCH(Severity.WARNING, 0, "Check that it trades again, then look for the cause."),
  STRATEGY_HALTED(Severity.WARNING, 0, "Ask whoever halted it before you lift the halt."),
  SITE_STEPS_IN(Severity.WARNING, 2, "Bring back the twin, or halt the strategies."),
  RISK_DENIALS(Severity.WARNING, 0, "Decide whether the strategy or its limit is wrong."),
  INTENTS_CANCELLED_UNSENT(Severity.WARNING, 0, "Find the pause in the timeline."),
  CERTIFICATE_EXPIRING(Severity.WARNING, 0, "Renew it with cluster configure --renew."),
  NODE_IN_MAINTENANCE(Severity.INFO, 0, "End the maintenance when the work is done.");

  /** How soon a person is needed, the most urgent first. */
  public enum Severity {
    /** Trading has stopped, or one more fault would stop it. */
    CRITICAL,
    WARNING,
    INFO;

    @JsonValue
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final Severity severity;
  private final Duration hold;
  private final String advice;

  AlertKind(Severity severity, double holdSeconds, String advice) {
    this.severity = severity;
    this.hold = Duration.ofMillis(Math.round(1000 * holdSeconds));
    this.advice = advice;
  }

  /** Returns its name for people and for Prometheus, such as {@code LinkDown}. */
  @JsonValue
  public String label() {
    return Arrays.stream(name().split("_"))
        .map(word -> word.charAt(0) + word.substring(1).toLowerCase(Locale.ROOT))
        .collect(Collectors.joining());
  }

  public Severity severity() {
    return severity;
  }

  /** Returns how long its condition must last before a desk raises it. */
  public Duration hold() {
    return hold;
  }

  /** Returns what to do first. */
  public String advice() {
    return advice;
  }

  /** Returns its entry, relative to {@code docs/}. */
  public String runbook() {
    return "runbook.md#" + label().toLowerCase(Locale.ROOT);
  }
}
