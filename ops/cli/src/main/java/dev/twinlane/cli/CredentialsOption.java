package dev.twinlane.cli;

import dev.twinlane.admin.client.Credentials;
import dev.twinlane.io.BadInputException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option by which a command finds its user's name and secret. */
public final class CredentialsOption {
  @Option(
      names = "--credentials",
      paramLabel = "FILE",
      description = "Holds NAME:SECRET (default: $TWINLANE_CREDENTIALS, or else DIR/credentials).")
  @Nullable Path file;

  public @Nullable Credentials find(Path cluster) {
    String given = System.getenv("TWINLANE_CREDENTIALS");
    Path usual = cluster.resolve(Credentials.FILE);
    if (file != null) {
      return Credentials.read(file);
    } else if (given != null) {
      return Credentials.parse(given)
          .orElseThrow(() -> new BadInputException("TWINLANE_CREDENTIALS must be NAME:SECRET"));
    }
    return Files.exists(usual) ? Credentials.read(usual) : null;
  }
}
