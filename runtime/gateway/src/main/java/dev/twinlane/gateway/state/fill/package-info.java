/** Remembers booked fills, so that a bust or a repeat finds the fill that it names. */
package dev.twinlane.gateway.state.fill;
