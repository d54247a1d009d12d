package dev.twinlane.bench.lane;

import dev.twinlane.host.Host;
import dev.twinlane.io.About;
import dev.twinlane.io.Background;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import dev.twinlane.io.JobPool;
import dev.twinlane.io.Network;
import java.util.ArrayDeque;
import java.util.Random;
import java.util.random.RandomGenerator;

/** A host whose agent runs every job itself, and whose clock skips the waits between frames. */
final class OneThread implements Environment, JobPool {
  private final Network network;
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();
  private long skippedNs;

  OneThread(Network network) {
    this.network = network;
  }

  void skipTo(long dueNs) {
    skippedNs += Math.max(0, dueNs - nowNs());
  }

  @Override
  public long nowNs() {
    return Host.nowNs() + skippedNs;
  }

  @Override
  public long wallClockNs() {
    return 0;
  }

  @Override
  public Network network() {
    return network;
  }

  @Override
  public JobPool jobPool() {
    return this;
  }

  @Override
  public RandomGenerator random() {
    return new Random(1);
  }

  @Override
  public void note(String message) {}

  @Override
  public void alarm(About about, String message) {
    throw new IllegalStateException(message);
  }

  @Override
  public String machine() {
    return "";
  }

  @Override
  public void submit(Job job, Priority priority) {
    jobs.add(job);
  }

  @Override
  public void offer(Job job, Priority priority) {
    jobs.add(job);
  }

  @Override
  public void recruit(Priority priority) {}

  @Override
  public Job takeBack() {
    return jobs.poll();
  }

  @Override
  public void collect() {}

  @Override
  public ByteStream openStream(ByteStream.Target target, ByteStream.Handler handler) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Datagrams openDatagrams(Datagrams.Place at, String name, Datagrams.Handler handler) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Disk disk() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Disk archive() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Disk scratch() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Background background(String name) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Runnable waker() {
    throw new UnsupportedOperationException();
  }
}
