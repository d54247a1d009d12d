/** Reads from the other site the old log that this site has lost, and serves it in turn. */
package dev.twinlane.node.lane.peer;
