/** How a member's inputs get into the gateway's log, once each and in order. */
package dev.twinlane.gateway.log;
