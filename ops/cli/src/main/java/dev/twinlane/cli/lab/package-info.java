/** The commands that drive the lab, the simulator and the simulated exchange. */
package dev.twinlane.cli.lab;
