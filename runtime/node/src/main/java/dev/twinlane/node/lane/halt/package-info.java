/** Latches halts at a log node, and logs them. */
package dev.twinlane.node.lane.halt;
