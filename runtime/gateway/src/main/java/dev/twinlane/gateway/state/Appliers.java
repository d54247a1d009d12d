package dev.twinlane.gateway.state;

import dev.twinlane.gateway.state.login.Connections;
import dev.twinlane.gateway.state.order.Router;
import dev.twinlane.gateway.state.report.Answers;

/** The parts that apply inputs to a {@link GatewayState}. Its summary alone says what they know. */
public record Appliers(Router router, Answers answers, Connections connections) {}
