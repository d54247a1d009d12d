package dev.twinlane.admin.client;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.link.DataMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Makes jars and data sets durable at the log nodes of both sites. */
public final class Uploader {
  private static final long PAUSE_NS = 20_000_000L;

  private final Operator operator;
  private final Duration timeout;
  private final List<String> endpoints = new ArrayList<>();

  /**
   * The survey says which log nodes are in reach.
   *
   * @param oneSite whether one site will do while the other is out of reach. It always does while
   *     the other is declared gone
   */
  public Uploader(
      Operator operator,
      Survey survey,
      Collection<Integer> lanes,
      boolean oneSite,
      Duration timeout)
      throws IOException {
    this.operator = operator;
    this.timeout = timeout;
    for (int lane : lanes) {
      List<String> inReach =
          operator.logEndpoints(lane).stream().filter(survey.lanes()::containsKey).toList();
      boolean gone = survey.lane(lane).filter(view -> !view.goneSite().isEmpty()).isPresent();
      if (inReach.isEmpty()) {
        throw new IOException("no log node of lane " + lane + " is in reach");
      } else if (inReach.size() < Site.values().length && !oneSite && !gone) {
        throw new IOException(
            "only "
                + inReach.get(0)
                + " is in reach; pass --one-site to keep the only copy there until the other returns");
      }
      endpoints.addAll(inReach);
    }
  }

  public void putJar(byte[] jar) throws IOException {
    Parallel.map(
        endpoints,
        endpoint -> {
          operator.insist(List.of(endpoint), new DeployMessage.PutJar(jar), timeout, timeout);
          return endpoint;
        });
  }

  /**
   * Sends a block of a data set of so many {@code bytes}, at the log nodes' pace. Returns the
   * offset from which some log node needs more, which lies before this block if one has lost its
   * part.
   */
  public long putData(String hash, long bytes, long offset, byte[] block) throws IOException {
    return Collections.min(
        Parallel.map(endpoints, endpoint -> send(endpoint, hash, bytes, offset, block)));
  }

  private long send(String endpoint, String hash, long bytes, long start, byte[] block)
      throws IOException {
    long offset = start;
    long progressNs = System.nanoTime();
    while (offset >= start && offset < start + block.length) {
      String obstacle = endpoint + " is taking in another data set";
      long before = offset;
      int from = (int) (offset - start);
      byte[] content =
          Arrays.copyOfRange(block, from, Math.min(block.length, from + DataMessage.PIECE_BYTES));
      try {
        offset = send(endpoint, new DataMessage.Piece(hash, bytes, offset, content));
      } catch (IOException e) {
        obstacle = String.valueOf(e.getMessage());
      }
      if (offset != before) {
        progressNs = System.nanoTime();
      } else if (System.nanoTime() - progressNs > timeout.toNanos()) {
        throw new IOException(
            "the data set is not stored, and it is safe to try again: " + obstacle);
      } else {
        LockSupport.parkNanos(PAUSE_NS);
      }
    }
    return offset;
  }

  private long send(String endpoint, DataMessage piece) throws IOException {
    if (!(operator.ask(endpoint, DataMessage.SERVICE, DataMessage.CODEC, piece, timeout)
        instanceof DataMessage.Progress progress)) {
      throw new IOException(endpoint + ": its answer does not fit the request");
    }
    if (!progress.refusal().isEmpty()) {
      throw new BadInputException(endpoint + " refused the data set: " + progress.refusal());
    }
    return progress.bytes();
  }
}
