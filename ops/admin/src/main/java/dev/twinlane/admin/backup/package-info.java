/** Reads a copy of a cluster's directories, and what the venue says, to start a new cluster. */
package dev.twinlane.admin.backup;
