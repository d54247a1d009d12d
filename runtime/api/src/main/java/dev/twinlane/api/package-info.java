/** All that a strategy author sees. */
package dev.twinlane.api;
