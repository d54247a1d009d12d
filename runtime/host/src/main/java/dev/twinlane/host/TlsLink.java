package dev.twinlane.host;

import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslClosedEngineException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A TLS handshake, a {@link Greeting} each way, then the agent's frames. An empty frame is a
 * keep-alive. Only the host's thread touches it.
 *
 * <p>One key may encrypt only so much, and the native TLS library cannot be asked for a new one. So
 * the dialer opens a second connection in time, and each end goes on there once it is greeted. The
 * agent notices nothing, as the old connection is read to its end first.
 *
 * <p>Two nodes of a site that are on one machine also get {@link SharedMemory} with the greeting.
 * Frames for a thread that spins then go through that, and cost neither end a system call.
 */
public final class TlsLink implements Link {
  /** With the network's sweep, short enough that a pause of 9 s stays within the silence limit. */
  private static final long KEEP_ALIVE_NS = 500_000_000L;

  /** An agent that saw this much backlog may be waiting for it to drain. */
  private static final long WATCHED_BACKLOG_BYTES = 4096;

  private static final DirectBuffer EMPTY = new UnsafeBuffer(new byte[0]);

  private enum State {
    GREETING,
    OPEN,
    CLOSED
  }

  private final TlsNetwork network;
  private TlsConnection connection;

  /** The connection before that one, until it has been read to its end. */
  private @Nullable TlsConnection former;

  /** At the dialer, the two halves of a renewal that is being greeted. */
  private @Nullable TlsLink successor;

  private @Nullable TlsLink predecessor;

  private @Nullable SharedMemory memory;
  private final Predicate<DirectBuffer> ringFrames = this::onRingFrame;

  /** What a renewal calls this link. The listener draws it. */
  private long number;

  /** What this side asks for, or null if it accepted the connection. */
  private final Greeting.@Nullable Hello hello;

  private final String address;
  private State state = State.GREETING;

  /** Null until an accepted link is admitted, and again once the handler is to hear no more. */
  private @Nullable LinkHandler handler;

  private String peer = "";
  private String peerSerial = "";
  private int dialersVersion = Link.super.dialersVersion();
  private LongAdder sentBytes = new LongAdder();
  private String closeReason = "";
  private long heardNs = Host.nowNs();
  private long sentNs = heardNs;
  private boolean dirty;
  private boolean listedDirty;
  private boolean backlogWatched;

  TlsLink(
      TlsNetwork network,
      Channel channel,
      String address,
      Greeting.@Nullable Hello hello,
      @Nullable LinkHandler handler) {
    this.network = network;
    this.address = address;
    this.hello = hello;
    this.handler = handler;
    SslHandler tls = network.identity().newHandler(channel.alloc(), hello != null);
    connection = new TlsConnection(channel, tls, this, network.loop);
    if (hello != null) {
      peer = Names.nodeOf(hello.endpoint());
    }
  }

  @Override
  public String peer() {
    return peer;
  }

  @Override
  public int dialersVersion() {
    return dialersVersion;
  }

  /** Returns why the link closed, for a handler that has had {@code onClose}. */
  public String closeReason() {
    return closeReason;
  }

  @Override
  public void send(DirectBuffer buffer, int offset, int length) {
    if (length <= 0) {
      throw new IllegalArgumentException("cannot send a frame of " + length + " bytes");
    }
    if (state != State.OPEN || !connection.channel.isActive()) {
      return;
    }
    if (length > MAX_FRAME_BYTES) {
      // The twin node would make the same frame, so stopping here would stop both sites.
      loseWithAlarm("a message has " + length + " bytes, and at most " + MAX_FRAME_BYTES + " fit");
    } else if (connection.writer.backlogBytes() + length > MAX_BACKLOG_BYTES) {
      loseWithAlarm("it fell " + (MAX_BACKLOG_BYTES >> 20) + " MiB behind");
    } else if (memory != null && memory.out.offer(buffer, offset, length)) {
      sentBytes.add(Integer.BYTES + length);
      listDirty();
    } else {
      queue(buffer, offset, length);
    }
  }

  @Override
  public void flush() {
    if (memory != null && state == State.OPEN && memory.out.publish()) {
      queue(EMPTY, 0, 0);
    }
    if (dirty && state != State.CLOSED) {
      dirty = false;
      sentNs = Host.nowNs();
      connection.writer.flush();
    }
  }

  @Override
  public long backlogBytes() {
    long backlog =
        state == State.OPEN && connection.channel.isActive() ? connection.writer.backlogBytes() : 0;
    backlogWatched |= backlog >= WATCHED_BACKLOG_BYTES;
    return backlog;
  }

  @Override
  public void close() {
    handler = null;
    flush();
    lose("closed here");
  }

  /** Flushes at the end of a round. Returns whether the agent may be waiting for that. */
  boolean endRound() {
    boolean awaited = dirty && backlogWatched;
    flush();
    listedDirty = false;
    backlogWatched = false;
    return awaited;
  }

  /** Judges silence as of {@code readNs}, a time since which the socket has been read. */
  void sweep(long readNs) {
    if (readNs - heardNs > SILENCE_LIMIT_NS) {
      String reason = "it was silent for " + SILENCE_LIMIT_NS / 1_000_000_000 + " s";
      if (state == State.OPEN) {
        loseWithAlarm(reason);
      } else {
        lose(reason);
      }
    } else if (state == State.OPEN && network.identity().isRevoked(peerSerial)) {
      loseWithAlarm(revocation());
    } else if (state == State.OPEN && readNs - sentNs >= KEEP_ALIVE_NS) {
      queue(EMPTY, 0, 0);
    }
    boolean renewing = former != null || (successor != null && successor.isGreeting());
    if (state == State.OPEN
        && hello != null
        && !renewing
        && carriedBytes() >= network.bytesPerKey) {
      successor = network.dial(hello, null);
      successor.predecessor = this;
    }
  }

  /** Returns whether a peer's renewal names this link, and may go ahead. */
  boolean isRenewedBy(String dialer, Greeting.Renewal renewal) {
    return state == State.OPEN && former == null && number == renewal.link() && peer.equals(dialer);
  }

  /** The other end has written its last on a connection. */
  void onEnd() {
    TlsConnection ended = former;
    if (ended != null) {
      former = null;
      ended.closeOnceWritten();
      connection.resumeReading();
    }
  }

  /** Returns whether it still sends on the connection of a reader. */
  boolean writesTo(FrameReader reader) {
    return connection.reader.equals(reader);
  }

  /** Returns how much the present connection's keys have encrypted. */
  long carriedBytes() {
    return connection.carriedBytes;
  }

  boolean isGreeting() {
    return state == State.GREETING;
  }

  boolean wantsFrames() {
    return state != State.CLOSED && network.isRunning();
  }

  int maxFrameBytes() {
    return state == State.OPEN ? MAX_FRAME_BYTES : Greeting.MAX_BYTES;
  }

  void onBytes() {
    if (state == State.OPEN) {
      heardNs = Host.nowNs();
    }
  }

  void onHandshake() {
    try {
      X509Certificate certificate =
          (X509Certificate) connection.tls.engine().getSession().getPeerCertificates()[0];
      String certified = Identity.nameIn(certificate);
      peerSerial = CertificateFiles.serial(certificate);
      if (hello == null) {
        peer = certified;
      } else if (certified.equals(peer)) {
        greet(predecessor == null ? hello : new Greeting.Renewal(predecessor.number));
      } else {
        loseWithAlarm("the certificate there names " + certified);
      }
    } catch (SSLPeerUnverifiedException e) {
      onChannelFailure(e);
    }
  }

  void onFrame(DirectBuffer frame) {
    connection.carriedBytes += Integer.BYTES + frame.capacity();
    if (state == State.GREETING) {
      onGreeting(frame);
    } else if (frame.capacity() > 0) {
      if (memory != null) {
        memory.in.read(ringFrames);
        memory.in.onSocketFrame();
      }
      show(frame);
    }
  }

  /** Takes the frames that have come through shared memory. */
  void readRing() {
    try {
      if (memory != null && wantsFrames()) {
        memory.in.read(ringFrames);
      }
    } catch (RuntimeException | Error e) {
      onReadFailure(e);
    }
  }

  private boolean onRingFrame(DirectBuffer frame) {
    show(frame);
    return wantsFrames();
  }

  private void show(DirectBuffer frame) {
    if (handler != null && wantsFrames()) {
      handler.onFrame(this, frame, 0, frame.capacity());
    }
  }

  /** Takes what was thrown while frames were read, by this class or by the agent. */
  void onReadFailure(Throwable failure) {
    if (!(failure instanceof MalformedException)) {
      network.fail(failure);
      return;
    }
    String reason = String.valueOf(failure.getMessage());
    if (state == State.GREETING && hello == null) {
      greet(new Greeting.Verdict(reason, 0));
      flush();
    }
    loseWithAlarm(reason);
  }

  void onChannelFailure(Throwable failure) {
    Throwable wrapped = failure instanceof DecoderException ? failure.getCause() : null;
    Throwable cause = wrapped == null ? failure : wrapped;
    if (cause instanceof SSLException && !(cause instanceof SslClosedEngineException)) {
      loseWithAlarm(TlsFailures.explain(cause));
    } else if (cause instanceof Error) {
      network.fail(cause);
    } else if (cause instanceof IOException) {
      lose(Failures.reason(cause));
    } else {
      loseWithAlarm(Failures.reason(cause));
    }
  }

  /**
   * Ends the link. The socket closes and the handler hears of it later: outside any call of the
   * agent's, and after TLS has told the peer of a failed handshake.
   */
  void lose(String reason) {
    if (state != State.CLOSED) {
      state = State.CLOSED;
      closeReason = reason;
      connection.writer.discard();
      network.onClosed(this);
    }
  }

  void closeSocket() {
    connection.close();
    if (former != null) {
      former.close();
    }
    if (memory != null) {
      network.rings.remove(this);
      memory.release();
      memory = null;
    }
  }

  void loseWithAlarm(String reason) {
    if (state != State.CLOSED) {
      String who =
          hello != null
              ? "to " + hello.endpoint() + " at " + address
              : "from " + (peer.isEmpty() ? address : peer + " at " + address);
      network.alarm("closed the link " + who + ": " + reason);
      lose(reason);
    }
  }

  void deliverClose() {
    LinkHandler listener = handler;
    handler = null;
    if (listener != null) {
      listener.onClose(this);
    }
  }

  private String revocation() {
    return "this certificate of " + peer + " is revoked";
  }

  private void onGreeting(DirectBuffer frame) {
    MalformedException.check(!network.identity().isRevoked(peerSerial), revocation());
    if (hello != null) {
      Greeting.Verdict verdict = Greeting.read(frame, Greeting.Verdict.class);
      MalformedException.check(verdict.refusal().isEmpty(), "refused: " + verdict.refusal());
      number = verdict.link();
      int port = ((InetSocketAddress) connection.channel.localAddress()).getPort();
      verdict.memory().flatMap(offer -> SharedMemory.accept(offer, port)).ifPresent(this::share);
    } else {
      if (Greeting.read(frame, Greeting.class) instanceof Greeting.Renewal renewal) {
        predecessor = network.renewedBy(peer, renewal);
      } else {
        Greeting.Hello heard = Greeting.read(frame, Greeting.Hello.class);
        handler = network.admit(peer, heard);
        dialersVersion = heard.versions().newest();
        offerMemory();
      }
      number = ThreadLocalRandom.current().nextLong();
      greet(new Greeting.Verdict("", number, Optional.ofNullable(memory).map(own -> own.offer)));
    }
    if (predecessor != null) {
      handOverTo(predecessor);
      return;
    }
    state = State.OPEN;
    sentBytes = network.counterFor(peer);
    heardNs = Host.nowNs();
    Objects.requireNonNull(handler).onOpen(this);
  }

  private void offerMemory() {
    if (dialersVersion >= Greeting.Verdict.MEMORY_SINCE
        && network.sharesMemoryWith(peer)
        && connection.channel.remoteAddress() instanceof InetSocketAddress there
        && connection.channel.localAddress() instanceof InetSocketAddress here
        && (there.getAddress().isLoopbackAddress()
            || there.getAddress().equals(here.getAddress()))) {
      SharedMemory.create(there.getPort()).ifPresent(this::share);
    }
  }

  private void share(SharedMemory shared) {
    memory = shared;
    network.rings.add(this, shared.in);
  }

  /** Gives this greeted connection to the link that it renews. */
  private void handOverTo(TlsLink link) {
    if (link.state != State.OPEN) {
      lose("the link that it was to renew has closed");
      return;
    }
    flush();
    state = State.CLOSED;
    network.forget(this);
    TlsConnection old = link.connection;
    old.writer.end();
    link.former = old;
    link.connection = connection;
    link.peerSerial = peerSerial;
    connection.reader.link = link;
    if (old.reader.ended) {
      link.former = null;
      old.closeOnceWritten();
    } else {
      connection.reader.held = true;
    }
  }

  private void greet(Greeting greeting) {
    byte[] frame = greeting.toFrame();
    queue(new UnsafeBuffer(frame), 0, frame.length);
  }

  private void queue(DirectBuffer buffer, int offset, int length) {
    if (state == State.CLOSED) {
      return;
    }
    connection.writer.append(buffer, offset, length);
    sentBytes.add(Integer.BYTES + length);
    connection.carriedBytes += Integer.BYTES + length;
    dirty = true;
    listDirty();
  }

  private void listDirty() {
    if (!listedDirty) {
      listedDirty = true;
      network.onDirty(this);
    }
  }
}
