/** Replays strategies from a stored log, outside any cluster. */
package dev.twinlane.replay;
