package dev.twinlane.node.worker;

import dev.twinlane.io.About;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Event;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.node.WorkerLaneId;
import dev.twinlane.node.link.Control;
import dev.twinlane.wire.Topology;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A worker's control links. While its own log node is silent it also dials the other site's, which
 * answers only if it finds that node down too. The worker is then its guest, until it hangs up.
 */
final class LogLinks implements Agent {
  private final Environment environment;
  private final String ownEndpoint;
  private final String otherEndpoint;
  private final Dialer own;
  private final Dialer other;
  private final Runnable onLost;
  private final long patienceNs;
  private long askedNs;
  private boolean guest;

  /**
   * Each link gets a reader of its own.
   *
   * @param onLost is called when the link in use closes
   */
  LogLinks(
      Environment environment,
      Topology topology,
      WorkerLaneId self,
      Supplier<LinkHandler> readers,
      Runnable onLost) {
    this.environment = environment;
    this.onLost = onLost;
    patienceNs = topology.settings().readyLagNs();
    ownEndpoint = self.logEndpoint(topology);
    otherEndpoint = topology.logNodes().endpoint(self.site().other(), self.lane());
    own = new Dialer(environment, ownEndpoint, Control.SERVICE, new Events(false, readers.get()));
    other =
        new Dialer(environment, otherEndpoint, Control.SERVICE, new Events(true, readers.get()));
  }

  /** Returns the log node that feeds the worker now. */
  String endpoint() {
    return guest ? otherEndpoint : ownEndpoint;
  }

  /** Returns the link to that node while it is open. */
  @Nullable Link link() {
    return (guest ? other : own).link();
  }

  /** Notes a renewal, which a log node that works would answer. */
  void onAsked(long nowNs) {
    askedNs = (guest ? other : own).heardNs() >= askedNs ? nowNs : askedNs;
  }

  @Override
  public long poll(long nowNs) {
    boolean silent = (guest ? other : own).heardNs() < askedNs && nowNs - askedNs >= patienceNs;
    long deadlineNs = own.poll(nowNs);
    if (guest ? silent && own.heardNs() > askedNs : !silent) {
      other.redial();
      return deadlineNs;
    }
    return Math.min(deadlineNs, other.poll(nowNs));
  }

  private void beGuest(boolean value) {
    if (guest != value) {
      guest = value;
      environment.event(Event.Kind.RESUME, About.ALL, "reads the log from " + endpoint());
    }
  }

  private final class Events implements LinkHandler {
    private final boolean ofOther;
    private final LinkHandler reader;

    Events(boolean ofOther, LinkHandler reader) {
      this.ofOther = ofOther;
      this.reader = reader;
    }

    @Override
    public void onOpen(Link link) {
      reader.onOpen(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
      beGuest(guest || ofOther);
      reader.onFrame(link, buffer, offset, length);
    }

    @Override
    public void onClose(Link link) {
      if (ofOther == guest) {
        beGuest(false);
        onLost.run();
      }
    }
  }
}
