/** Checks that a machine is fit to run its nodes. */
package dev.twinlane.cli.doctor;
