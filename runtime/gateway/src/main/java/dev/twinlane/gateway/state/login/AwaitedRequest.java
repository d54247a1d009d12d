package dev.twinlane.gateway.state.login;

import dev.twinlane.gateway.state.order.LiveOrder;

/** A request that has a number and no answer, with its order. */
public record AwaitedRequest(LiveOrder order, LiveOrder.Request request) {}
