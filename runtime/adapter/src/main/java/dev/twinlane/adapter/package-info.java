/**
 * All that the author of a venue's dialect sees. Start at {@link
 * dev.twinlane.adapter.VenueAdapter}.
 */
package dev.twinlane.adapter;
