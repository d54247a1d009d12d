/**
 * The gateway's replicated state. It is a function of the committed {@link
 * dev.twinlane.gateway.state.Input}s alone, so both sites derive the same numbers and reports.
 */
package dev.twinlane.gateway.state;
