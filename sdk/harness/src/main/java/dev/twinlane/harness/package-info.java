/** Drives one strategy from a unit test. */
package dev.twinlane.harness;
