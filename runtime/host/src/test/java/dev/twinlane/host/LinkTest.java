package dev.twinlane.host;

import static dev.twinlane.host.Peer.next;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class LinkTest extends TwoPeers {
  @Test
  void framesOfEverySizeArriveWholeAndInOrder() throws Exception {
    Link link = north.open(witness, "record");
    Random random = new Random(1);
    List<byte[]> sent = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      sent.add(
          new byte[i == 300 ? Link.MAX_FRAME_BYTES : 1 + random.nextInt(1 << random.nextInt(18))]);
      random.nextBytes(sent.get(i));
    }
    north.run(() -> sent.forEach(frame -> link.send(new UnsafeBuffer(frame), 0, frame.length)));
    for (byte[] frame : sent) {
      assertThat(Arrays.mismatch(next(witness.frames), frame)).isEqualTo(-1);
    }
  }

  @Test
  void eachSideLearnsTheOthersCertifiedName() throws Exception {
    assertThat(north.open(witness, "record").peer()).isEqualTo("witness");
    assertThat(next(witness.opened).peer()).isEqualTo("north.log");
  }

  @Test
  void onlyTheOtherSideHearsOfAClose() throws Exception {
    Link link = north.open(witness, "record");
    north.run(link::close);
    next(witness.closed);
    north.send(link, (byte) 1);
    assertThat(north.closed).isEmpty();
    assertThat(witness.frames).isEmpty();
    assertThat(witness.alarms).isEmpty();
  }

  @Test
  void closingInsideAFrameDropsTheFramesBehindIt() throws Exception {
    LinkHandler closer =
        (link, buffer, offset, length) -> {
          witness.onFrame(link, buffer, offset, length);
          link.close();
        };
    witness.run(() -> witness.host.network().listen("once", node -> true, closer));
    Link link = north.open(witness, "once");
    UnsafeBuffer frame = new UnsafeBuffer(new byte[1]);
    north.run(() -> IntStream.range(0, 5).forEach(i -> link.send(frame, 0, 1)));
    next(north.closed);
    witness.run(() -> {});
    assertThat(witness.frames).hasSize(1);
  }

  @Test
  void dialingAStoppedHostEndsInACloseAndNoAlarm() throws Exception {
    witness.close();
    north.dial(witness.address, "witness", "record", north);
    assertThat(next(north.closed)).containsIgnoringCase("refused");
    assertThat(north.alarms).isEmpty();
  }

  @Test
  void aLinkClosedWhileDialingIsNeverHeardOf() throws Exception {
    north.open(witness, "record");
    north.run(() -> north.host.network().connect("witness", "record", north).close());
    assertWitnessStillServes();
    assertThat(north.closed).isEmpty();
    assertThat(north.opened).isEmpty();
  }

  @Test
  void aFrameThatIsTooLongClosesOnlyItsLink() throws Exception {
    Link link = north.open(witness, "record");
    UnsafeBuffer frame = new UnsafeBuffer(new byte[Link.MAX_FRAME_BYTES + 1]);
    north.call(
        () -> {
          link.send(frame, 0, frame.capacity());
          return link;
        });

    assertThat(next(north.closed)).contains("a message has 16777217 bytes");
    assertThat(north.open(witness, "record").peer()).isEqualTo("witness");
  }

  @Test
  void aLinkClosesRatherThanPassTheBacklogLimit() throws Exception {
    Link link = north.open(witness, "record");
    freeze(witness, Peer.PATIENCE_SECONDS);
    UnsafeBuffer megabyte = new UnsafeBuffer(new byte[1 << 20]);
    long most =
        north.call(
            () -> {
              long backlog = 0;
              for (int i = 0; i < 200; i++) {
                link.send(megabyte, 0, megabyte.capacity());
                link.flush();
                backlog = Math.max(backlog, link.backlogBytes());
              }
              assertThat(north.closed).as("events inside the agent's own call").isEmpty();
              return backlog;
            });
    assertThat(most).isBetween(Link.MAX_BACKLOG_BYTES - (2 << 20), Link.MAX_BACKLOG_BYTES + 8192);
    assertThat(next(north.closed)).contains("64 MiB behind");
  }

  @Test
  void aSenderThatWaitsForItsBacklogIsPolledAgainAndItsReceiverIsNotStarved() throws Exception {
    int frameBytes = 1 << 16;
    int[] framesInRound = new int[1];
    BlockingQueue<Integer> rounds = new LinkedBlockingQueue<>();
    CountDownLatch missing = new CountDownLatch(1000);
    LinkHandler sink =
        (link, buffer, offset, length) -> {
          framesInRound[0]++;
          missing.countDown();
        };
    witness.run(() -> witness.host.network().listen("sink", node -> true, sink));
    witness.agent =
        nowNs -> {
          rounds.add(framesInRound[0]);
          framesInRound[0] = 0;
          return Long.MAX_VALUE;
        };
    Link link = north.open(witness, "sink");
    UnsafeBuffer frame = new UnsafeBuffer(new byte[frameBytes]);
    north.agent =
        nowNs -> {
          while (link.backlogBytes() < 8L * frameBytes) {
            link.send(frame, 0, frameBytes);
          }
          return Long.MAX_VALUE;
        };
    assertThat(missing.await(Peer.PATIENCE_SECONDS, TimeUnit.SECONDS)).isTrue();
    assertThat(Collections.max(List.copyOf(rounds))).isLessThanOrEqualTo(5);
  }

  @Test
  void silenceClosesALinkButIdlenessAndAPauseDoNot() throws Exception {
    try (Peer idle = new Peer(identity("witness"), "witness");
        Peer paused = new Peer(identity("witness"), "witness");
        Peer overslept = new Peer(identity("north.log"), "north.log/1");
        Peer keeper = new Peer(identity("witness"), "witness")) {
      Link toIdle = north.open(idle, "record");
      Link toPaused = north.open(paused, "record");
      north.open(witness, "record");
      freeze(paused, 8);
      freeze(witness, Peer.PATIENCE_SECONDS);
      overslept.open(keeper, "record");
      freeze(overslept, 11);

      assertThat(next(north.closed)).isEqualTo("it was silent for 10 s");
      assertThat(next(overslept.closed)).as("it reads before it judges").doesNotContain("silent");
      north.send(toIdle, (byte) 1);
      north.send(toPaused, (byte) 2);
      assertThat(next(idle.frames)).containsExactly(1);
      assertThat(next(paused.frames)).containsExactly(2);
      assertThat(north.closed).isEmpty();
    }
  }
}
