/** Runs scenarios several times, alone or in turn with Aeron Cluster, and sums up the figures. */
package dev.twinlane.bench;
