/** Sends each worker the committed records that its strategies need. */
package dev.twinlane.node.lane.stream;
