/** A replica's orders: risk limits, the outbox, open orders and positions. */
package dev.twinlane.engine.orders;
