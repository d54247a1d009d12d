/** Runs an agent on real sockets, threads and disks. */
package dev.twinlane.host;
