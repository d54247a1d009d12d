/** Decides how much of a lane's log is kept, and where. */
package dev.twinlane.node.lane.retention;
