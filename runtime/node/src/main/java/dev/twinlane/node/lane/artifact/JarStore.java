package dev.twinlane.node.lane.artifact;

import dev.twinlane.engine.artifact.ArtifactFinder;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.link.ArtifactClient;
import dev.twinlane.node.link.JarClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Keeps jars by hash, serves them, and gets any that it lacks from the other site. */
public final class JarStore extends FileStore implements LinkHandler {
  private static final String PREFIX = ArtifactFinder.JAR_PREFIX;

  private final JarClient peer;
  private int reads;
  private int writes;

  public JarStore(Environment environment, String peerEndpoint, ArtifactSweeper sweeper) {
    super(environment, "jars", PREFIX, sweeper);
    peer = new JarClient(environment, peerEndpoint, (hash, jar) -> put(jar, refusal -> {}));
    try {
      for (String name : disk.list()) {
        if (name.startsWith(PREFIX) && SmallFiles.read(disk, name).isPresent()) {
          stored.add(name.substring(PREFIX.length()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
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
            stored.add(written.hash);
            peer.forget(written.hash);
            sweeper.onUploaded(written.hash);
          }
          done.accept(written.refusal);
        });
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
    if (has(get.hash()) && reads < MAX_READS && link.backlogBytes() < AdminMessage.MAX_JAR_BYTES) {
      reads++;
      background.submit(
          () -> SmallFiles.read(disk, PREFIX + get.hash()),
          jar -> {
            reads--;
            if (jar.isPresent()) {
              JarClient.CODEC.send(link, new JarClient.Jar(jar.get()));
            } else {
              stored.remove(get.hash());
              need(get.hash());
            }
          });
    }
  }
}
