/** Chooses workers for strategies. */
package dev.twinlane.server.placement;
