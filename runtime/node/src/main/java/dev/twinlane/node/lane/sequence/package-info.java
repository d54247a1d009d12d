/** Turns ticks, reports and signals into a lane's entries, at its leader. */
package dev.twinlane.node.lane.sequence;
