package dev.twinlane.lab;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A small scenario, and a console for its run. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class LabFixture {
  static final String SMALL =
      """
      duration = "4s"
      [cluster]
      segment_size = "4MB"
      log_memory = "4MB"
      failure_timeout = "500ms"
      [links]
      spin = false
      [market]
      symbols = 10
      rates = [{ from = "0s", ticks_per_second = 1000, orders_per_second = 40 }]
      [[strategies]]
      kind = "market-maker"
      count = 2
      symbols = 5
      """;

  @TempDir Path directory;
  final ByteArrayOutputStream output = new ByteArrayOutputStream();
  final PrintStream console = new PrintStream(output, true, StandardCharsets.UTF_8);

  Path scenario(String more) throws IOException {
    return Files.writeString(directory.resolve("test.toml"), SMALL + more);
  }
}
