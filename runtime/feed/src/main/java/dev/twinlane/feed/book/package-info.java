/** Order books, and the ticks that their changes give, for a live feed and for files. */
@NullMarked
package dev.twinlane.feed.book;

import org.jspecify.annotations.NullMarked;
