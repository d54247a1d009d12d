/** Takes snapshots of replicas, restores them, and fetches them from the twin. */
package dev.twinlane.state.snapshot;
