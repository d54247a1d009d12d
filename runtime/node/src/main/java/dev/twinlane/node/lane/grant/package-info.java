/** Gives workers their leases, and chooses each strategy's emitter. */
package dev.twinlane.node.lane.grant;
