/** The twinlane command. */
package dev.twinlane.cli;
