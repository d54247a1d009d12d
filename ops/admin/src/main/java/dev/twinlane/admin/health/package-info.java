/** Judges what the nodes say of themselves: the status and the alerts. */
package dev.twinlane.admin.health;
