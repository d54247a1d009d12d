/** The commands that deploy, change and move strategies. */
package dev.twinlane.cli.fleet;
