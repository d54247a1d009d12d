/** A seeded fake clock, network and disk. */
package dev.twinlane.fakes;
