package dev.twinlane.gateway.state;

/** A request that has a number and no answer, with its order. */
record AwaitedRequest(LiveOrder order, LiveOrder.Request request) {}
