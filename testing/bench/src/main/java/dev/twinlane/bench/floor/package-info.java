/** The hops, bytes and one sync of an order, with nothing else on the way. */
package dev.twinlane.bench.floor;
