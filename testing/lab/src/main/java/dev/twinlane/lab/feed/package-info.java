/** The lab's MoldUDP64 feed. */
@NullMarked
package dev.twinlane.lab.feed;

import org.jspecify.annotations.NullMarked;
