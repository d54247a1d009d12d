package dev.twinlane.lab.child;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Network;
import dev.twinlane.wire.Submission;
import dev.twinlane.wire.VenueMessage;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;

/** A network on which an order can be held after its lease check, or lost. */
record TrappedNetwork(Network real, AilingNode ailing) implements Network {
  @Override
  public void listen(String service, Predicate<String> allowed, LinkHandler handler) {
    real.listen(service, allowed, handler);
  }

  @Override
  public Link connect(String endpoint, String service, LinkHandler handler) {
    return service.equals(VenueMessage.SERVICE)
        ? new OrderLink(endpoint, handler)
        : real.connect(endpoint, service, handler);
  }

  /** Stands between an emitter and its link in both directions, so the emitter sees one object. */
  private final class OrderLink implements Link, LinkHandler {
    private final LinkHandler handler;
    private final Link link;

    OrderLink(String endpoint, LinkHandler handler) {
      this.handler = handler;
      this.link = real.connect(endpoint, VenueMessage.SERVICE, this);
    }

    @Override
    public void send(DirectBuffer buffer, int offset, int length) {
      boolean order = Codec.tag(buffer, offset) == Submission.TAG;
      if (order && ailing.losesOrder(buffer, offset, length)) {
        return;
      }
      boolean held = order && ailing.heldAtSend();
      link.send(buffer, offset, length);
      if (held) {
        // The order must leave before the emitter can notice how much time has passed.
        link.flush();
      }
    }

    @Override
    public String peer() {
      return link.peer();
    }

    @Override
    public void flush() {
      link.flush();
    }

    @Override
    public long backlogBytes() {
      return link.backlogBytes();
    }

    @Override
    public void close() {
      link.close();
    }

    @Override
    public void onOpen(Link opened) {
      handler.onOpen(this);
    }

    @Override
    public void onFrame(Link from, DirectBuffer buffer, int offset, int length) {
      handler.onFrame(this, buffer, offset, length);
    }

    @Override
    public void onClose(Link closed) {
      handler.onClose(this);
    }
  }
}
