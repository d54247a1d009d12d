/** Chooses workers for strategies. */
package dev.twinlane.admin.placement;
