package dev.twinlane.node;

import dev.twinlane.io.Site;

/** One lane of one worker. */
public record WorkerSeat(Site site, int worker, int lane) {}
