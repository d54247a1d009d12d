/** Checks an operator's commands before they are logged, and tells of them afterwards. */
package dev.twinlane.node.lane.command;
