package dev.twinlane.host;

import dev.twinlane.io.About;
import dev.twinlane.io.Background;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Event;
import dev.twinlane.io.JobPool;
import dev.twinlane.io.Network;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;

/** The real {@link Environment}: a host's clock, sockets and threads, with its directories. */
public final class HostEnvironment implements Environment {
  /** An agent's three directories, and the {@link #machine} that has the last. */
  public record Disks(Disk data, Disk archive, Disk scratch, String machine) {}

  private static final long MAX_AGE_US = 60_000_000;

  private final Host host;
  private final String endpoint;
  private final Disks disks;
  private final Console console;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

  private final RecentEvents events = new RecentEvents();
  private final Histogram tickToOrderUs = new Histogram(MAX_AGE_US, 2);
  private final ByteBuffer encoded =
      ByteBuffer.allocate(tickToOrderUs.getNeededByteBufferCapacity());

  public HostEnvironment(Host host, String endpoint, Disks disks, Console console) {
    this.host = host;
    this.endpoint = endpoint;
    this.disks = disks;
    this.console = console;
  }

  /** Returns the agent's events, for its thread alone. */
  public RecentEvents events() {
    return events;
  }

  /** Returns the encoded histogram of the ages of orders sent. For the agent's thread alone. */
  public byte[] tickToOrderUs() {
    return Arrays.copyOf(encoded.array(), tickToOrderUs.encodeIntoByteBuffer(encoded.clear()));
  }

  @Override
  public long nowNs() {
    return Host.nowNs();
  }

  @Override
  public long wallClockNs() {
    return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
  }

  @Override
  public ByteStream openStream(ByteStream.Target target, ByteStream.Handler handler) {
    return host.openStream(target, handler);
  }

  @Override
  public Datagrams openDatagrams(
      Datagrams.Place at, String networkInterface, Datagrams.Handler handler) throws IOException {
    return host.datagrams().open(at, networkInterface, handler);
  }

  @Override
  public Network network() {
    return host.network();
  }

  @Override
  public Disk disk() {
    return disks.data;
  }

  @Override
  public Disk archive() {
    return disks.archive;
  }

  @Override
  public Disk scratch() {
    return disks.scratch;
  }

  @Override
  public String machine() {
    return disks.machine;
  }

  @Override
  public Background background(String name) {
    return host.background(name);
  }

  @Override
  public Background urgentBackground(String name) {
    return host.urgentBackground(name);
  }

  @Override
  public Background bulkBackground(String name) {
    Background background = host.background(name);
    background.submit(Affinity::wakeThisThreadGently, done -> {});
    return background;
  }

  @Override
  public JobPool jobPool() {
    return host.jobPool();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void note(String message) {
    console.note(endpoint, message);
  }

  @Override
  public void alarm(About about, String message) {
    console.alarm(endpoint, message);
    events.add(new Event(wallClockMs(), Event.Kind.ALARM, about, message), nowNs());
  }

  @Override
  public void event(Event.Kind kind, About about, long atNs, String message) {
    long nowNs = nowNs();
    long timeMs = wallClockMs() - (nowNs - atNs) / 1_000_000;
    String kept = events.add(new Event(timeMs, kind, about, message), nowNs);
    if (!kept.isEmpty()) {
      console.note(timeMs, endpoint, kept);
    }
  }

  @Override
  public void orderSent(long ageNs) {
    tickToOrderUs.recordValue(Math.min(MAX_AGE_US, Math.max(0, ageNs / 1000)));
  }

  @Override
  public Runnable waker() {
    return host::wake;
  }

  @Override
  public void setUrgent(boolean urgent) {
    host.setUrgent(urgent);
  }
}
