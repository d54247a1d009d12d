package dev.twinlane.log;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.log.store.BatchView;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A member that says what a test tells it to, and notes what it hears. */
final class Puppet implements Agent, LinkHandler {
  long term;
  int flags;
  long lastTerm;
  long last;
  boolean beating = true;

  int heardFlags;
  long heardTerm;
  long acknowledged;
  long announced;
  long appended;
  long floor;
  long pullId;

  private final Session session;

  /** Dials a node at an endpoint, or listens for it if that is empty. */
  Puppet(Environment environment, String node, String endpoint) {
    PeerMessage.Hello hello =
        new PeerMessage.Hello(PeerMessage.VERSION, 7, 0, environment.random().nextLong());
    session = new Session(environment, node, hello, new Limits(Cluster.TIMEOUT_NS, 1, 1, 1), this);
    if (!endpoint.isEmpty()) {
      session.dial(endpoint, "log-0");
    } else {
      environment.network().listen("log-0", anyone -> true, session);
    }
  }

  @Override
  public long poll(long nowNs) {
    if (beating) {
      send(Frames.BEAT, term, flags | Flags.HEARS_YOU, lastTerm, last);
    }
    return Math.min(session.poll(nowNs), nowNs + Cluster.TIMEOUT_NS / 10);
  }

  void send(int tag, long... fields) {
    send(numbers(tag, fields));
  }

  /** Sends a log from position 1, with one entry for each term given. */
  void sendLog(int tag, long id, long durable, int... terms) {
    int header = Frames.offsetOf(9);
    byte[] frame =
        Arrays.copyOf(
            numbers(tag, term, id, 0, 0, durable, 0, 0, terms[terms.length - 1], terms.length),
            header + terms.length * Batch.HEADER_BYTES);
    for (int i = 0; i < terms.length; i++) {
      new BatchView()
          .wrap(frame, header + i * Batch.HEADER_BYTES)
          .place(i + 1, 1, terms[i], i == 0 ? 0 : terms[i - 1])
          .seal(0, 0, new UnsafeBuffer(new byte[0]), 0, 0);
    }
    send(frame);
  }

  void send(byte[] frame) {
    if (session.link() != null) {
      session.link().send(new UnsafeBuffer(frame), 0, frame.length);
    }
  }

  static byte[] numbers(int tag, long... fields) {
    ByteBuffer frame = ByteBuffer.allocate(Frames.offsetOf(fields.length));
    frame.order(ByteOrder.LITTLE_ENDIAN).put((byte) tag).asLongBuffer().put(fields);
    return frame.array();
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    int tag = Codec.tag(buffer, offset);
    if (tag == Frames.BEAT) {
      heardTerm = Frames.term(buffer, offset);
      heardFlags = (int) Frames.field(buffer, offset, 1);
    } else if (tag == Frames.ANNOUNCE || tag == Frames.APPEND) {
      announced = Math.max(announced, Frames.field(buffer, offset, tag == Frames.APPEND ? 4 : 1));
      floor = Math.max(floor, Frames.field(buffer, offset, tag == Frames.APPEND ? 6 : 3));
      appended += tag == Frames.APPEND ? 1 : 0;
    } else if (tag == Frames.ACK) {
      acknowledged = Math.max(acknowledged, Frames.field(buffer, offset, 1));
    } else if (PeerMessage.CODEC.knows(tag)
        && PeerMessage.CODEC.decode(buffer, offset, length) instanceof PeerMessage.Pull pull) {
      pullId = pull.id();
    }
  }
}
