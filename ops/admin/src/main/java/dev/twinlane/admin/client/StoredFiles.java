package dev.twinlane.admin.client;

import dev.twinlane.io.Codec;
import dev.twinlane.node.link.DataMessage;
import dev.twinlane.node.link.JarClient;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;

/** Copies jars and data sets between lanes, each of which keeps its own. */
public record StoredFiles(Operator operator, Duration timeout) {
  private static final long PAUSE_NS = 20_000_000L;

  interface Blocks {
    DataMessage.Piece at(long offset) throws IOException;
  }

  /** Gives the lanes of some deployments the files that only strategies of other lanes have. */
  public void supply(List<Deployment> wanted, List<Deployment> running) throws IOException {
    Map<String, NavigableSet<Integer>> holders = new HashMap<>();
    running.forEach(
        one ->
            one.files()
                .forEach(
                    hash -> holders.computeIfAbsent(hash, any -> new TreeSet<>()).add(one.lane())));
    for (Deployment next : wanted) {
      for (String hash : next.files().toList()) {
        NavigableSet<Integer> lanes = holders.get(hash);
        if (lanes != null && !lanes.contains(next.lane())) {
          // One site will do, since the other lane keeps its copies.
          Uploader to =
              new Uploader(
                  operator, operator.surveyWhenLed(timeout), List.of(next.lane()), true, timeout);
          copy(hash, hash.equals(next.jarHash()), lanes.first(), to);
          lanes.add(next.lane());
        }
      }
    }
  }

  void copy(String hash, boolean isJar, int from, Uploader to) throws IOException {
    String source = operator.provenLeader(from, timeout);
    if (isJar) {
      to.putJar(
          ((JarClient.Jar)
                  fetch(source, JarClient.SERVICE, JarClient.CODEC, new JarClient.Get(hash)))
              .bytes());
    } else {
      upload(
          to,
          offset ->
              (DataMessage.Piece)
                  fetch(
                      source,
                      DataMessage.SERVICE,
                      DataMessage.CODEC,
                      new DataMessage.Get(hash, offset)));
    }
  }

  static void upload(Uploader to, Blocks blocks) throws IOException {
    long offset = 0;
    DataMessage.Piece block;
    do {
      block = blocks.at(offset);
      offset = to.putData(block.hash(), block.bytes(), offset, block.content());
    } while (offset < block.bytes());
  }

  /** A log node that is busy reading leaves a request unanswered. */
  private <T> T fetch(String source, String service, Codec<T> codec, T request) throws IOException {
    long endNs = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return operator.ask(source, service, codec, request, StrategyClient.ATTEMPT);
      } catch (IOException unanswered) {
        if (System.nanoTime() - endNs > 0 || Thread.currentThread().isInterrupted()) {
          throw new IOException(
              "it waited in vain for a file from " + unanswered.getMessage(), unanswered);
        }
        LockSupport.parkNanos(PAUSE_NS);
      }
    }
  }
}
