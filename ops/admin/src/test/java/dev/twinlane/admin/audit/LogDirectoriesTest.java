package dev.twinlane.admin.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogDirectoriesTest {
  @Test
  void theGatewaysLogIsVerifiedButIsNoLaneEvenAtTheWitness(@TempDir Path data) throws IOException {
    for (String name :
        List.of("north.log/lane0/lane0", "north.log/gateway/lane62", "witness/main/lane62")) {
      Path file = data.resolve(name + "-1-at1-after0-base.log1");
      Files.createDirectories(file.getParent());
      Files.createFile(file);
    }
    assertThat(new LogDirectories(List.of(data)).lanes()).containsOnlyKeys(0);
    Files.writeString(
        data.resolve("north.log/gateway/lane62-1-at1-after0-base.log1"), "x".repeat(9000));
    assertThat(Verification.of(new LogDirectories(List.of(data))).flaws())
        .anyMatch(flaw -> flaw.file().contains("lane62-1-at1"));
  }
}
