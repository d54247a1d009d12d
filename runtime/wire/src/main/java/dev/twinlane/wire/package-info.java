/** Log entries, exchange messages and cluster settings. */
package dev.twinlane.wire;
