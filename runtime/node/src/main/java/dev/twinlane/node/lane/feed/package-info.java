/** Keeps ticks off the links between members, by naming them or by packing them. */
package dev.twinlane.node.lane.feed;
