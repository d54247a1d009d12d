package dev.twinlane.cli.doctor;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.Passwords;
import dev.twinlane.host.Host;
import dev.twinlane.host.HostConfig;
import dev.twinlane.host.Identity;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.ByteStream;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.PasswordFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;

/** Whether a member of the gateway can reach its venue. It sends no Logon, so no login notices. */
final class VenueCheck implements ByteStream.Handler {
  private static final String SUBJECT = "venue";

  /** Why the connection failed, or empty once it is open. */
  private final CompletableFuture<String> failure = new CompletableFuture<>();

  private VenueCheck() {}

  static List<Finding> of(Path directory, ClusterConfig config, String node, Identity identity) {
    List<Finding> findings = new ArrayList<>();
    Passwords secrets = Passwords.NONE;
    try {
      secrets = PasswordFile.read(directory, config.venuesOf(node));
    } catch (BadInputException e) {
      findings.add(Finding.fail(SUBJECT, String.valueOf(e.getMessage())));
    }
    for (FixSettings venue : config.venuesOf(node)) {
      ByteStream.Target target = venue.address(secrets);
      String failure = new VenueCheck().connect(node, identity, target);
      String place = venue.name() + " at " + target;
      // Venues close their ports overnight.
      findings.add(
          failure.isEmpty()
              ? Finding.ok(
                  SUBJECT, place + " answers, " + (venue.tls() ? "with" : "without") + " TLS")
              : Finding.warn(SUBJECT, place + ": " + failure));
      if (venue.orders().selfTradeTag() == 0) {
        findings.add(
            Finding.warn(
                SUBJECT, venue.name() + " has no self_trade_tag, so no self-trade is prevented"));
      }
    }
    return findings;
  }

  private String connect(String node, Identity identity, ByteStream.Target target) {
    HostConfig config =
        new HostConfig(
            node, identity, null, any -> null, false, alarm -> {}, failure::completeExceptionally);
    try (Host host = Host.start(config, started -> nowNs -> Long.MAX_VALUE)) {
      host.execute(() -> host.openStream(target, this));
      return failure.join();
    }
  }

  @Override
  public void onOpen(ByteStream stream) {
    failure.complete("");
  }

  @Override
  public void onBytes(ByteStream stream, DirectBuffer buffer, int offset, int length) {}

  @Override
  public void onClose(ByteStream stream, String reason) {
    failure.complete(reason);
  }
}
