/** Hashed off-heap memory and its snapshots. */
package dev.twinlane.state;
