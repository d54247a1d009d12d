package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.engine.Replica;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.node.LaneHooks;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.WorkerLaneId;
import dev.twinlane.sim.check.Checks;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import javax.tools.ToolProvider;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlTable;

/**
 * This source with the edits of {@code tools/drill/next-release.toml}, compiled and loaded beside
 * the present release. The two share only the environment and the strategies.
 */
final class NextRelease extends ClassLoader {
  private static final Path ROOT = Path.of("../..");
  private static final int NEW_TAG = 103;

  private final Path classes;

  NextRelease(Path directory) throws IOException {
    super(NextRelease.class.getClassLoader());
    classes = directory;
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-nowarn", "-d", directory.toString()));
    TomlArray edits =
        Toml.parse(ROOT.resolve("tools/drill/next-release.toml")).getArrayOrEmpty("edits");
    for (int i = 0; i < edits.size(); i++) {
      TomlTable edit = edits.getTable(i);
      Path source = ROOT.resolve(edit.getString("file", () -> ""));
      Path copy = directory.resolve(source.getFileName());
      if (!Files.exists(copy)) {
        arguments.add(Files.copy(source, copy).toString());
      }
      StringBuilder text = new StringBuilder(Files.readString(copy));
      String after = edit.getString("after", () -> "");
      assertThat(text.indexOf(after)).as("the place of %s in %s", after, source).isNotNegative();
      Files.writeString(
          copy, text.insert(text.indexOf(after) + after.length(), edit.getString("text")));
    }
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .isZero();
  }

  /** Returns the maker of its agents for one cluster, whose checks watch them too. */
  Build build(Checks checks) throws ReflectiveOperationException {
    checks.facts().expectTag(NEW_TAG);
    Watcher watcher =
        new Watcher() {
          @Override
          public void onHash(String endpoint, int strategy, long position, long hash) {
            checks.replicas().compareHash(endpoint, strategy, position, hash);
          }

          @Override
          public void onIntent(String endpoint, Order order) {
            checks.orders().saved(endpoint, order);
          }

          @Override
          public void onOutcome(String endpoint, Order order, Report.Type outcome) {
            checks.orders().concluded(endpoint, order, outcome);
          }
        };
    Object guest =
        loadClass(Guest.class.getName())
            .getConstructors()[0]
            .newInstance(Ferry.carry(watcher, this));
    return (Build) Objects.requireNonNull(Ferry.carry(guest, getParent()));
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    boolean shared =
        !name.startsWith("dev.twinlane.")
            || name.matches("dev\\.twinlane\\.(io|api|examples)\\..*");
    if (shared && !name.startsWith(Versions.class.getName())) {
      return super.loadClass(name, resolve);
    }
    Class<?> known = findLoadedClass(name);
    if (known != null) {
      return known;
    }
    String file = name.replace('.', '/') + ".class";
    Path edited = classes.resolve(file);
    try (InputStream in =
        Files.exists(edited)
            ? Files.newInputStream(edited)
            : getParent().getResourceAsStream(file)) {
      byte[] bytes = Objects.requireNonNull(in, name).readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  /** What the checks hear of the other release's replicas, which cannot be handed to them. */
  public interface Watcher {
    void onHash(String endpoint, int strategy, long position, long hash);

    void onIntent(String endpoint, Order order);

    void onOutcome(String endpoint, Order order, Report.Type outcome);
  }

  /** It is loaded with the other release. */
  public static final class Guest implements Build {
    private final Build own = new Build.Own();
    private final Watcher watcher;

    public Guest(Watcher watcher) {
      this.watcher = watcher;
    }

    @Override
    public Agent witness(Environment env, Topology topology) {
      return own.witness(env, topology);
    }

    @Override
    public Agent gateway(Environment env, Topology topology, Site site, FixPlan fix) {
      return own.gateway(env, topology, site, fix);
    }

    @Override
    public Agent logLane(Environment env, Topology topology, Site site, int lane, LaneHooks hooks) {
      return own.logLane(env, topology, site, lane, hooks);
    }

    @Override
    public Agent workerLane(
        Environment env, Topology topology, WorkerLaneId id, WorkerHooks hooks) {
      String endpoint = Names.endpoint(Names.worker(id.site(), id.worker()), id.lane());
      return own.workerLane(env, topology, id, new Hooks(endpoint, watcher));
    }
  }

  private record Hooks(String endpoint, Watcher watcher) implements SimulatedHooks {
    @Override
    public void onCheckpoint(Replica replica) {
      watcher.onHash(endpoint, replica.strategy(), replica.position(), replica.hash());
    }

    @Override
    public void onIntent(Replica replica, Order order) {
      watcher.onIntent(endpoint, order);
    }

    @Override
    public void onOutcome(Replica replica, Order order, Report.Type outcome) {
      watcher.onOutcome(endpoint, order, outcome);
    }
  }
}
