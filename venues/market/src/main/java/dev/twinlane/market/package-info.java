/** The ticks that the exchange publishes: generated, or read from a recording. */
package dev.twinlane.market;
