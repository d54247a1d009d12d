package dev.twinlane.host;

import static dev.twinlane.host.Peer.next;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Background;
import dev.twinlane.io.Job;
import dev.twinlane.io.JobPool;
import dev.twinlane.io.LinkHandler;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class HostTest extends TwoPeers {
  @Test
  void jobsRunElsewhereInOrderAndFinishOnTheAgentsThread() throws Exception {
    int jobs = 10 * BackgroundThread.HANDED_OVER_JOBS;
    BlockingQueue<String> finished = new LinkedBlockingQueue<>();
    int[] runs = new int[1];
    witness.run(
        () -> {
          Background background = witness.host.background("disk");
          for (int i = 0; i < jobs; i++) {
            background.submit(
                () -> runs[0]++ + " " + Thread.currentThread().getName(),
                ran -> finished.add(ran + ", " + Thread.currentThread().getName()));
          }
        });
    for (int i = 0; i < jobs; i++) {
      assertThat(next(finished)).isEqualTo(i + " witness disk, witness");
    }
  }

  /** A lost wake-up would cost each job a quarter of a second, far past the test's patience. */
  @Test
  void eachFinishedJobWakesTheHost() throws Exception {
    for (boolean spin : new boolean[] {false, true}) {
      try (Peer peer = new Peer(identity("witness"), "witness", spin)) {
        BlockingQueue<Integer> finished = new LinkedBlockingQueue<>();
        peer.run(() -> chain(peer.host.background("disk"), 2000, finished));
        assertThat(next(finished)).isZero();
      }
    }
  }

  /** A lost wake-up would leave a job queued for good. */
  @Test
  void eachPooledJobRunsOnceAndIsDoneOnTheHostsThreadWhoeverTakesIt() throws Exception {
    BlockingQueue<String> ended = new LinkedBlockingQueue<>();
    class Repeated implements Job {
      private int runs;
      private int rounds;

      @Override
      public void run() {
        runs++;
      }

      @Override
      public void done() {
        JobPool pool = witness.host.jobPool();
        JobPool.Priority priority = JobPool.Priority.values()[rounds / 2 % 4];
        if (++rounds == 2000) {
          ended.add(runs + " " + Thread.currentThread().getName());
        } else if (rounds % 2 == 0) {
          pool.submit(this, priority);
        } else {
          pool.offer(this, priority);
          pool.recruit(priority);
          if (pool.takeBack() instanceof Repeated taken) {
            taken.run();
            taken.done();
          }
        }
      }
    }
    for (int i = 0; i < 5; i++) {
      witness.run(() -> witness.host.jobPool().submit(new Repeated(), JobPool.Priority.HIGH));
    }
    for (int i = 0; i < 5; i++) {
      assertThat(next(ended)).isEqualTo("2000 witness");
    }
  }

  @Test
  void anAgentIsPolledAtItsDeadlines() throws Exception {
    BlockingQueue<Long> polls = new LinkedBlockingQueue<>();
    witness.agent =
        nowNs -> {
          polls.add(nowNs);
          return nowNs + 100_000;
        };
    for (long i = 0, last = 0; i < 500; i++) {
      long nowNs = next(polls);
      assertThat(nowNs).isGreaterThan(last);
      last = nowNs;
    }
  }

  @Test
  void aFailedJobStopsTheHostAndIsNeverDone() throws Exception {
    north.open(witness, "record");
    IOException full = new IOException("No space left on device");
    witness.host.execute(
        () ->
            witness
                .host
                .background("disk")
                .<byte[]>submit(
                    () -> {
                      throw full;
                    },
                    witness.frames::add));
    assertThat(next(witness.failures)).isSameAs(full);
    next(north.closed);
    assertThat(witness.frames).isEmpty();
  }

  @Test
  void aRoundThatThrowsSendsNothing() throws Exception {
    LinkHandler buggy =
        (link, buffer, offset, length) -> {
          link.send(buffer, offset, length);
          throw new IllegalStateException("a bug");
        };
    witness.run(() -> witness.host.network().listen("buggy", node -> true, buggy));
    north.send(north.open(witness, "buggy"), (byte) 1);
    assertThat(next(witness.failures)).hasMessage("a bug");
    next(north.closed);
    assertThat(north.frames).isEmpty();
  }

  @Test
  void aPortInUseIsNamed() throws Exception {
    HostConfig config =
        new HostConfig(
            "witness",
            identity("witness"),
            witness.address,
            any -> north.address,
            false,
            north.alarms::add,
            north.failures::add);
    try (Host unused = Host.start(config, host -> nowNs -> Long.MAX_VALUE)) {
      Throwable failure = next(north.failures);
      assertThat(Failures.reason(failure)).startsWith("cannot listen at " + witness.address);
      assertThat(Failures.isBug(failure)).isFalse();
    }
  }

  private static void chain(Background background, int left, BlockingQueue<Integer> finished) {
    if (left == 0) {
      finished.add(left);
    } else {
      background.submit(() -> left - 1, rest -> chain(background, rest, finished));
    }
  }
}
