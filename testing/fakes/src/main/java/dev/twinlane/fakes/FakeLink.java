package dev.twinlane.fakes;

import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One end of a connection. It owns what is on its way to it, so that outlives the sender. */
final class FakeLink implements Link {
  private static final long NEVER = Long.MAX_VALUE;

  private final World world;
  private final Life life;
  private final Observer.Route route;
  private final LinkHandler handler;
  private final String peer;
  private final FakeNetwork.Path outward;
  private final FakeNetwork.Path inward;
  private final Pipe inbox = new Pipe();
  private @Nullable FakeLink other;
  private boolean open;
  private boolean closed;
  private boolean refused;
  private long opensAtNs = NEVER;
  private long hangsUpAtNs = NEVER;
  private long timesOutAtNs = NEVER;
  private long stalledUntilNs;

  FakeLink(World world, Life life, Observer.Route route, LinkHandler handler) {
    this.world = world;
    this.life = life;
    this.route = route;
    this.handler = handler;
    peer = Names.nodeOf(route.to());
    outward = world.network().path(life.node().name(), peer);
    inward = world.network().path(peer, life.node().name());
  }

  @Override
  public String peer() {
    return peer;
  }

  @Override
  public void send(DirectBuffer buffer, int offset, int length) {
    if (length <= 0 || length > MAX_FRAME_BYTES) {
      throw new IllegalArgumentException("a frame cannot have " + length + " bytes");
    }
    if (open && other != null && other.hangsUpAtNs == NEVER) {
      other.inbox.add(buffer, offset, length);
      if (backlogBytes() > MAX_BACKLOG_BYTES) {
        reset();
      }
    }
    if (open) {
      world.observer().onSend(route, buffer, offset, length);
    }
  }

  @Override
  public void flush() {
    if (open && other != null && other.inbox.queuedBytes() > 0 && life.running()) {
      other.inbox.flush(outward);
      other.wake();
    }
  }

  @Override
  public long backlogBytes() {
    if (!open || other == null) {
      return 0;
    }
    int beyondSocket = other.inbox.travellingBytes() - world.network().socketBytes();
    return other.inbox.queuedBytes() + (long) Math.max(0, beyondSocket);
  }

  @Override
  public void close() {
    if (!closed && world.random().nextBoolean()) {
      flush();
    }
    leave(false, world.network().socketBytes());
  }

  Life life() {
    return life;
  }

  Observer.Route route() {
    return route;
  }

  boolean closed() {
    return closed;
  }

  boolean orphaned() {
    return other != null && other.closed;
  }

  boolean cutEitherWay() {
    return outward.cut() || inward.cut();
  }

  long roundTripNs() {
    return outward.delayNs() + inward.delayNs();
  }

  void join(FakeLink otherEnd) {
    other = otherEnd;
    opensAtNs = inward.transmit(0);
    wake();
  }

  void refuse() {
    refused = true;
    hangUp(0);
  }

  /** Lets this end learn, behind the frames still coming, that the link is over. */
  void hangUp(long delayNs) {
    hangsUpAtNs = Math.min(hangsUpAtNs, inward.transmit(0) + delayNs);
    wake();
  }

  void stall(long durationNs) {
    stalledUntilNs = world.nowNs() + durationNs;
  }

  void reset() {
    if (other != null) {
      for (FakeLink end : List.of(this, other)) {
        end.inbox.dropAfter(end.somePrefixBytes());
        end.hangUp(0);
      }
    }
  }

  void die(boolean silently) {
    leave(silently, other == null ? 0 : other.somePrefixBytes());
  }

  /** Starts or stops the wait for the silence limit. */
  void review() {
    if (other != null) {
      if (!inward.cut() && !other.closed && other.life.running()) {
        timesOutAtNs = NEVER;
      } else if (timesOutAtNs == NEVER) {
        timesOutAtNs = world.nowNs() + SILENCE_LIMIT_NS;
      }
    }
    wake();
  }

  /** Returns when the handler next has something to hear, as things stand. */
  long nextEventNs() {
    if (closed) {
      return NEVER;
    } else if (inward.cut() && !refused) {
      return timesOutAtNs;
    } else if (opensAtNs != NEVER) {
      return opensAtNs;
    }
    long frameNs = Math.max(inbox.firstArrivalNs(), stalledUntilNs);
    return Math.min(timesOutAtNs, frameNs != NEVER ? frameNs : hangsUpAtNs);
  }

  /** Hands the handler all that is due, and returns whether there was any. */
  boolean deliver() {
    boolean any = false;
    long nowNs = world.nowNs();
    while (life.running() && nextEventNs() <= nowNs) {
      any = true;
      if (!inward.cut() && opensAtNs <= nowNs) {
        opensAtNs = NEVER;
        open = true;
        handler.onOpen(this);
      } else if (!inward.cut() && inbox.firstArrivalNs() <= nowNs) {
        deliverFrame();
      } else {
        closeAndTell();
      }
    }
    return any;
  }

  private void deliverFrame() {
    int offset = inbox.firstOffset();
    int length = inbox.firstLength();
    FakeLink sender = Objects.requireNonNull(other);
    inbox.remove();
    world.observer().onReceive(sender.route, inbox.buffer(), offset, length);
    try {
      if (open) {
        handler.onFrame(this, inbox.buffer(), offset, length);
      }
    } catch (MalformedException e) {
      life.alarm("malformed frame from " + peer + ": " + e.getMessage());
      closeAndTell();
    }
    inbox.spoil(offset, length);
  }

  private void closeAndTell() {
    if (!closed) {
      close();
      handler.onClose(this);
    }
  }

  private void leave(boolean silently, int keptBytes) {
    if (!closed) {
      closed = true;
      open = false;
      if (other != null) {
        other.inbox.dropAfter(keptBytes);
        other.review();
        if (!silently) {
          other.hangUp(0);
        }
      }
    }
  }

  /** Returns how much of the inbox survives a break: all that a socket holds, or a part. */
  private int somePrefixBytes() {
    int bytes = Math.min(inbox.travellingBytes(), world.network().socketBytes());
    return world.random().nextBoolean() ? bytes : world.random().nextInt(bytes + 1);
  }

  private void wake() {
    life.wakeAt(nextEventNs());
  }
}
