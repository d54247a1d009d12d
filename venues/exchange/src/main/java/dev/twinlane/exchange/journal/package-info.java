/** The durable, mirrored record of all that the exchange did. */
package dev.twinlane.exchange.journal;
