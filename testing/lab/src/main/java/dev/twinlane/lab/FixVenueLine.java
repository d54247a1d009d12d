package dev.twinlane.lab;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.exchange.ExchangeControl.Status;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.lab.child.FixVenueMain;
import dev.twinlane.lab.shaper.Shaper;
import dev.twinlane.server.GatewayVenue;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets the lab treat the FIX venue and the gateway as one exchange. The venue has the clock, the
 * ticks and the record. The gateway numbers the streams, and the lab turns its day with the
 * venue's.
 */
record FixVenueLine(Operator operator, GatewayVenue gateway) {
  private static final long LOOK_EVERY_NS = 50_000_000;

  ExchangeControl ask(ExchangeControl request, Duration timeout) throws IOException {
    if (request instanceof ExchangeControl.Open) {
      awaitLogins(timeout);
    }
    ExchangeControl answer = askVenue(request, timeout);
    if (request instanceof ExchangeControl.Open) {
      gateway.openDay(operator::ask, timeout);
    }
    long answeredNs = System.nanoTime();
    if (answer instanceof Status venue) {
      Optional<GatewayControl.Status> ours = followClose(venue, timeout);
      // The lab sets its clock by this, and its feed would be late by the gateway's answer.
      return join(venue, venue.timeNs() + System.nanoTime() - answeredNs, ours);
    }
    return answer;
  }

  private void awaitLogins(Duration timeout) throws IOException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (true) {
      List<String> missing =
          gateway.status(operator::ask, timeout).logins().stream()
              .filter(login -> !login.forData() && login.stage() != GatewayControl.LoginStage.OPEN)
              .map(login -> (login.name() + " is not open " + login.problem()).strip())
              .toList();
      if (missing.isEmpty()) {
        return;
      } else if (System.nanoTime() > deadlineNs) {
        throw new IOException("at the FIX venue, " + String.join("; ", missing));
      }
      LockSupport.parkNanos(LOOK_EVERY_NS);
    }
  }

  /** Returns the gateway's status, unless it has no majority in reach. */
  private Optional<GatewayControl.Status> followClose(Status venue, Duration timeout) {
    GatewayControl request =
        venue.closed() ? new GatewayControl.Close(1) : new GatewayControl.GetStatus();
    try {
      return Optional.of(gateway.ask(operator::ask, request, timeout));
    } catch (IOException leaderless) {
      return Optional.empty();
    }
  }

  private static Status join(Status venue, long timeNs, Optional<GatewayControl.Status> gateway) {
    return gateway
        .map(
            ours ->
                new Status(
                    venue.source(),
                    timeNs,
                    venue.openTimeNs(),
                    venue.closed(),
                    venue.settled() && ours.settled(),
                    venue.ticksSent(),
                    ours.nextFeedSequence(),
                    ours.nextReportSequence(),
                    ours.restingOrders(),
                    venue.positions()))
        .orElseGet(
            () ->
                new Status(
                    venue.source(),
                    timeNs,
                    venue.openTimeNs(),
                    venue.closed(),
                    false,
                    venue.ticksSent(),
                    0,
                    0,
                    0,
                    venue.positions()));
  }

  ExchangeControl askVenue(ExchangeControl request, Duration timeout) throws IOException {
    int port = FixVenueMain.controlPort(operator.config().venues().get(0).port());
    try (Socket socket = new Socket()) {
      socket.connect(Shaper.loopback(port), (int) timeout.toMillis());
      socket.setSoTimeout((int) timeout.toMillis());
      socket.getOutputStream().write(ExchangeControl.CODEC.toBytes(request));
      socket.shutdownOutput();
      byte[] answer = socket.getInputStream().readAllBytes();
      if (answer.length == 0) {
        throw new IOException("the FIX venue did not answer");
      }
      return ExchangeControl.CODEC.fromBytes(answer);
    }
  }
}
