/** Writes the files that backtests, replays and the lab leave for people to read. */
package dev.twinlane.output;
