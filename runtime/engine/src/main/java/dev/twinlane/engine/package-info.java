/** Replays log entries into strategies. */
package dev.twinlane.engine;
