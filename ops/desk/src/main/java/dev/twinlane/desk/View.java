package dev.twinlane.desk;

import dev.twinlane.server.Health;
import dev.twinlane.server.Survey;

/**
 * The cluster at one moment, as one desk sees it.
 *
 * @param timeMs when the nodes were asked, by the desk's wall clock
 * @param askedNs the same, by {@link System#nanoTime}
 */
public record View(long timeMs, long askedNs, Survey survey, Health health) {}
