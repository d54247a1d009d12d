/** One member's log on disk: segments, the archive, and readers of those files. */
package dev.twinlane.log.store;
