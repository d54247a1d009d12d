/** Talks to a cluster's nodes for an operator. */
package dev.twinlane.admin.client;
