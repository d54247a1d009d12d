package dev.twinlane.server;

import dev.twinlane.io.Codec;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * A blocking client of a cluster's nodes. Safe for any thread. It throws {@link IOException} when
 * the cluster does not answer in time, and {@link BadInputException} when it refuses for good.
 */
public final class Operator implements AutoCloseable {
  /** Reads the cluster's files. Links open when first needed. */
  public Operator(Path clusterDirectory) {}

  public ClusterConfig config() {
    throw new UnsupportedOperationException();
  }

  /** Asks all log nodes, workers and the witness at once for their status. */
  public Survey survey(Duration timeout) {
    throw new UnsupportedOperationException();
  }

  /** Sends one request to any service, the exchange's control included, and returns its answer. */
  public <T> T ask(String endpoint, String service, Codec<T> codec, T request, Duration timeout)
      throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Returns the hash by which a {@link Deployment} names a jar. */
  public static String jarHash(byte[] jar) {
    throw new UnsupportedOperationException();
  }

  /** Stores a jar at both sites, then logs the deployments, which all name it. */
  public void deploy(byte[] jar, List<Deployment> deployments, Duration timeout)
      throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Has a lane's leader commit entries, trying both sites until the timeout. */
  public void command(int lane, List<Entry> entries, Duration timeout) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Commits an entry in every lane. */
  public void commandAllLanes(Entry entry, Duration timeout) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Tells a recovering log node or the witness that its disk is current. */
  public void vouch(String node, Duration timeout) throws IOException {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
