package dev.twinlane.state.snapshot;

import dev.twinlane.host.Address;
import dev.twinlane.host.Console;
import dev.twinlane.host.DirectoryDisk;
import dev.twinlane.host.Host;
import dev.twinlane.host.HostConfig;
import dev.twinlane.host.HostEnvironment;
import dev.twinlane.host.Identity;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Names;
import dev.twinlane.state.Memory;
import dev.twinlane.state.MemoryBenchmark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** A worker with one busy strategy, on real threads, files and sockets. */
final class RealWorker implements Agent, AutoCloseable {
  final Address address = freeAddress();

  private final SplittableRandom random = new SplittableRandom(1);
  private final Console console = new Console(System.out);
  private final CompletableFuture<Owner> started = new CompletableFuture<>();
  private final CompletableFuture<Object> failed = new CompletableFuture<>();
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final long bytes;
  private final Host host;
  private long writesPerSecond;
  private long busySinceNs;
  private long polledNs;
  private long polledCpuNs;
  private long longestGapNs;
  private long longestCpuNs;

  /** {@code root} holds the certificates. With no address for its twin, it cannot fetch. */
  RealWorker(Path root, String node, Snapshots.Config config, long bytes, Address twin) {
    this.bytes = bytes;
    Identity identity = new Identity(root, config.clusterId(), node);
    String endpoint = Names.endpoint(node, 0);
    host =
        Host.start(
            new HostConfig(
                endpoint,
                identity,
                address,
                unused -> twin,
                false,
                System.out::println,
                failed::completeExceptionally),
            made -> {
              Disk disk = new DirectoryDisk(root.resolve(node));
              HostEnvironment.Disks disks = new HostEnvironment.Disks(disk, disk, disk, "here");
              started.complete(
                  new Owner(new HostEnvironment(made, endpoint, disks, console), config, 8));
              return this;
            });
  }

  private static Address freeAddress() {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return Address.loopback(socket.getLocalPort());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Asks the owner something on its own thread. */
  <T> T ask(Function<Owner, T> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    host.execute(() -> answer.complete(question.apply(started.join())));
    CompletableFuture.anyOf(answer, failed).orTimeout(1, TimeUnit.MINUTES).join();
    return answer.join();
  }

  /** Fills a memory and starts to write to it at random. */
  void run(long rate) {
    Memory memory = new Memory(bytes);
    MemoryBenchmark.fill(memory);
    ask(
        owner -> {
          owner.adopt(new Snapshots.Restored(memory, 0, Proof.NONE, false));
          writesPerSecond = rate;
          busySinceNs = Host.nowNs();
          return rate;
        });
  }

  /** Takes a snapshot, running {@code meanwhile} as it waits, and returns its position. */
  long snapshot(Runnable meanwhile) {
    long before =
        ask(
            owner -> {
              owner.snapshots.trust(Owner.STRATEGY, Long.MAX_VALUE, Proof.TWINS);
              owner.advance(1);
              owner.snapshots.takeAll();
              return owner.trusted;
            });
    while (ask(owner -> owner.trusted == before && owner.damages == 0)) {
      meanwhile.run();
      LockSupport.parkNanos(20_000_000);
    }
    return ask(owner -> owner.lastHeld().get(1));
  }

  Snapshots.Restored restore() {
    CompletableFuture<Optional<Snapshots.Restored>> result = new CompletableFuture<>();
    Snapshots.Wanted wanted = new Snapshots.Wanted(Owner.STRATEGY, 0, false, true);
    host.execute(() -> started.join().snapshots.restore(wanted, result::complete));
    CompletableFuture.anyOf(result, failed).join();
    return result.join().orElseThrow();
  }

  /** The longest time between two polls: by the clock, and as the agent's own CPU time. */
  record Gap(long clockNs, long cpuNs) {}

  /** Returns the longest gap since the last call. */
  Gap takeLongestGap() {
    return ask(
        unused -> {
          Gap gap = new Gap(longestGapNs, longestCpuNs);
          longestCpuNs = 0;
          longestGapNs = 0;
          return gap;
        });
  }

  @Override
  public long poll(long nowNs) {
    Owner owner = started.join();
    if (writesPerSecond == 0) {
      return owner.poll(nowNs);
    }
    longestGapNs = polledNs == 0 ? 0 : Math.max(longestGapNs, nowNs - polledNs);
    long cpuNs = threads.getCurrentThreadCpuTime();
    longestCpuNs = polledNs == 0 ? 0 : Math.max(longestCpuNs, cpuNs - polledCpuNs);
    polledNs = nowNs;
    polledCpuNs = cpuNs;
    long due = (long) ((nowNs - busySinceNs) / 1e9 * writesPerSecond);
    for (int i = 0; i < 256 && owner.position < due; i++, owner.position++) {
      MemoryBenchmark.round(owner.memory, random.nextLong());
    }
    return Math.min(nowNs, owner.poll(nowNs));
  }

  @Override
  public void close() {
    host.close();
    console.close();
  }
}
