package dev.twinlane.lab.child;

import dev.twinlane.io.Job;
import dev.twinlane.io.JobPool;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Leaves every job to the agent's thread while a node is slow, because that is the thread which the
 * lab slows. Jobs in the pool would run at full speed.
 */
final class ConfinedPool implements JobPool {
  private final JobPool real;
  private final BooleanSupplier slow;

  ConfinedPool(JobPool real, BooleanSupplier slow) {
    this.real = real;
    this.slow = slow;
  }

  @Override
  public void submit(Job job, Priority priority) {
    if (slow.getAsBoolean()) {
      real.offer(job, priority);
    } else {
      real.submit(job, priority);
    }
  }

  @Override
  public void offer(Job job, Priority priority) {
    real.offer(job, priority);
  }

  @Override
  public void recruit(Priority priority) {
    if (!slow.getAsBoolean()) {
      real.recruit(priority);
    }
  }

  @Override
  public @Nullable Job takeBack() {
    return real.takeBack();
  }

  @Override
  public void collect() {
    real.collect();
  }
}
