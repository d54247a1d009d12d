package dev.twinlane.gateway.state;

/** A request that has a number and no answer, with its order. */
record Awaited(LiveOrder order, LiveOrder.Request request) {}
