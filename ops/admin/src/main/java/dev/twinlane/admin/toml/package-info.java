/** Reads the TOML files that people write, naming the line of any mistake. */
package dev.twinlane.admin.toml;
