package dev.twinlane.io;

import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Keeps one outgoing link connected. Its owner polls it. */
public final class Dialer implements Agent {
  private static final long RETRY_NS = 50_000_000L;

  private final Environment environment;
  private final Supplier<String> endpoint;
  private final String service;
  private final LinkHandler handler;
  private final LinkHandler events = new Events();
  private @Nullable Link link;
  private String dialed = "";
  private boolean open;
  private long dialAtNs;
  private long heardNs;

  public Dialer(Environment environment, String endpoint, String service, LinkHandler handler) {
    this(environment, () -> endpoint, service, handler);
  }

  /** Makes one that turns to another endpoint as soon as it is given one. */
  public Dialer(
      Environment environment, Supplier<String> endpoint, String service, LinkHandler handler) {
    this.environment = environment;
    this.endpoint = endpoint;
    this.service = service;
    this.handler = handler;
  }

  /** Returns the link while it is open. */
  public @Nullable Link link() {
    return open ? link : null;
  }

  /** Returns when the link opened or last brought a frame. */
  public long heardNs() {
    return heardNs;
  }

  /** Drops the link and dials again soon. The handler gets {@code onClose} if it was open. */
  public void redial() {
    if (link != null) {
      link.close();
      events.onClose(link);
    }
  }

  @Override
  public long poll(long nowNs) {
    if (!dialed.equals(endpoint.get())) {
      redial();
      dialed = endpoint.get();
      dialAtNs = nowNs;
    }
    if (link == null && nowNs >= dialAtNs) {
      link = environment.network().connect(dialed, service, events);
    }
    return link == null ? dialAtNs : Long.MAX_VALUE;
  }

  private final class Events implements LinkHandler {
    @Override
    public void onOpen(Link opened) {
      open = true;
      heardNs = environment.nowNs();
      handler.onOpen(opened);
    }

    @Override
    public void onFrame(Link from, DirectBuffer buffer, int offset, int length) {
      heardNs = environment.nowNs();
      handler.onFrame(from, buffer, offset, length);
    }

    @Override
    public void onClose(Link closed) {
      boolean wasOpen = open;
      open = false;
      link = null;
      dialAtNs = environment.nowNs() + RETRY_NS;
      if (wasOpen) {
        handler.onClose(closed);
      }
    }
  }
}
