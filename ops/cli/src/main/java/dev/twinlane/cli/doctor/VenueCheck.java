package dev.twinlane.cli.doctor;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.Passwords;
import dev.twinlane.host.Host;
import dev.twinlane.host.HostConfig;
import dev.twinlane.host.Identity;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Names;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.PasswordFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/** Whether a member of the gateway can reach its venue. It sends no Logon, so no login notices. */
final class VenueCheck implements ByteStream.Handler {
  private static final String SUBJECT = "venue";

  /** With TLS 1.3 a venue refuses a client's certificate only after the handshake has ended. */
  private static final long REFUSAL_WAIT_MS = 1000;

  private final String venue;
  private final ByteStream.Target target;
  private final CompletableFuture<Finding> finding = new CompletableFuture<>();
  private boolean opened;

  VenueCheck(String venue, ByteStream.Target target) {
    this.venue = venue;
    this.target = target;
  }

  static List<Finding> of(Path directory, ClusterConfig config, String node, Identity identity) {
    List<Finding> findings = new ArrayList<>();
    Passwords secrets = Passwords.NONE;
    try {
      secrets = PasswordFile.read(directory, config, node);
    } catch (BadInputException e) {
      findings.add(Finding.fail(SUBJECT, String.valueOf(e.getMessage())));
    }
    for (FixSettings venue : config.venuesOf(node)) {
      for (ByteStream.Target target : venue.addresses(Names.siteOf(node).orElseThrow(), secrets)) {
        findings.add(new VenueCheck(venue.name(), target).connect(node, identity));
      }
      if (venue.orders().selfTradeTag() == 0) {
        findings.add(
            Finding.warn(
                SUBJECT, venue.name() + " has no self_trade_tag, so no self-trade is prevented"));
      }
    }
    return findings;
  }

  Finding connect(String node, Identity identity) {
    HostConfig config =
        new HostConfig(
            node, identity, null, any -> null, false, alarm -> {}, finding::completeExceptionally);
    try (Host host = Host.start(config, started -> nowNs -> Long.MAX_VALUE)) {
      host.execute(() -> host.openStream(target, this));
      return finding.join();
    }
  }

  @Override
  public void onOpen(ByteStream stream) {
    opened = true;
    finding.completeOnTimeout(
        Finding.ok(SUBJECT, place() + " answers, " + (target.tls() ? "with" : "without") + " TLS"),
        target.tls() ? REFUSAL_WAIT_MS : 0,
        TimeUnit.MILLISECONDS);
  }

  @Override
  public void onBytes(ByteStream stream, DirectBuffer buffer, int offset, int length) {}

  /** Venues close their ports overnight. */
  @Override
  public void onClose(ByteStream stream, String reason) {
    finding.complete(
        Finding.warn(SUBJECT, place() + ": " + reason + (opened && target.tls() ? advice() : "")));
  }

  @Override
  public void onTlsFailure(ByteStream stream, String reason) {
    finding.complete(Finding.fail(SUBJECT, place() + ": " + reason + advice()));
  }

  private String place() {
    return venue + " at " + target;
  }

  private String advice() {
    return target.identityFile().isEmpty()
        ? ". If the venue demands a client certificate, put it and its key in this node's directory as "
            + PasswordFile.certificateName(venue)
        : ". The client certificate is " + target.identityFile();
  }
}
