package dev.twinlane.host;

import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Since;
import dev.twinlane.io.Tag;
import dev.twinlane.io.Versions;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import org.agrona.DirectBuffer;

/**
 * The first frame in each direction. Each starts with the wire version, in a place that no later
 * version may move, so that a mismatch can always be told in words.
 */
sealed interface Greeting {
  /** The version of what travels on links, apart from what follows the cluster's version. */
  int WIRE_VERSION = 4;

  /** The longest frame that is taken from a peer before it is admitted. */
  int MAX_BYTES = 4096;

  Codec<Greeting> CODEC = Codec.of(Greeting.class);

  /** What the dialer wants, and which cluster versions it speaks. */
  @Tag(1)
  record Hello(int clusterId, String endpoint, String service, Versions versions)
      implements Greeting {
    Hello(int clusterId, String endpoint, String service) {
      this(clusterId, endpoint, service, Versions.OWN);
    }
  }

  /**
   * The listener's answer. An empty refusal admits the dialer, and the link then has that number.
   *
   * @param memory only for a dialer that knows cluster version {@link #MEMORY_SINCE}
   */
  @Tag(2)
  record Verdict(String refusal, long link, @Since(8) Optional<SharedMemory.Offer> memory)
      implements Greeting {
    static final int MEMORY_SINCE = 5;

    Verdict(String refusal, long link) {
      this(refusal, link, Optional.empty());
    }
  }

  /** In the place of a {@link Hello}: this connection is to take over from an open link's. */
  @Tag(3)
  record Renewal(long link) implements Greeting {}

  default byte[] toFrame() {
    byte[] body = CODEC.toBytes(this);
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + body.length);
    return frame.order(ByteOrder.LITTLE_ENDIAN).putInt(WIRE_VERSION).put(body).array();
  }

  /** Reads a whole frame, or throws {@link MalformedException}. */
  static <T extends Greeting> T read(DirectBuffer frame, Class<T> expected) {
    MalformedException.check(frame.capacity() > Integer.BYTES, "its greeting is cut short");
    int version = frame.getInt(0);
    MalformedException.check(
        version == WIRE_VERSION, "wire version " + version + " cannot talk to " + WIRE_VERSION);
    Greeting greeting = CODEC.decode(frame, Integer.BYTES, frame.capacity() - Integer.BYTES);
    MalformedException.check(expected.isInstance(greeting), "its greeting is out of turn");
    return expected.cast(greeting);
  }
}
