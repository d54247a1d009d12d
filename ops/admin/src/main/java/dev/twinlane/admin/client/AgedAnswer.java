package dev.twinlane.admin.client;

import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.wire.Settings;
import java.util.List;
import java.util.Locale;

/**
 * What a replica gave, and how far it was behind the exchange: by its own lag, and by the lateness
 * of the reports in its log.
 *
 * @param lagNs its own lag alone
 */
public record AgedAnswer<T>(T value, long ageNs, long lagNs) {
  /** An answer that is older than this, beyond what a ready replica may lag, is not current. */
  private static final long OLD_NS = 1_000_000_000L;

  private static final long UNKNOWN_NS = Long.MAX_VALUE / 2;

  /** Dates an answer from a lane. The survey must be from before the question. */
  public static <T> AgedAnswer<T> of(T value, AdminMessage.Age age, Survey survey, int lane) {
    long laneTimeNs = survey.lane(lane).map(StatusMessage.LaneStatus::timeNs).orElse(0L);
    if (age.reachedNs() != 0) {
      return new AgedAnswer<>(
          value, age.ns(laneTimeNs), Math.max(age.clockNs(), laneTimeNs) - age.reachedNs());
    }
    // It stands at its deployment, which may be long ago unless the lane has no time yet either.
    long ageNs = survey.hasLeader(lane) && laneTimeNs == 0 ? 0 : UNKNOWN_NS;
    return new AgedAnswer<>(value, ageNs, ageNs);
  }

  public boolean isDated() {
    return ageNs < UNKNOWN_NS;
  }

  public static <T> AgedAnswer<T> fresher(AgedAnswer<T> one, AgedAnswer<T> other) {
    return one.ageNs <= other.ageNs ? one : other;
  }

  public boolean isOld(Settings settings) {
    return ageNs > OLD_NS + settings.readyLagNs();
  }

  /** Returns whether it is old for another reason than that some venue is late with its reports. */
  public boolean lags(Settings settings) {
    return isOld(settings) && lagNs > OLD_NS + settings.readyLagNs();
  }

  /** Returns what a reader must be told if this is the freshest answer of some strategies. */
  public List<String> gaps(Settings settings, String strategies) {
    if (!isDated()) {
      return List.of("no replica in reach has caught up with " + strategies);
    }
    return isOld(settings)
        ? List.of(
            String.format(
                Locale.ROOT,
                lags(settings)
                    ? "no replica of %s in reach is up to date, so this is up to %.1f s old"
                    : "a venue's reports are late: there, no replica of %s is up to date, and its books are up to %.1f s old",
                strategies,
                ageNs / 1e9))
        : List.of();
  }
}
