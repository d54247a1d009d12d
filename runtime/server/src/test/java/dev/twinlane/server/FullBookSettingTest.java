package dev.twinlane.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.Failover;
import dev.twinlane.gateway.SessionRules;
import dev.twinlane.gateway.TradingCalendar;
import dev.twinlane.gateway.fix.FixVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullBookSettingTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itIsWrittenOnlyIfSetSinceEarlierReleasesRefuseIt(boolean set, @TempDir Path directory)
      throws IOException {
    SessionRules rules =
        new SessionRules(
            0,
            List.of(),
            List.of(),
            TradingCalendar.NONE,
            false,
            set,
            FixVersion.FIX_4_4,
            0,
            false,
            "",
            Failover.NONE);
    byte[] json = Json.compact(rules);

    assertThat(new String(json, UTF_8).contains("fullBook")).isEqualTo(set);
    Path file = Files.write(directory.resolve("rules.json"), json);
    assertThat(Json.read(file, SessionRules.class)).isEqualTo(rules);
  }
}
