package dev.twinlane.desk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Operator;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StatusPollerTest {
  private static final int READERS = 64;

  @Test
  void readersShareSurveysAndNoneGetsOneOlderThanItsQuestion(@TempDir Path root) throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(READERS);
    try (TestDesk files = new TestDesk(root, "127.0.0.1");
        Operator operator = new Operator(files.operatorDirectory);
        StatusPoller views = new StatusPoller(operator)) {
      List<View> surveys = new CopyOnWriteArrayList<>();
      views.onView(surveys::add);
      Callable<Long> reader =
          () -> {
            long beforeNs = System.nanoTime();
            return views.fresh().askedNs() - beforeNs;
          };

      for (Future<Long> lead : threads.invokeAll(Collections.nCopies(READERS, reader))) {
        assertThat(lead.get()).isNotNegative();
      }

      assertThat(surveys).hasSizeLessThan(READERS / 2).last().isSameAs(views.latest());
      assertThat(views.latest().survey().unreachable()).containsKeys("north.log/0", "witness");
    } finally {
      threads.shutdownNow();
    }
  }
}
