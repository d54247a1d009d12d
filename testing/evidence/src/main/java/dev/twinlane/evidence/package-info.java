/** Reads, writes and judges the evidence of a run. */
package dev.twinlane.evidence;
