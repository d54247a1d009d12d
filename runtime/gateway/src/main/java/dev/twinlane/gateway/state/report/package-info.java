/** Applies a venue's reports to the orders that they concern. */
package dev.twinlane.gateway.state.report;
