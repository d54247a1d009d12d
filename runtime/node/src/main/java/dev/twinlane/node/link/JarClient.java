package dev.twinlane.node.link;

import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Tag;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/** Fetches jars by hash from a log node, and asks again until it is told to forget them. */
public final class JarClient implements ArtifactClient, LinkHandler {
  public static final String SERVICE = "jars";
  public static final Codec<Message> CODEC = Codec.of(Message.class);

  /** What crosses the link. */
  public sealed interface Message {}

  /** Asks for a jar. A node that lacks it stays silent. */
  @Tag(16)
  public record Get(String hash) implements Message {}

  /** A jar's bytes. */
  @Tag(17)
  public record Jar(byte[] bytes) implements Message {}

  /** A node answers at once with whole jars, which both ends then hold on their heaps. */
  private static final int MOST_ASKED = 4;

  private final Dialer dialer;
  private final BiConsumer<String, byte[]> arrived;

  /** Those that were asked for longest ago come first. */
  private final Set<String> wanted = new LinkedHashSet<>();

  private final Set<String> asked = new HashSet<>();
  private long askAtNs;

  public JarClient(
      Environment environment, Supplier<String> endpoint, BiConsumer<String, byte[]> arrived) {
    this.dialer = new Dialer(environment, endpoint, SERVICE, this);
    this.arrived = arrived;
  }

  @Override
  public void want(String hash) {
    wanted.add(hash);
  }

  @Override
  public void forget(String hash) {
    wanted.remove(hash);
    asked.remove(hash);
  }

  @Override
  public boolean wantsAny() {
    return !wanted.isEmpty();
  }

  @Override
  public long poll(long nowNs) {
    if (wanted.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (nowNs >= askAtNs) {
      // The other end may lack these and have the next.
      asked.clear();
    }
    if (asked.size() < Math.min(MOST_ASKED, wanted.size())) {
      askAtNs = nowNs + ASK_INTERVAL_NS;
      for (String hash :
          wanted.stream()
              .filter(one -> !asked.contains(one))
              .limit(MOST_ASKED - asked.size())
              .toList()) {
        wanted.remove(hash);
        wanted.add(hash);
        asked.add(hash);
        CODEC.send(dialer.link(), new Get(hash));
      }
    }
    return Math.min(askAtNs, dialer.poll(nowNs));
  }

  @Override
  public void onOpen(Link link) {
    askAtNs = 0;
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    if (!(CODEC.decode(buffer, offset, length) instanceof Jar jar)) {
      throw new MalformedException("expected a jar");
    }
    String hash = StrategyCode.hash(jar.bytes());
    if (wanted.contains(hash)) {
      arrived.accept(hash, jar.bytes());
    }
  }
}
