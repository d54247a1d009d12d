package dev.twinlane.lab.child;

import dev.twinlane.io.Background;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Network;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** A node's real environment, but for its wall clock, its data disk and its order links. */
final class AilingEnvironment implements Environment {
  private final Environment real;
  private final LongSupplier clockOffsetMs;
  private final Network network;
  private final Disk disk;

  AilingEnvironment(
      Environment real, Network network, DiskHabits habits, LongSupplier clockOffsetMs) {
    this.real = real;
    this.clockOffsetMs = clockOffsetMs;
    this.network = network;
    this.disk = new AilingDisk(real.disk(), habits);
  }

  @Override
  public long nowNs() {
    return real.nowNs();
  }

  @Override
  public long wallClockMs() {
    return real.wallClockMs() + clockOffsetMs.getAsLong();
  }

  @Override
  public Network network() {
    return network;
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public Disk archive() {
    return real.archive();
  }

  @Override
  public Disk scratch() {
    return real.scratch();
  }

  @Override
  public Background background(String name) {
    return real.background(name);
  }

  @Override
  public RandomGenerator random() {
    return real.random();
  }

  @Override
  public void note(String message) {
    real.note(message);
  }

  @Override
  public void alarm(String message) {
    real.alarm(message);
  }
}
