/** Starts nodes as processes and lets operators reach them. */
package dev.twinlane.server;
