/** The simulated exchange and its markets. */
package dev.twinlane.exchange;
