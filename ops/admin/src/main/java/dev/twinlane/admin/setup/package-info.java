/** Turns {@code cluster.toml} into the files that nodes and the operator need. */
package dev.twinlane.admin.setup;
