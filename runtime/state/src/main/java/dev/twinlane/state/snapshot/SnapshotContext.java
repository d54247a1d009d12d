package dev.twinlane.state.snapshot;

import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import java.io.IOException;

/** What the parts of one {@link Snapshots} share. It times all their work on the agent's thread. */
final class SnapshotContext implements Background {
  final Environment environment;
  final Snapshots.Config config;
  final SnapshotStore store;

  /** The lowest position from which the owner could replay. */
  long logStart;

  long taken;
  long fetched;
  long bytesWritten;
  long longestStallNs;

  /** When there is next something to do; 0 after any event. */
  long wakeNs;

  private final Background background;

  SnapshotContext(Environment environment, Snapshots.Config config) {
    this.environment = environment;
    this.config = config;
    store = new SnapshotStore(environment.disk(), config.clusterId());
    background = environment.bulkBackground("snapshots");
  }

  long nowNs() {
    return environment.nowNs();
  }

  /** Notes the end of a stretch of work on the agent's thread. */
  void worked(long sinceNs) {
    longestStallNs = Math.max(longestStallNs, nowNs() - sinceNs);
    wakeNs = 0;
  }

  @Override
  public void submit(Job job) {
    background.submit(
        new Job() {
          @Override
          public void run() throws IOException {

            job.run();
          }

          @Override
          public void done() {
            long startNs = nowNs();
            job.done();
            worked(startNs);
          }
        });
  }
}
