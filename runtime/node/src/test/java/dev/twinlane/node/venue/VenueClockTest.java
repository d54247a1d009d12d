package dev.twinlane.node.venue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Environment;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

/** What a worker takes for a standstill of its machine. */
class VenueClockTest {
  private static final long MS = 1_000_000;

  private long nowNs = 1000 * MS;
  private long wallAheadMs;

  /** For how long the thread loses its core, around each reading of the wall clock. */
  private long waitBeforeNs;

  private long waitAfterNs;

  private final VenueClock clock =
      new VenueClock(
          (Environment)
              Proxy.newProxyInstance(
                  Environment.class.getClassLoader(),
                  new Class<?>[] {Environment.class},
                  (proxy, method, arguments) ->
                      method.getName().equals("nowNs") ? nowNs : readWallMs()));

  private long readWallMs() {
    nowNs += waitBeforeNs;
    long wallMs = nowNs / MS + wallAheadMs;
    nowNs += waitAfterNs;
    return wallMs;
  }

  @Test
  void aWaitForACoreBetweenTwoReadingsIsNoneButASuspensionIs() {
    long askedNs = nowNs;
    clock.onEcho(askedNs, 5000 * MS);

    waitAfterNs = 50 * MS;
    assertThat(clock.soundSince(askedNs)).isTrue();
    waitAfterNs = 0;
    assertThat(clock.soundSince(askedNs)).isTrue();
    waitBeforeNs = 50 * MS;
    assertThat(clock.soundSince(askedNs)).isTrue();
    waitBeforeNs = 0;
    assertThat(clock.soundSince(askedNs)).isTrue();

    wallAheadMs += 50;
    assertThat(clock.soundSince(askedNs)).isFalse();
  }
}
