/** The sockets that a site holds at the venue. Nothing here is replicated. */
package dev.twinlane.gateway.session;
