/** The desk: one process at each site that serves the HTTP API and the dashboard. */
package dev.twinlane.desk;
