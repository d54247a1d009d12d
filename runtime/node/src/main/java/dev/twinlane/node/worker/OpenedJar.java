package dev.twinlane.node.worker;

import dev.twinlane.api.DataSet;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.Warmup;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.artifact.LoadedData;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.wire.Deployment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One jar at a worker. Its bytes lie off the heap, and go once every class that was asked for is
 * loaded. Only the loader's thread makes strategies.
 */
final class OpenedJar {
  /**
   * Which strategies of a class warm it. The first round goes mostly into loading classes, and the
   * more strategies share the code, the less room there is to compile it at the open.
   */
  private static final Set<Integer> WARMED_AT = Set.of(1, 6, 9, 12);

  private final WorkerHooks hooks;
  private final Map<String, Function<String, Strategy>> loaded = new ConcurrentHashMap<>();

  /** By class, how many strategies could have been used to warm it. */
  private final Map<String, Integer> warmable = new HashMap<>();

  /** The classes that the agent has promised. */
  private final Set<String> promised = new HashSet<>();

  private volatile @Nullable LoadedData bytes;

  OpenedJar(WorkerHooks hooks) {
    this.hooks = hooks;
  }

  void supply(LoadedData content) {
    close();
    bytes = content;
  }

  /** Returns whether it can make a class, and if so stays able to. */
  boolean promise(String className) {
    boolean can = bytes != null || loaded.containsKey(className);
    if (can) {
      promised.add(className);
    }
    return can;
  }

  /** Frees the bytes if nothing more is to be loaded from them. */
  void shed() {
    if (loaded.keySet().containsAll(promised)) {
      close();
    }
  }

  synchronized void close() {
    LoadedData content = bytes;
    bytes = null;
    if (content != null) {
      content.free();
    }
  }

  private synchronized byte[] read() {
    if (bytes == null) {
      throw new OutOfMemoryError("its jar was let go while it waited");
    }
    return bytes.toBytes();
  }

  Strategy createWarm(Deployment deployment, Map<String, DataSet> sets) {
    String className = deployment.className();
    if (deployment.stateBytes() <= Warmup.MAX_STATE_BYTES
        && WARMED_AT.contains(warmable.merge(className, 1, Integer::sum))) {
      hooks.warm(deployment, new Artifacts(() -> create(className), sets));
    }
    return create(className);
  }

  private Strategy create(String className) {
    Function<String, Strategy> code = loaded.get(className);
    if (code == null) {
      code = hooks.load(read());
    }
    Strategy made = code.apply(className);
    loaded.put(className, code);
    return made;
  }
}
