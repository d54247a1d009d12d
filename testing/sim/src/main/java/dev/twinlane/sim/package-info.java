/** The seeded simulator. */
package dev.twinlane.sim;
