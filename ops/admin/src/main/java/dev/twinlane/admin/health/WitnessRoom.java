package dev.twinlane.admin.health;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.io.Names;
import dev.twinlane.log.MemberStatus;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * How long the cluster could trade if a site were down from now on. The witness and the other site
 * must both keep all of the log meanwhile.
 *
 * @param roomBytes what the witness would still take, by its disk and its quota
 * @param lastsSeconds at the pace at which the log now grows; null while it does not
 * @param lastsAtBusiestSeconds at the highest pace that the running log nodes have seen
 * @param limitedBy the node whose room would end first
 */
public record WitnessRoom(
    long roomBytes,
    @Nullable Long lastsSeconds,
    @Nullable Long lastsAtBusiestSeconds,
    String limitedBy) {

  /** Returns null if the witness did not answer. */
  static @Nullable WitnessRoom of(Survey survey) {
    if (survey.witness() == null) {
      return null;
    }
    long roomBytes = survey.witness().lanes().get(0).growth().roomBytes();
    long pace = pace(survey, MemberStatus.Growth::bytesPerSecond);
    long busiest = pace(survey, MemberStatus.Growth::busiestBytesPerSecond);
    if (pace == 0) {
      return new WitnessRoom(
          roomBytes, null, busiest == 0 ? null : roomBytes / busiest, Names.WITNESS);
    }
    long seconds = roomBytes / pace;
    String limitedBy = Names.WITNESS;
    for (var lane : survey.lanes().entrySet()) {
      long left = lane.getValue().retention().secondsLeft();
      if (left >= 0 && left < seconds) {
        seconds = left;
        limitedBy = Names.nodeOf(lane.getKey());
      }
    }
    long atBusiest = (long) ((double) seconds * (double) pace / (double) Math.max(pace, busiest));
    return new WitnessRoom(roomBytes, seconds, atBusiest, limitedBy);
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
    String limit = limitedBy.equals(Names.WITNESS) ? "" : ", since " + limitedBy + " has less room";
    return "%s: with a site down, %s at the present pace and %s at the busiest seen%s"
        .formatted(room, roughly(lastsSeconds), roughly(lastsAtBusiestSeconds), limit);
  }

  static long pace(Survey survey, ToLongFunction<MemberStatus.Growth> rate) {
    Map<Integer, Long> byLane = new HashMap<>();
    for (var lane : survey.lanes().values()) {
      byLane.merge(lane.member().lane(), rate.applyAsLong(lane.member().growth()), Math::max);
    }
    return byLane.values().stream().mapToLong(Long::longValue).sum();
  }
}
