package dev.twinlane.admin.client;

import dev.twinlane.host.Failures;
import dev.twinlane.host.WholeFiles;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A user's name and secret, written {@code name:secret}. */
public record Credentials(String name, String secret) {
  /** The file in the operator's directory that holds the first user's. */
  public static final String FILE = "credentials";

  private static final String BASIC = "Basic ";
  private static final int MAX_FILE_BYTES = 4096;

  public static Optional<Credentials> parse(String text) {
    String[] parts = text.replace("\uFEFF", "").strip().split(":", 2);
    return parts.length == 2 ? Optional.of(new Credentials(parts[0], parts[1])) : Optional.empty();
  }

  /** Reads a file, or throws {@link BadInputException}. */
  public static Credentials read(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      return parse(new String(in.readNBytes(MAX_FILE_BYTES), StandardCharsets.UTF_8))
          .orElseThrow(() -> new BadInputException(file + ": it must hold NAME:SECRET"));
    } catch (IOException e) {
      // What was given for a file may be the secret itself, so only a real file is named.
      throw new BadInputException(
          "cannot read the credentials: "
              + (Files.exists(file)
                  ? Failures.reason(e)
                  : "no such file is in reach. It must hold NAME:SECRET, or put that in TWINLANE_CREDENTIALS"));
    }
  }

  /** Reads the value of an HTTP {@code Authorization} header. */
  public static Optional<Credentials> ofHeader(@Nullable String header) {
    if (header == null || !header.regionMatches(true, 0, BASIC, 0, BASIC.length())) {
      return Optional.empty();
    }
    try {
      byte[] text = Base64.getDecoder().decode(header.substring(BASIC.length()).strip());
      return parse(new String(text, StandardCharsets.UTF_8));
    } catch (IllegalArgumentException notBase64) {
      return Optional.empty();
    }
  }

  public String header() {
    return BASIC + Base64.getEncoder().encodeToString(text().getBytes(StandardCharsets.UTF_8));
  }

  public String text() {
    return name + ":" + secret;
  }

  /** Writes a file that only its owner can read. */
  public void write(Path file) throws IOException {
    WholeFiles.replace(file, text() + "\n", "rw-------");
  }

  @Override
  public String toString() {
    return name;
  }
}
