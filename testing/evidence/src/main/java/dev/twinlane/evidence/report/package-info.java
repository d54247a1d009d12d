/** Writes a run's report for a person. */
package dev.twinlane.evidence.report;
