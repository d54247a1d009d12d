/** What a desk makes of the cluster over time: alerts, a timeline, latency and metrics. */
package dev.twinlane.desk.monitor;
