package dev.twinlane.gateway.warmup;

import dev.twinlane.io.About;
import dev.twinlane.io.Background;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import dev.twinlane.io.JobPool;
import dev.twinlane.io.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** All that a warm-up can reach: a clock of its own, and a {@link PaperVenue}. */
final class PaperWorld implements Environment {
  private static final long SOME_DAY_NS = 1_800_000_000_000_000_000L;

  final PaperVenue venue = new PaperVenue(this::wallClockNs);
  final List<String> alarms = new ArrayList<>();
  private final RandomGenerator random = new SplittableRandom(1);
  private long nowNs = 1;

  void pass(long durationNs) {
    nowNs += durationNs;
  }

  @Override
  public long nowNs() {
    return nowNs;
  }

  @Override
  public long wallClockNs() {
    return SOME_DAY_NS + nowNs;
  }

  @Override
  public ByteStream openStream(ByteStream.Target target, ByteStream.Handler handler) {
    return venue.dial(handler);
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void note(String message) {}

  @Override
  public void alarm(About about, String message) {
    alarms.add(message);
  }

  @Override
  public Network network() {
    throw absent();
  }

  @Override
  public Datagrams openDatagrams(
      Datagrams.Place at, String networkInterface, Datagrams.Handler handler) {
    throw absent();
  }

  @Override
  public Disk disk() {
    throw absent();
  }

  @Override
  public Disk archive() {
    throw absent();
  }

  @Override
  public Disk scratch() {
    throw absent();
  }

  @Override
  public String machine() {
    throw absent();
  }

  @Override
  public Background background(String name) {
    throw absent();
  }

  @Override
  public Runnable waker() {
    throw absent();
  }

  @Override
  public JobPool jobPool() {
    throw absent();
  }

  private static UnsupportedOperationException absent() {
    return new UnsupportedOperationException("a warm-up has no cluster, disk or thread");
  }
}
