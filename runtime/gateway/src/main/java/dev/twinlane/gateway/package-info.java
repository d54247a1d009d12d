/** The gateway to a FIX venue: a replicated state machine that keeps the promises there. */
package dev.twinlane.gateway;
