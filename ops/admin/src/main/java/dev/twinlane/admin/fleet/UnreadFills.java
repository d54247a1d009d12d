package dev.twinlane.admin.fleet;

import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.gateway.GatewayControl.LoginStatus;
import dev.twinlane.gateway.GatewayControl.Status;
import dev.twinlane.wire.VenueSymbols;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Finds out whether fills may wait to be read at a venue. A broker's figures hold those fills
 * already, so a correction of the books would count them twice.
 */
record UnreadFills(Gateway gateway, Duration timeout) {
  /** A login that works is read further at least this often. */
  private static final long PROMPT_NS = 2_000_000_000L;

  private static final long PATIENCE_NS = 5_000_000_000L;
  private static final long PAUSE_NS = 50_000_000L;

  /** The cluster's gateway. */
  interface Gateway {
    /** Returns empty only if the cluster has none. Throws if it is not known how that stands. */
    Optional<Status> look() throws IOException;
  }

  /**
   * Waits until the venues of some symbols have been read up to the present. Says why their
   * positions cannot be corrected, if that fails or may have brought fills that the operator has
   * not seen in the books.
   */
  Optional<String> againstCorrection(int... symbols) throws IOException {
    Status first = gateway.look().orElse(null);
    if (first == null) {
      return Optional.empty();
    }
    long endNs = System.nanoTime() + Math.min(timeout.toNanos(), PATIENCE_NS);
    Optional<LoginStatus> late = Optional.empty();
    for (Status now = first; ; now = gateway.look().orElseThrow()) {
      Optional<String> stopped = stopped(now, symbols);
      List<LoginStatus> unread = unread(now, symbols, first.timeNs());
      late =
          late.isPresent()
              ? late
              : unread(now, symbols, now.timeNs() - PROMPT_NS).stream().findFirst();
      if (stopped.isPresent()) {
        return stopped;
      } else if (unread.isEmpty()) {
        boolean news = now.nextReportSequence() != first.nextReportSequence();
        return late.filter(any -> news)
            .map(login -> describe(login, "has only just caught up", "compare the books again"));
      } else if (System.nanoTime() - endNs >= 0 || Thread.currentThread().isInterrupted()) {
        LoginStatus login = unread.get(0);
        return Optional.of(
            login.stage() == LoginStage.OPEN
                ? describe(login, "is behind the venue", "wait until the venue has answered it")
                : describe(login, "is down", "wait until it is open"));
      }
      LockSupport.parkNanos(PAUSE_NS);
    }
  }

  /** Says why a trade that was made elsewhere cannot be booked. It can while a venue is down. */
  Optional<String> againstTrade(int... symbols) throws IOException {
    return gateway.look().flatMap(now -> stopped(now, symbols));
  }

  private static Optional<String> stopped(Status gateway, int[] symbols) {
    return at(gateway, symbols)
        .filter(login -> login.stage() == LoginStage.STOPPED)
        .findFirst()
        .map(
            login ->
                describe(
                    login, "is stopped", "give twinlane login restart " + login.name() + " first"));
  }

  /** Returns the logins that may lack a report from before a time. An older log has no times. */
  private static List<LoginStatus> unread(Status gateway, int[] symbols, long timeNs) {
    return at(gateway, symbols)
        .filter(login -> login.stage() != LoginStage.IDLE)
        .filter(
            login ->
                gateway.version() >= LoginStatus.READ_SINCE
                    ? login.readUpToNs() < timeNs
                    : login.stage() != LoginStage.OPEN
                        && (login.hasOrders() || login.unanswered() > 0))
        .toList();
  }

  private static Stream<LoginStatus> at(Status gateway, int[] symbols) {
    int venues = VenueSymbols.venuesOf(symbols);
    return gateway.logins().stream()
        .filter(login -> login.forOrders() && VenueSymbols.isAmong(login.venue(), venues));
  }

  private static String describe(LoginStatus login, String state, String cure) {
    return "login %s %s, and fills that the books have lacked would count twice; %s"
        .formatted(login.name(), state, cure);
  }
}
