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
    thread(7, "north.log/0", 0, 5000);
    thread(8, "south.log/0", 0, 5000);
    assertThat(starvation.among(PIDS)).isEmpty();

    thread(7, "north.log/0", 190, 5009);
    thread(8, "south.log/0", 20, 5150);
    assertThat(starvation.among(PIDS)).isEqualTo(Map.of("starved", 150 * MS));
    assertThat(starvation.among(PIDS)).isEmpty();
  }

  @Test
  void aCompilerThatWaitsHoldsUpNoOrder() throws IOException {
    Starvation starvation = new Starvation(proc);
    thread(7, "C2 CompilerThre", 0, 0);
    starvation.among(PIDS);
    thread(7, "C2 CompilerThre", 0, 200);

    assertThat(starvation.among(PIDS)).isEmpty();
  }

  private void thread(long pid, String name, long ranMs, long waitedMs) throws IOException {
    Path directory = Files.createDirectories(proc.resolve(pid + "/task/" + pid));
    Files.writeString(directory.resolve("comm"), name + "\n");
    Files.writeString(directory.resolve("schedstat"), ranMs * MS + " " + waitedMs * MS + " 9\n");
  }
}
