/** Collections that grow to a whole book in small steps, and keep no object for an entry. */
package dev.twinlane.gateway.state.table;
