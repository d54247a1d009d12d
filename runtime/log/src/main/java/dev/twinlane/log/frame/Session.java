package dev.twinlane.log.frame;

import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.log.Limits;
import dev.twinlane.log.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The one link between two members, and the proof that it leads to the peer's present process and
 * not to one from before a restart.
 *
 * <p>A dialer has one link at a time, so whoever answers on it outlived all that the dialer heard
 * before. A listener may see an earlier life's link open late, so it takes a link only once the
 * dialer confirms its answer, and then closes every other. So nothing from an earlier life is ever
 * read after a later one has been answered.
 */
public final class Session implements LinkHandler {
  private static final long REDIAL_NS = 500_000_000L;
  private static final int MAX_REDIAL_DOUBLINGS = 4;
  private static final int MAX_UNCONFIRMED = 4;

  private final Environment environment;
  private final String node;
  private final PeerMessage.Hello hello;
  private final LinkHandler handler;
  private final long patienceNs;
  private final List<Link> unconfirmed = new ArrayList<>();
  private @Nullable Dialer dialer;
  private @Nullable Link link;
  private long dialedNs;
  private int attempt = 1;

  /** The handler sees only the link that is taken. */
  public Session(
      Environment environment,
      String node,
      PeerMessage.Hello hello,
      Limits limits,
      LinkHandler handler) {
    this.environment = environment;
    this.node = node;
    this.hello = hello;
    this.handler = handler;
    this.patienceNs = Math.max(REDIAL_NS, 2 * limits.timeoutNs);
    this.dialedNs = environment.nowNs();
  }

  public void dial(String endpoint, String service) {
    dialer = new Dialer(environment, endpoint, service, this);
  }

  public @Nullable Link link() {
    return link;
  }

  public long poll(long nowNs) {
    if (dialer == null) {
      return Long.MAX_VALUE;
    }
    // Attempts wait 1, 2, 1, 4, 1, 2, 1, 8... times as long: a slow handshake gets its time, and a
    // peer that returns after a long outage is still found soon.
    int doublings = link != null ? 1 : Integer.numberOfTrailingZeros(attempt);
    long waitNs = patienceNs << Math.min(doublings, MAX_REDIAL_DOUBLINGS);
    if (nowNs - Math.max(dialedNs, dialer.heardNs()) > waitNs) {
      attempt = link != null ? 1 : attempt + 1;
      dialedNs = nowNs;
      dialer.redial();
    }
    return dialer.poll(nowNs);
  }

  @Override
  public void onOpen(Link opened) {
    if (dialer != null) {
      PeerMessage.CODEC.send(opened, hello);
    }
  }

  @Override
  public void onFrame(Link from, DirectBuffer buffer, int offset, int length) {
    if (from == link) {
      handler.onFrame(from, buffer, offset, length);
      return;
    }
    MalformedException.check(from.peer().equals(node), from.peer() + " answered for " + node);
    PeerMessage message = PeerMessage.CODEC.decode(buffer, offset, length);
    if (message instanceof PeerMessage.Hello theirs && !unconfirmed.contains(from)) {
      check(theirs);
      greet(from, theirs);
    } else {
      MalformedException.check(
          message.equals(new PeerMessage.Confirm(hello.incarnation())) && unconfirmed.remove(from),
          node + " did not open its link with a greeting");
      unconfirmed.forEach(Link::close);
      unconfirmed.clear();
      take(from);
    }
  }

  private void check(PeerMessage.Hello theirs) {
    MalformedException.check(
        theirs.version() == hello.version(),
        node
            + " speaks version "
            + theirs.version()
            + " of the log's protocol, not "
            + hello.version());
    MalformedException.check(
        theirs.clusterId() == hello.clusterId() && theirs.lane() == hello.lane(),
        node + " belongs to another cluster or lane");
  }

  private void greet(Link from, PeerMessage.Hello theirs) {
    if (dialer != null) {
      PeerMessage.CODEC.send(from, new PeerMessage.Confirm(theirs.incarnation()));
      take(from);
      return;
    }
    if (unconfirmed.size() == MAX_UNCONFIRMED) {
      unconfirmed.remove(0).close();
    }
    unconfirmed.add(from);
    PeerMessage.CODEC.send(from, hello);
  }

  /** At a listener, drops the link. */
  public void close() {
    Link old = link;
    if (old != null) {
      old.close();
      onClose(old);
    }
  }

  private void take(Link newest) {
    close();
    link = newest;
    handler.onOpen(newest);
  }

  @Override
  public void onClose(Link closed) {
    unconfirmed.remove(closed);
    if (closed == link) {
      link = null;
      handler.onClose(closed);
    }
  }
}
