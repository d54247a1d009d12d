package dev.twinlane.lab.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StarvationTest {
  private static final long MS = 1_000_000;
  private static final Map<String, Long> PIDS = Map.of("busy", 7L, "starved", 8L, "dead", 0L);

  @TempDir Path proc;

  @Test
  void onlyWaitingForACoreSinceTheLastLookCounts() throws IOException {
    Starvation starvation = new Starvation(proc);
    thread(7, 0, 5000);
    thread(8, 0, 5000);
    assertThat(starvation.among(PIDS, 200 * MS)).isEmpty();

    thread(7, 190, 5010);
    thread(8, 20, 5150);
    assertThat(starvation.among(PIDS, 400 * MS)).containsExactly("starved");
    assertThat(starvation.among(PIDS, 600 * MS)).isEmpty();
  }

  private void thread(long pid, long ranMs, long waitedMs) throws IOException {
    Path directory = Files.createDirectories(proc.resolve(pid + "/task/" + pid));
    Files.writeString(directory.resolve("schedstat"), ranMs * MS + " " + waitedMs * MS + " 9\n");
  }
}
