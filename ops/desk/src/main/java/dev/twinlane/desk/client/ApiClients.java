package dev.twinlane.desk.client;

import dev.twinlane.admin.client.Credentials;
import dev.twinlane.desk.StatusRoutes;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** All the ways to a cluster's routes from this machine. */
public final class ApiClients implements Closeable {
  /** How long a desk may take to say what it reaches, while there is another way. */
  private static final Duration PROBE = Duration.ofSeconds(1);

  private static final Duration SECOND_OPINION = Duration.ofMillis(200);

  private record Probe(
      ApiClient client, StatusRoutes.@Nullable Reach reach, @Nullable Exception failure) {}

  private final List<ApiClient> desks = new ArrayList<>();
  private final Optional<ApiClient> local;
  private final int lanes;

  /** Without credentials, only a key in the directory gives a way. */
  public ApiClients(Path directory, @Nullable Credentials credentials, PrintStream alarms) {
    ClusterConfig config = ClusterFiles.read(directory);
    lanes = config.topology().lanes();
    local = LocalApiClient.find(directory, credentials, alarms);
    if (credentials != null) {
      config
          .desks()
          .keySet()
          .forEach(name -> desks.add(new HttpApiClient(directory, config, name, credentials)));
    } else if (local.isEmpty()) {
      throw new BadInputException(
          directory
              + " holds no credentials; pass --credentials FILE, or set TWINLANE_CREDENTIALS to NAME:SECRET");
    }
  }

  public ApiClients(List<ApiClient> desks, Optional<ApiClient> local, int lanes) {
    this.desks.addAll(desks);
    this.local = local;
    this.lanes = lanes;
  }

  /** Runs a call on a thread that does not keep the process alive. */
  static void spawn(Runnable call) {
    Thread thread = new Thread(call, "api");
    thread.setDaemon(true);
    thread.start();
  }

  List<ApiClient> desks() {
    return desks;
  }

  /** Returns the way that needs no desk, if there is one. */
  Optional<ApiClient> local() {
    return local;
  }

  /**
   * Returns the desk that reaches most of the cluster, or with none in reach the way that needs
   * none. An action that it cannot record goes on to the next best.
   */
  public ApiClient best() throws IOException {
    return new FallbackClient(this, bestOfAll());
  }

  /** Returns the best desk, for what only a running desk knows. */
  public ApiClient bestDesk() throws IOException {
    if (desks.isEmpty()) {
      throw new BadInputException("only a desk knows this, so pass --credentials FILE");
    }
    return new ApiClients(desks, Optional.empty(), lanes).bestOfAll();
  }

  /** Returns the other ways, which stay this object's to close. */
  Optional<ApiClients> without(ApiClient way) {
    List<ApiClient> others = desks.stream().filter(desk -> !desk.equals(way)).toList();
    Optional<ApiClient> direct = local.filter(one -> !one.equals(way));
    return others.isEmpty() && direct.isEmpty()
        ? Optional.empty()
        : Optional.of(new ApiClients(others, direct, lanes));
  }

  private ApiClient bestOfAll() throws IOException {
    BlockingQueue<Probe> answers = new LinkedBlockingQueue<>();
    desks.forEach(client -> spawn(() -> answers.add(probe(client))));
    long endNs = System.nanoTime() + PROBE.toNanos() * (local.isPresent() ? 1 : 5);
    List<Probe> probes = new ArrayList<>();
    while (probes.size() < desks.size()) {
      Probe probe = next(answers, endNs);
      if (probe == null) {
        break;
      }
      probes.add(probe);
      if (probe.reach != null
          && probe.reach.leaders() == lanes
          && (probe.reach.unreachable() == 0 || probe.reach.siteLost())) {
        return probe.client;
      } else if (probe.reach != null) {
        endNs = Math.min(endNs, System.nanoTime() + SECOND_OPINION.toNanos());
      }
    }
    Optional<ApiClient> best =
        probes.stream()
            .filter(probe -> probe.reach != null)
            .max(Comparator.comparingLong(ApiClients::merit))
            .map(Probe::client);
    if (best.isEmpty() && local.isEmpty()) {
      String reasons =
          probes.stream()
              .map(probe -> Failures.reason(Objects.requireNonNull(probe.failure)))
              .collect(Collectors.joining("; "));
      if (probes.stream().anyMatch(probe -> probe.failure instanceof BadInputException)) {
        throw new BadInputException(reasons);
      }
      throw new IOException("no desk answers: " + reasons);
    }
    return best.or(() -> local).orElseThrow();
  }

  @Override
  public void close() {
    CloseHelper.closeAll(desks);
    local.ifPresent(CloseHelper::close);
  }

  private static long merit(Probe probe) {
    StatusRoutes.Reach reach = Objects.requireNonNull(probe.reach);
    return ((long) reach.leaders() << 32) - reach.unreachable();
  }

  private static Probe probe(ApiClient client) {
    try {
      return new Probe(
          client,
          client.read(
              client.ask("/api/reach", null, PROBE.multipliedBy(4)), StatusRoutes.Reach.class),
          null);
    } catch (IOException | RuntimeException e) {
      return new Probe(client, null, e);
    }
  }

  /** Returns the next answer, or null at the deadline. */
  static <T> @Nullable T next(BlockingQueue<T> answers, long endNs) throws IOException {
    try {
      return answers.poll(endNs - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
  }
}
