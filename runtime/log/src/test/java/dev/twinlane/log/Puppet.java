package dev.twinlane.log;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.log.frame.BatchCoder;
import dev.twinlane.log.frame.BatchFrame;
import dev.twinlane.log.frame.Flags;
import dev.twinlane.log.frame.Frames;
import dev.twinlane.log.frame.Session;
import dev.twinlane.log.store.BatchView;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A member that says what a test tells it to, and notes what it hears. */
final class Puppet implements Agent, LinkHandler {
  long term;
  int flags;
  long lastTerm;
  long last;
  boolean beating = true;
  boolean dialing = true;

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
    return Math.min(
        dialing ? session.poll(nowNs) : Long.MAX_VALUE, nowNs + Cluster.TIMEOUT_NS / 10);
  }

  void hangUp() {
    dialing = false;
    Objects.requireNonNull(session.link()).close();
  }

  void send(int tag, long... fields) {
    send(numbers(tag, fields));
  }

  /** Sends a log from position 1, with one entry for each term given. */
  void sendLog(int tag, long id, long durable, int... terms) {
    // Term and attempt; no entry before; durable, commit, floor and last position; last term.
    VarintWriter frame = new VarintWriter().put(tag).put(term).put(id).put(0).put(0);
    frame.putSigned(durable).put(0).put(0).putSigned(terms.length).put(terms[terms.length - 1]);
    for (int i = 0; i < terms.length; i++) {
      int previous = i == 0 ? 0 : terms[i - 1];
      BatchView batch = new BatchView().wrap(new byte[Batch.HEADER_BYTES], 0);
      batch.place(i + 1, 1, terms[i], previous).seal(0, 0, frame.buffer(), 0, 0);
      frame.put(1).put(terms[i] - previous).put(i).put(i).put(0).put(0);
      frame.putInt(batch.storedChecksum());
    }
    send(bytes(frame));
  }

  void send(byte[] frame) {
    if (session.link() != null) {
      session.link().send(new UnsafeBuffer(frame), 0, frame.length);
    }
  }

  static byte[] numbers(int tag, long... fields) {
    VarintWriter frame = new VarintWriter().put(tag);
    Arrays.stream(fields).forEach(frame::put);
    return bytes(frame);
  }

  private static byte[] bytes(VarintWriter frame) {
    return Arrays.copyOf(frame.buffer().byteArray(), frame.length());
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    int tag = Codec.tag(buffer, offset);
    VarintReader in = new VarintReader().wrap(buffer, offset + 1, length - 1);
    if (tag == Frames.BEAT) {
      heardTerm = in.get();
      heardFlags = (int) in.get();
    } else if (tag == Frames.APPEND) {
      BatchFrame frame = new BatchCoder(null).read(in);
      announced = Math.max(announced, frame.durable());
      floor = Math.max(floor, frame.floor());
      appended++;
    } else if (tag == Frames.ANNOUNCE) {
      Frames.term(in);
      announced = Math.max(announced, in.get());
      Frames.number(in);
      floor = Math.max(floor, in.get());
    } else if (tag == Frames.ACK) {
      Frames.term(in);
      acknowledged = Math.max(acknowledged, in.get());
    } else if (PeerMessage.CODEC.knows(tag)
        && PeerMessage.CODEC.decode(buffer, offset, length) instanceof PeerMessage.Pull pull) {
      pullId = pull.id();
    } else if (PeerMessage.CODEC.knows(tag)
        && PeerMessage.CODEC.decode(buffer, offset, length) instanceof PeerMessage.Lineage news) {
      PeerMessage.CODEC.send(link, new PeerMessage.Lineage(news.counts(), true));
    }
  }
}
