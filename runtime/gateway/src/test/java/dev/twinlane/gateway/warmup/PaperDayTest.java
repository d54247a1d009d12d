package dev.twinlane.gateway.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.serve.ReportServer;
import dev.twinlane.gateway.serve.WorkerLinks;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Sequences;
import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PaperDayTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void southTakesEveryLoginAndEveryOrderEnds(boolean northDies) {
    PaperDay day = new PaperDay();
    day.play(northDies);

    assertThat(day.world.alarms).isEmpty();
    assertThat(day.state.logins())
        .hasSize(2)
        .allMatch(login -> login.holding().isOpen() && login.holding().isAt(Site.SOUTH));
    assertThat(day.state.isIdle()).isTrue();
    // Each of eight strategies has two fences, two replaces, and five orders that fill and end.
    assertThat(Sequences.number(day.state.reports().next()))
        .isGreaterThanOrEqualTo(8 * (2 + 2 + 5 * 3));
    assertThat(day.framesFromSouth().get(0)).as("answers to its worker").isGreaterThan(8);
    assertThat(day.framesFromSouth().get(1)).as("frames to its lane").isGreaterThan(200);
    // Each site hears 64 refreshes of three ticks.
    assertThat(day.state.feed().ticks()).isGreaterThanOrEqualTo(2 * 64 * 3);
  }

  @Test
  void theWarmupLoadsTheCodeThatTakesAWorkersOrders() throws Exception {
    try (FreshClasses fresh = new FreshClasses()) {
      LongSupplier clock = System::nanoTime;
      fresh
          .loadClass(Warmup.class.getName())
          .getMethod("run", LongSupplier.class)
          .invoke(null, clock);
      assertThat(fresh.hasLoaded(GatewayState.class)).isTrue();
      assertThat(fresh.hasLoaded(WorkerLinks.class)).isTrue();
      assertThat(fresh.hasLoaded(ReportServer.class)).isTrue();
    }
  }

  private static final class FreshClasses extends URLClassLoader {
    FreshClasses() throws Exception {
      super(new URL[0], getPlatformClassLoader());
      for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
        addURL(new File(entry).toURI().toURL());
      }
    }

    boolean hasLoaded(Class<?> namesake) {
      return findLoadedClass(namesake.getName()) != null;
    }
  }
}
