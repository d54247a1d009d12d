package dev.twinlane.admin.client;

import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.wire.Settings;
import java.util.List;
import java.util.Locale;

/**
 * What a replica gave, and how far it was behind the exchange: by its own lag, and by the lateness
 * of the reports in its log.
 */
public record Aged<T>(T value, long ageNs) {
  /** An answer that is older than this, beyond what a ready replica may lag, is not current. */
  private static final long OLD_NS = 1_000_000_000L;

  /** Dates an answer from a lane. The survey must be from before the question. */
  public static <T> Aged<T> of(T value, AdminMessage.Age age, Survey survey, int lane) {
    return new Aged<>(
        value, age.ns(survey.lane(lane).map(AdminMessage.LaneStatus::timeNs).orElse(0L)));
  }

  public static <T> Aged<T> fresher(Aged<T> one, Aged<T> other) {
    return one.ageNs <= other.ageNs ? one : other;
  }

  public boolean isOld(Settings settings) {
    return ageNs > OLD_NS + settings.readyLagNs();
  }

  /** Returns what a reader must be told if this is the freshest answer of some strategies. */
  public List<String> gaps(Settings settings, String strategies) {
    return isOld(settings)
        ? List.of(
            String.format(
                Locale.ROOT,
                "no replica of %s in reach is up to date, so this is up to %.1f s old",
                strategies,
                ageNs / 1e9))
        : List.of();
  }
}
