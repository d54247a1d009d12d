/** Runs scenarios on real processes. */
package dev.twinlane.lab;
