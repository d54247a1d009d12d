package dev.twinlane.fakes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class HangGuardTest {
  private static final Duration CAP = Duration.ofMillis(300);

  @Test
  void anEndlessLoopFails() {
    HangGuard.Trial loop =
        () -> {
          while (!Thread.interrupted()) {
            Thread.onSpinWait();
          }
        };
    assertThatThrownBy(() -> HangGuard.run(CAP, loop)).hasMessageContaining("has not ended");
  }

  @Test
  void anEndlessWaitFails() {
    assertThatThrownBy(() -> HangGuard.run(CAP, new CountDownLatch(1)::await))
        .hasMessageContaining("has not ended");
  }

  /** To the JVM, a thread in a read is runnable and uses no CPU time, just like a starved one. */
  @Test
  void timeWithoutACoreDoesNotCount() throws Throwable {
    Process sleeper = new ProcessBuilder("sleep", "1").start();
    int[] read = new int[1];
    HangGuard.run(CAP, () -> read[0] = sleeper.getInputStream().read());
    assertThat(read).containsExactly(-1);
  }

  @Test
  void theTrialsOwnFailureIsPassedOn() {
    IOException own = new IOException();
    HangGuard.Trial failing =
        () -> {
          throw own;
        };
    assertThatThrownBy(() -> HangGuard.run(CAP, failing)).isSameAs(own);
  }
}
