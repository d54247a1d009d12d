/** The commands for a strategy's author. */
package dev.twinlane.cli.author;
