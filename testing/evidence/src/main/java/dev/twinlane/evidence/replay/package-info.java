/** Replays a finished run's log afresh. */
package dev.twinlane.evidence.replay;
