/**
 * Replays a worker's replicas on all its cores. A {@link
 * dev.twinlane.node.worker.replay.StreamGroup} deals the log out to each replica's backlog, and a
 * scheduler gives the replicas turns at theirs.
 */
package dev.twinlane.node.worker.replay;
