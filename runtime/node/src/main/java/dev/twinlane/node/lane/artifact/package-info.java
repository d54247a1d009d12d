/** Keeps the jars and data sets that log entries name. */
package dev.twinlane.node.lane.artifact;
