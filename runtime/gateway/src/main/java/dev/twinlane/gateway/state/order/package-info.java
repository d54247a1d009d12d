/** The replicated book of orders, and the queues in which intents wait for a number. */
package dev.twinlane.gateway.state.order;
