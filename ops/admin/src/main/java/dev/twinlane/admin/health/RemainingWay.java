package dev.twinlane.admin.health;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.log.timing.Delay;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Whether orders would still be in time if a lane had to commit without one of its members. */
final class RemainingWay {
  private static final long RESTART_SECONDS = 5;

  /** The pre-vote, the vote and the first commit each need the witness. */
  private static final int TAKEOVER_ROUND_TRIPS = 3;

  private RemainingWay() {}

  /** Returns why a site's link to the witness could not carry the log, if it has shown a limit. */
  static Optional<String> thinLink(Site site, Survey survey) {
    long needed = WitnessRoom.pace(survey, MemberStatus.Growth::sentBytesPerSecond);
    long carried =
        survey.lanes().entrySet().stream()
            .filter(lane -> Names.siteOf(Names.nodeOf(lane.getKey())).equals(Optional.of(site)))
            .mapToLong(lane -> lane.getValue().member().growth().witnessBytesPerSecond())
            .max()
            .orElse(0);
    // A link that is nearly full cannot also clear what piles up during the failover.
    if (carried == 0 || needed <= carried / 5 * 4) {
      return Optional.empty();
    }
    return Optional.of(
        String.format(
            Locale.ROOT,
            "the link from %s to the witness carries %.1f Mbit/s, too little for a log of %.1f Mbit/s",
            site.label(),
            carried * 8e-6,
            needed * 8e-6));
  }

  /** Returns why the witness would be full before a log node that has died could even restart. */
  static Optional<String> smallWitness(Survey survey) {
    WitnessRoom room = WitnessRoom.of(survey);
    long pace = WitnessRoom.pace(survey, MemberStatus.Growth::bytesPerSecond);
    return room == null || room.roomBytes() >= RESTART_SECONDS * pace
        ? Optional.empty()
        : Optional.of(
            "the witness would be full within %d s, and trading would pause; give it more room"
                .formatted(RESTART_SECONDS));
  }

  /** Returns why intents would expire while a site took a lane over with the witness's vote. */
  static Optional<String> farWitness(MemberStatus site, long shortestAgeNs) {
    return site.delays().stream()
        .filter(delay -> delay.part() == Delay.Part.LINK && delay.peer().equals(Names.WITNESS))
        .map(delay -> TAKEOVER_ROUND_TRIPS * delay.meanNs())
        .filter(takeoverNs -> takeoverNs > shortestAgeNs)
        .map(
            takeoverNs ->
                "the witness is so far away that a takeover would take %d ms, and intents that last %d ms would expire"
                    .formatted(takeoverNs / 1_000_000, shortestAgeNs / 1_000_000))
        .findAny();
  }

  /**
   * Returns why they would not, going by the delays that the two other members measure.
   *
   * @param others those members by their nodes' names
   * @param shortestAgeNs the least time for which a strategy's intents last
   */
  static Optional<String> obstacle(Map<String, MemberStatus> others, long shortestAgeNs) {
    long inputNs = Long.MAX_VALUE;
    long diskNs = 0;
    long linkNs = 0;
    long stallNs = 0;
    for (MemberStatus member : others.values()) {
      for (Delay delay : member.delays()) {
        // A member's own pauses show in the other's round trips to it.
        if (delay.part() == Delay.Part.DISK || others.containsKey(delay.peer())) {
          stallNs = Math.max(stallNs, delay.stallNs());
        }
        switch (delay.part()) {
          case INPUT -> inputNs = Math.min(inputNs, delay.meanNs());
          case DISK -> diskNs = Math.max(diskNs, delay.meanNs());
          case LINK ->
              linkNs = Math.max(linkNs, others.containsKey(delay.peer()) ? delay.meanNs() : 0);
          case PROCESS, DELIVERY -> {}
        }
      }
    }
    long wayNs = (inputNs == Long.MAX_VALUE ? 0 : inputNs) + diskNs + linkNs;
    // These are means, and the workers need some of the time too.
    boolean slow = wayNs > shortestAgeNs / 3 * 2;
    if (others.size() < 2 || (!slow && wayNs + stallNs <= shortestAgeNs)) {
      return Optional.empty();
    }
    return Optional.of(
        "by way of %s alone an order would take %d ms%s, and intents that last %d ms would expire"
            .formatted(
                String.join(" and ", others.keySet()),
                (slow ? wayNs : wayNs + stallNs) / 1_000_000,
                slow ? "" : " in the stalls that keep coming",
                shortestAgeNs / 1_000_000));
  }
}
