/** What the runtime needs of an exchange, and its clients for the simulated one. */
package dev.twinlane.node.venue;
