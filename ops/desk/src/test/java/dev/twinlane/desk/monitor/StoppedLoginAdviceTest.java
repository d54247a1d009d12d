package dev.twinlane.desk.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class StoppedLoginAdviceTest {
  /** The restart books the fills behind the stop, which an earlier correction would double. */
  @Test
  void theRunbookRestartsALoginBeforeItCorrectsAPosition() throws IOException {
    String page = Files.readString(Path.of("../../docs/runbook.md"));
    int start = page.indexOf("### LoginStopped");
    assertThat(page.indexOf("login restart", start))
        .isBetween(start, page.indexOf("set-positions", start));
  }
}
