/** Runs the simulated exchange as a node of a real cluster. */
package dev.twinlane.exchange.hosted;
