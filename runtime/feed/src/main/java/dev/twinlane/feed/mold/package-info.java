/** MoldUDP64: numbered messages in datagrams. */
@NullMarked
package dev.twinlane.feed.mold;

import org.jspecify.annotations.NullMarked;
