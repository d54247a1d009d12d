/** What operators ask of nodes. */
package dev.twinlane.node.admin;
