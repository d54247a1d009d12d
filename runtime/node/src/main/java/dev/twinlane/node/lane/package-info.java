/** A log node: sequencing, grants and the feeding of workers. */
package dev.twinlane.node.lane;
