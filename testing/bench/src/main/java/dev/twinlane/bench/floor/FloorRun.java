package dev.twinlane.bench.floor;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.twinlane.evidence.Latencies;
import dev.twinlane.host.DirectoryDisk;
import dev.twinlane.host.Failures;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.lab.scenario.Scenario;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Sends a scenario's ticks along an order's way over plain TCP, with a thread for each stop of each
 * lane. One stop syncs them. No design that sends only committed orders does better on the same
 * machines, so what this shows of a tail is the network's and the disk's.
 */
public final class FloorRun {
  private static final long LEAD_NS = 100_000_000;

  private final Scenario scenario;
  private final FloorHosts hosts;
  private final List<List<Stop>> routes;

  /** Refuses hosts that do not fit the scenario. {@code down} is a site that is left out. */
  public FloorRun(Scenario scenario, FloorHosts hosts, @Nullable Site down) {
    this.scenario = scenario;
    this.hosts = hosts;
    int lanes = scenario.cluster().lanes();
    routes = IntStream.range(0, lanes).mapToObj(i -> Stop.route(scenario, i, down)).toList();
    hosts.check(
        routes.stream().flatMap(List::stream).map(Stop::node).distinct().sorted().toList(), lanes);
  }

  /** Returns whether this process plays the exchange, which alone measures. */
  public boolean measures() {
    return hosts.plays(Names.EXCHANGE);
  }

  /** Runs once, with the synced files in a directory. The exchange leaves its report there. */
  public void run(Path directory) throws IOException, InterruptedException {
    Disk disk = new DirectoryDisk(directory);
    Files.deleteIfExists(directory.resolve("report.json"));
    Latencies latencies = new Latencies();
    List<ServerSocketChannel> servers = new ArrayList<>();
    List<Callable<Boolean>> tasks = new ArrayList<>();
    try {
      for (int lane = 0; lane < routes.size(); lane++) {
        plan(lane, disk, latencies, servers, tasks);
      }
      runAll(tasks);
    } finally {
      for (ServerSocketChannel server : servers) {
        server.close();
      }
    }
    if (measures()) {
      ObjectMapper mapper = new ObjectMapper();
      ObjectNode report = mapper.createObjectNode().put("passed", true);
      latencies.writeTo(report);
      mapper.writeValue(directory.resolve("report.json").toFile(), report);
    }
  }

  /** Goes from the last stop to the first, since each must know where the next one listens. */
  private void plan(
      int lane,
      Disk disk,
      Latencies latencies,
      List<ServerSocketChannel> servers,
      List<Callable<Boolean>> tasks)
      throws IOException {
    List<Stop> route = routes.get(lane);
    CompletableFuture<Long> openNs = new CompletableFuture<>();
    InetSocketAddress next = null;
    for (int i = route.size() - 1; i >= 0; i--) {
      Stop stop = route.get(i);
      InetSocketAddress after = next;
      next = hosts.address(stop.node(), lane, i);
      if (hosts.plays(stop.node())) {
        ServerSocketChannel server = ServerSocketChannel.open();
        servers.add(server);
        next = (InetSocketAddress) server.bind(next).getLocalAddress();
        tasks.add(
            after == null
                ? () -> collect(server, stop, openNs, latencies)
                : () -> relay(server, stop, after, disk, "floor-lane" + lane));
      }
    }
    InetSocketAddress first = Objects.requireNonNull(next);
    if (measures()) {
      tasks.add(() -> feed(first, openNs));
    }
  }

  /** The market opens once an empty frame has come round, which shows that every stop is ready. */
  private boolean feed(InetSocketAddress first, CompletableFuture<Long> openNs)
      throws IOException, InterruptedException, ExecutionException {
    FloorFeed feed = new FloorFeed(scenario);
    try (SocketChannel out = FloorHosts.connect(first)) {
      new Frame(0, 0, 0).send(out, Frame.buffer(), 0);
      feed.play(out, openNs.get());
    }
    return true;
  }

  private boolean relay(
      ServerSocketChannel server, Stop stop, InetSocketAddress next, Disk disk, String name)
      throws IOException, InterruptedException {
    ByteBuffer buffer = Frame.buffer();
    List<Frame> group = new ArrayList<>();
    try (SyncedFile file = stop.syncs() ? new SyncedFile(disk, name) : null;
        SocketChannel out = FloorHosts.connect(next);
        Inlet in = inlet(server, stop)) {
      for (boolean ended = false; !ended; group.clear()) {
        int bytes = 0;
        for (Frame frame = in.take(); frame != null; ) {
          group.add(frame);
          bytes += frame.payloadBytes();
          ended = frame.orders() == Frame.LAST;
          boolean room = bytes + Frame.MAX_PAYLOAD_BYTES <= SyncedFile.MAX_WRITE_BYTES;
          frame = file != null && room && !ended ? in.poll() : null;
        }
        if (file != null) {
          file.write(bytes);
        }
        for (Frame frame : group) {
          frame.send(out, buffer, stop.passedShare());
        }
      }
    }
    return true;
  }

  private boolean collect(
      ServerSocketChannel server, Stop stop, CompletableFuture<Long> opened, Latencies latencies)
      throws IOException {
    Scenario.Window window = scenario.measure();
    LongArrayList waitsNs = new LongArrayList();
    try (Inlet in = inlet(server, stop)) {
      in.take();
      long openNs = System.nanoTime() + LEAD_NS;
      opened.complete(openNs);
      for (Frame frame = in.take(); frame.orders() != Frame.LAST; frame = in.take()) {
        if (frame.scheduledNs() > window.fromNs() && frame.scheduledNs() <= window.toNs()) {
          for (int i = 0; i < frame.orders(); i++) {
            waitsNs.addLong(System.nanoTime() - openNs - frame.scheduledNs());
          }
        }
      }
    }
    synchronized (latencies) {
      waitsNs.forEachOrderedLong(latencies::add);
    }
    return true;
  }

  private Inlet inlet(ServerSocketChannel server, Stop stop) throws IOException {
    long delayNs = hosts.oneMachine() ? stop.delayNs() : 0;
    return new Inlet(FloorHosts.accept(server), delayNs, scenario.links().spin());
  }

  /** Ends at the first failure. */
  private static void runAll(List<Callable<Boolean>> tasks)
      throws IOException, InterruptedException {
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      CompletionService<Boolean> ended = new ExecutorCompletionService<>(threads);
      for (Future<Boolean> unused : tasks.stream().map(ended::submit).toList()) {
        ended.take().get();
      }
    } catch (ExecutionException e) {
      throw new IOException(Failures.reason(Objects.requireNonNull(e.getCause())), e);
    } finally {
      threads.shutdownNow();
    }
  }
}
