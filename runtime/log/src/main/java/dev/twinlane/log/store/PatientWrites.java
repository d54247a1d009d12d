package dev.twinlane.log.store;

import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Runs writes that cannot be given up, and repeats each for as long as it finds no room. */
public final class PatientWrites {
  private static final long RETRY_NS = 100_000_000;
  private static final long ALARM_EVERY_NS = 60_000_000_000L;

  private final Environment environment;
  private final Background background;
  private final List<Job> resting = new ArrayList<>();
  private int failing;
  private long retryAtNs;
  private long alarmAtNs = Long.MIN_VALUE;

  public PatientWrites(Environment environment, Background background) {
    this.environment = environment;
    this.background = background;
  }

  /** Returns a job that runs {@code write}, and that may be submitted again once that is done. */
  Job patient(Job write) {
    return new Attempts(write);
  }

  /** Runs {@code action} until it finds room, and then {@code done} on the agent's thread. */
  public void submit(Jobs.Action action, Runnable done) {
    background.submit(
        patient(
            new Job() {
              @Override
              public void run() throws IOException {
                action.run();
              }

              @Override
              public void done() {
                done.run();
              }
            }));
  }

  /** Returns whether a write has found no room, and has not succeeded since. */
  boolean lacksRoom() {
    return failing > 0;
  }

  public void poll(long nowNs) {
    if (!resting.isEmpty() && nowNs >= retryAtNs) {
      resting.forEach(background::submit);
      resting.clear();
    }
  }

  private final class Attempts implements Job {
    private final Job write;
    private final Jobs.Action action;
    private String failure = "";
    private boolean failedBefore;

    Attempts(Job write) {
      this.write = write;
      this.action = write::run;
    }

    @Override
    public void run() throws IOException {
      failure = NoRoom.attempt(environment.disk(), action);
    }

    @Override
    public void done() {
      failing += (failure.isEmpty() ? 0 : 1) - (failedBefore ? 1 : 0);
      failedBefore = !failure.isEmpty();
      if (!failedBefore) {
        write.done();
        return;
      }
      long nowNs = environment.nowNs();
      resting.add(this);
      retryAtNs = nowNs + RETRY_NS;
      if (nowNs >= alarmAtNs) {
        alarmAtNs = nowNs + ALARM_EVERY_NS;
        environment.alarm("the log waits for room on its data disk: " + failure);
      }
    }
  }
}
