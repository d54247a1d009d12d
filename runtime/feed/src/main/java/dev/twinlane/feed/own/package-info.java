/** The handler of a feed that a firm's own adapter decodes. */
@NullMarked
package dev.twinlane.feed.own;

import org.jspecify.annotations.NullMarked;
