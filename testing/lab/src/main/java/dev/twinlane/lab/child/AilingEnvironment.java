package dev.twinlane.lab.child;

import dev.twinlane.io.About;
import dev.twinlane.io.Background;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Event;
import dev.twinlane.io.JobPool;
import dev.twinlane.io.Milestone;
import dev.twinlane.io.Network;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;

/**
 * A node's real environment, but for its wall clock, its data disk, its order links and its timing.
 */
final class AilingEnvironment implements Environment {
  private final Environment real;
  private final LongSupplier clockOffsetMs;
  private final BooleanSupplier slow;
  private final Network network;
  private final Disk disk;
  private final ObjLongConsumer<Milestone> timer;

  AilingEnvironment(
      Environment real,
      Network network,
      DiskHabits habits,
      LongSupplier clockOffsetMs,
      BooleanSupplier slow,
      ObjLongConsumer<Milestone> timer) {
    this.timer = timer;
    this.real = real;
    this.clockOffsetMs = clockOffsetMs;
    this.slow = slow;
    this.network = network;
    this.disk = new AilingDisk(real.disk(), habits);
  }

  @Override
  public long nowNs() {
    return real.nowNs();
  }

  @Override
  public long wallClockNs() {
    return real.wallClockNs() + clockOffsetMs.getAsLong() * 1_000_000;
  }

  @Override
  public ByteStream openStream(ByteStream.Target target, ByteStream.Handler handler) {
    return real.openStream(target, handler);
  }

  @Override
  public Datagrams openDatagrams(
      Datagrams.Place at, String networkInterface, Datagrams.Handler handler) throws IOException {
    return real.openDatagrams(at, networkInterface, handler);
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
  public String machine() {
    return real.machine();
  }

  @Override
  public Background background(String name) {
    return real.background(name);
  }

  @Override
  public Background bulkBackground(String name) {
    return real.bulkBackground(name);
  }

  @Override
  public Background urgentBackground(String name) {
    return real.urgentBackground(name);
  }

  @Override
  public JobPool jobPool() {
    return new ConfinedPool(real.jobPool(), slow);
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
  public void alarm(About about, String message) {
    real.alarm(about, message);
  }

  @Override
  public void event(Event.Kind kind, About about, long atNs, String message) {
    real.event(kind, about, atNs, message);
  }

  @Override
  public void orderSent(long ageNs) {
    real.orderSent(ageNs);
  }

  @Override
  public void passed(Milestone milestone, long position) {
    timer.accept(milestone, position);
  }

  @Override
  public Runnable waker() {
    return real.waker();
  }

  @Override
  public void setUrgent(boolean urgent) {
    real.setUrgent(urgent);
  }
}
