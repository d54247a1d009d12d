package dev.twinlane.node.lane.artifact;

import dev.twinlane.engine.artifact.ArtifactFinder;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.link.ArtifactClient;
import dev.twinlane.node.link.JarClient;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Keeps jars by hash, serves them, and gets any that it lacks from the other site. */
public final class JarStore extends FileStore {
  private static final String PREFIX = ArtifactFinder.JAR_PREFIX;

  /** Fetched jars wait in memory, and an archive may hang. The others are asked for again. */
  private static final int MAX_FETCHED_WRITES = 8;

  private final JarClient peer;

  private int reads;
  private int writes;

  public JarStore(
      Environment environment, String peerEndpoint, long bytesPerSecond, ArtifactSweeper sweeper) {
    super(
        environment,
        "jars",
        PREFIX,
        Integer.BYTES,
        new ArtifactRelay(environment, peerEndpoint, JarClient.SERVICE, bytesPerSecond),
        sweeper);
    peer = new JarClient(environment, () -> peerEndpoint, (hash, jar) -> onFetched(jar));
    for (String hash : new TreeSet<>(stored)) {
      if (read(PREFIX + hash).isEmpty()) {
        doubt(hash);
      }
    }
  }

  @Override
  public Set<String> hashes() {
    // Which jar is being written is not known yet, and a deletion must not follow its write.
    return writes > 0 ? Set.of() : stored;
  }

  @Override
  ArtifactClient peer() {
    return peer;
  }

  /** Stores a jar, and then tells why it could not, or empty. A full archive stops no node. */
  public void put(byte[] jar, Consumer<String> done) {
    writes++;
    background.submit(
        () -> {
          String hash = StrategyCode.hash(jar);
          try {
            SmallFiles.write(disk, PREFIX + hash, jar);
            return new Written(hash, "");
          } catch (IOException e) {
            return new Written(hash, "the jar cannot be stored: " + e.getMessage());
          }
        },
        written -> {
          writes--;
          if (written.refusal.isEmpty()) {
            onStored(written.hash);
            sweeper.onUploaded(written.hash);
          }
          done.accept(written.refusal);
        });
  }

  private void onFetched(byte[] jar) {
    if (writes < MAX_FETCHED_WRITES) {
      put(
          jar,
          refusal -> {
            if (!refusal.isEmpty()) {
              pauseFetching();
            }
          });
    }
  }

  private Optional<byte[]> read(String name) {
    try {
      return SmallFiles.read(disk, name);
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private record Written(String hash, String refusal) {}

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    if (!(JarClient.CODEC.decode(buffer, offset, length) instanceof JarClient.Get get)) {
      throw new MalformedException("expected a request for a jar");
    }
    if (Names.workerOf(link.peer()) > 0) {
      // A snapshot may need one that the log has since replaced.
      need(get.hash());
    }
    if (!has(get.hash())) {
      relay.pass(link, JarClient.CODEC.toBytes(get));
    } else if (reads < MAX_READS && link.backlogBytes() < AdminMessage.MAX_JAR_BYTES) {
      reads++;
      background.submit(
          () -> read(PREFIX + get.hash()),
          jar -> {
            reads--;
            if (jar.isPresent()) {
              JarClient.CODEC.send(link, new JarClient.Jar(jar.get()));
            } else {
              lose(get.hash());
              relay.pass(link, JarClient.CODEC.toBytes(get));
            }
          });
    }
  }
}
