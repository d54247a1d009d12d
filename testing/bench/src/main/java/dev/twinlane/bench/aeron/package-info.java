/** Plays a scenario's feed through Aeron Cluster, over the same link delays and disk. */
package dev.twinlane.bench.aeron;
