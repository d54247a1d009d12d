/** The clock, network and disk as protocol code sees them. */
package dev.twinlane.io;
