package dev.twinlane.feed;

import dev.twinlane.feed.mold.MoldReceiver;

/** The parts of a handler on which its ways of mending a loss work. */
record Parts(Lines lines, MoldReceiver receiver, TickNumberer numberer, Twin twin, Lag lag) {}
