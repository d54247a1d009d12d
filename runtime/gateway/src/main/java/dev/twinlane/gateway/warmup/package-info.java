/** Runs the gateway's code before any order needs it, with no disk and no socket. */
package dev.twinlane.gateway.warmup;
