/** What the dashboard shows, worked out from one survey of the cluster. */
package dev.twinlane.desk.board;
