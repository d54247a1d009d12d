package dev.twinlane.sim;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** The operator's link to one endpoint. It repeats a request until an answer comes. */
final class AdminLine<M> implements LinkHandler, Agent {
  private final Codec<M> codec;
  private final Dialer dialer;
  private final ArrayDeque<Request<M>> requests = new ArrayDeque<>();
  private boolean waiting;

  AdminLine(Environment environment, String endpoint, String service, Codec<M> codec) {
    this.codec = codec;
    dialer = new Dialer(environment, endpoint, service, this);
  }

  void ask(M message, Consumer<M> answered) {
    requests.add(new Request<>(message, answered));
  }

  boolean idle() {
    return requests.isEmpty();
  }

  /** Leaves the link, so that no answer can come from a life that has ended. */
  void hangUp() {
    dialer.redial();
  }

  @Override
  public long poll(long nowNs) {
    if (!waiting && !requests.isEmpty() && dialer.link() != null) {
      waiting = true;
      codec.send(dialer.link(), requests.element().message);
    }
    return dialer.poll(nowNs);
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    waiting = false;
    requests.remove().answered.accept(codec.decode(buffer, offset, length));
  }

  @Override
  public void onClose(Link link) {
    waiting = false;
  }

  private record Request<M>(M message, Consumer<M> answered) {}
}
