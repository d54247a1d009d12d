package dev.twinlane.lab.child;

import dev.twinlane.engine.Replica;
import dev.twinlane.evidence.HashLog;
import dev.twinlane.io.Names;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.server.Decorators;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Has a node, if it is a worker, record its replicas' hashes for the evidence. */
abstract class HashingNode implements Decorators {
  private final @Nullable HashLog hashes;

  HashingNode(String node, Path directory) throws IOException {
    hashes =
        Names.workerOf(node) == 0
            ? null
            : HashLog.open(directory, Names.siteOf(node).orElseThrow());
  }

  final boolean isWorker() {
    return hashes != null;
  }

  @Override
  public final WorkerHooks workerHooks(String endpoint) {
    HashLog log = Objects.requireNonNull(hashes);
    return new WorkerHooks() {
      @Override
      public void onCheckpoint(Replica replica) {
        log.record(replica);
      }
    };
  }
}
