package dev.twinlane.admin.health;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.log.MemberStatus;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * How long the witness could keep the cluster trading if a site were down from now on.
 *
 * @param roomBytes what it would still take, by its disk and its quota
 * @param lastsSeconds at the pace at which the log now grows; null while it does not
 * @param lastsAtBusiestSeconds at the highest pace that the running log nodes have seen
 */
public record WitnessRoom(
    long roomBytes, @Nullable Long lastsSeconds, @Nullable Long lastsAtBusiestSeconds) {
  /** Returns null if the witness did not answer. */
  static @Nullable WitnessRoom of(Survey survey) {
    if (survey.witness() == null) {
      return null;
    }
    long roomBytes = survey.witness().lanes().get(0).growth().roomBytes();
    return new WitnessRoom(
        roomBytes,
        seconds(roomBytes, survey, MemberStatus.Growth::bytesPerSecond),
        seconds(roomBytes, survey, MemberStatus.Growth::busiestBytesPerSecond));
  }

  /** Rounds a time down to one unit. */
  public static String roughly(long seconds) {
    if (seconds < 120) {
      return seconds + " s";
    } else if (seconds < 2 * 3600) {
      return seconds / 60 + " min";
    }
    return seconds < 2 * 86_400 ? seconds / 3600 + " h" : seconds / 86_400 + " days";
  }

  String text() {
    String room = String.format(Locale.ROOT, "has room for %,d MB", roomBytes >> 20);
    if (lastsSeconds == null || lastsAtBusiestSeconds == null) {
      return room;
    }
    return "%s: with a site down, %s at the present pace and %s at the busiest seen"
        .formatted(room, roughly(lastsSeconds), roughly(lastsAtBusiestSeconds));
  }

  private static @Nullable Long seconds(
      long roomBytes, Survey survey, ToLongFunction<MemberStatus.Growth> rate) {
    Map<Integer, Long> byLane = new HashMap<>();
    for (var lane : survey.lanes().values()) {
      byLane.merge(lane.member().lane(), rate.applyAsLong(lane.member().growth()), Math::max);
    }
    long bytesPerSecond = byLane.values().stream().mapToLong(Long::longValue).sum();
    return bytesPerSecond == 0 ? null : roomBytes / bytesPerSecond;
  }
}
