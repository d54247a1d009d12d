/** Judges each promise from a run's evidence. */
package dev.twinlane.evidence.check;
