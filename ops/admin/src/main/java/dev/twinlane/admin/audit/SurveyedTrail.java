package dev.twinlane.admin.audit;

import dev.twinlane.trail.Trail;

/** A running node's trail, of which a survey has said how far it goes. */
interface SurveyedTrail extends Trail {
  /** Returns the position that the node had committed at the survey, or 0 if it was silent. */
  long committed();
}
