/** A worker: replicas, leases and emitters. */
package dev.twinlane.node.worker;
