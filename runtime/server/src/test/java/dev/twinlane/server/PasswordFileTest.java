package dev.twinlane.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.Passwords;
import dev.twinlane.wire.Instrument;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PasswordFileTest {
  private static final FixSettings VENUE =
      new FixSettings(
          "broker",
          "h",
          1,
          false,
          "V",
          List.of("A", "B"),
          List.of("D"),
          1,
          List.of(Instrument.named("S")));

  @TempDir Path directory;

  @Test
  void passwordIsAllThatFollowsTheFirstEqualsSign() throws IOException {
    Passwords passwords = read("\uFEFF# ours\r\nA = p\\a=ss#\r\n\r\nD=x\r\n");
    assertThat(passwords.of("A")).contains("p\\a=ss#");
    assertThat(passwords.of("B")).isEmpty();
    assertThat(passwords.of("D")).contains("x");
  }

  @Test
  void aClientCertificateWithoutTlsIsRefused() throws IOException {
    Files.writeString(directory.resolve("venue-broker.pem"), "");
    assertThatThrownBy(() -> read("")).hasMessageEndingWith("needs tls = true");
  }

  @Test
  void badLineIsNamedButNotShown() {
    assertThatThrownBy(() -> read("A=x\nsecret\n"))
        .hasMessageEndingWith(":2: a line starts with a login of broker")
        .hasMessageNotContaining("secret");
  }

  @Test
  void aLoginToGlimpseHasAShortPassword() throws IOException {
    assertThat(read("GLIMP1=0123456789", "GLIMP1").of("GLIMP1")).contains("0123456789");
    assertThatThrownBy(() -> read("GLIMP1=0123456789x", "GLIMP1"))
        .hasMessageEndingWith(":1: GLIMPSE takes passwords of up to 10 characters");
  }

  private Passwords read(String text, String... glimpseLogins) throws IOException {
    Files.writeString(directory.resolve(PasswordFile.NAME), text);
    return PasswordFile.read(directory, List.of(VENUE), Set.of(glimpseLogins));
  }
}
