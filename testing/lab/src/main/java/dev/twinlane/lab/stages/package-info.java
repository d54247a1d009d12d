/** Times orders at each milestone of their way, across the processes of one machine. */
package dev.twinlane.lab.stages;
