/** The feed handler, which each site runs for its lanes. */
@NullMarked
package dev.twinlane.feed;

import org.jspecify.annotations.NullMarked;
