package dev.twinlane.lab.shaper;

import java.util.List;

/**
 * What faults are doing to one {@link Hop}.
 *
 * @param silent nothing arrives; it is held until the hop heals
 * @param senderDead what was sent arrives, but not the news that its connection closed
 */
public record Trouble(
    boolean silent, boolean senderDead, long addedDelayNs, List<Hiccups> hiccups) {
  public static final Trouble NONE = new Trouble(false, false, 0, List.of());

  /** Returns when what would be due at a time arrives. */
  long arrivalNs(long dueNs) {
    long arrivalNs = dueNs + addedDelayNs;
    for (int i = 0; i < hiccups.size(); i++) {
      arrivalNs = hiccups.get(i).releaseNs(arrivalNs);
    }
    return arrivalNs;
  }
}
