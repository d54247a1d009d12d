/** Measures how long links, disks and inputs take, and judges which site should lead by that. */
package dev.twinlane.log.timing;
