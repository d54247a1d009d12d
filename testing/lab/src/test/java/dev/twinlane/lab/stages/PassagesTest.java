package dev.twinlane.lab.stages;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Milestone;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class PassagesTest {
  private static final String ENDPOINT = "north.log/0";

  @Test
  @Timeout(60)
  void positionTakesTheTimeOfTheFirstBatchThatHeldIt(@TempDir Path directory)
      throws IOException, InterruptedException {
    Trace trace = Trace.open(directory, ENDPOINT);
    long startNs = System.nanoTime();
    trace.passed(Milestone.DURABLE, 10);
    long betweenNs = System.nanoTime();
    trace.passed(Milestone.DURABLE, 20);
    trace.passed(Milestone.SENT, 7);
    long endNs = System.nanoTime();
    trace.passed(Milestone.DURABLE, 15);
    trace.passed(Milestone.SENT, 7);
    trace.passed(Milestone.COMMITTED, 1);

    Passages passages;
    do {
      Thread.sleep(50);
      passages = new Passages(directory, ENDPOINT);
    } while (passages.timeNs(Milestone.COMMITTED, 1) == Passages.UNKNOWN);

    assertThat(passages.timeNs(Milestone.DURABLE, 3)).isBetween(startNs, betweenNs);
    assertThat(passages.timeNs(Milestone.DURABLE, 10)).isBetween(startNs, betweenNs);
    assertThat(passages.timeNs(Milestone.DURABLE, 15)).isBetween(betweenNs, endNs);
    assertThat(passages.timeNs(Milestone.DURABLE, 21)).isEqualTo(Passages.UNKNOWN);
    assertThat(passages.timeNs(Milestone.SENT, 7)).isBetween(betweenNs, endNs);
    assertThat(passages.timeNs(Milestone.SENT, 6)).isEqualTo(Passages.UNKNOWN);
    assertThat(new Passages(directory, "north.log/1").timeNs(Milestone.DURABLE, 3))
        .isEqualTo(Passages.UNKNOWN);
  }
}
