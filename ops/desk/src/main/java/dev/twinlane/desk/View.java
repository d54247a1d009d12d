package dev.twinlane.desk;

import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.health.Health;

/**
 * The cluster at one moment, as one desk sees it.
 *
 * @param timeMs when the nodes were asked, by the desk's wall clock
 * @param askedNs the same, by {@link System#nanoTime}
 */
public record View(long timeMs, long askedNs, Survey survey, Health health) {}
