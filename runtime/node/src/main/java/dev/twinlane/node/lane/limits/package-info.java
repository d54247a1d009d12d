/** Shares the limits of groups out among their strategies, across all lanes. */
package dev.twinlane.node.lane.limits;
