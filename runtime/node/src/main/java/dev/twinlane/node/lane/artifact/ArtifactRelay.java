package dev.twinlane.node.lane.artifact;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Names;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Passes workers' requests for files that are not here to the other site, and its answers back. So
 * a worker can start its strategies while this site's archive can neither give nor take a file.
 */
final class ArtifactRelay implements Agent {
  /** A worker asks for no more at once, and asks again for what does not come. */
  private static final int MAX_WAITING = 4;

  private final Environment environment;
  private final String peerEndpoint;
  private final String service;
  private final long bytesPerSecond;
  private final Map<Link, Pipe> pipes = new LinkedHashMap<>();

  /** Answers share the way between the sites with the live log, so they come at a pace. */
  private long freeAtNs;

  private boolean idle = true;

  ArtifactRelay(Environment environment, String peerEndpoint, String service, long bytesPerSecond) {
    this.environment = environment;
    this.peerEndpoint = peerEndpoint;
    this.service = service;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Takes note of a link, whose requests are passed on if it is a worker's. */
  void admit(Link link) {
    if (Names.workerOf(link.peer()) > 0) {
      pipes.put(link, new Pipe(link));
    }
  }

  void pass(Link asker, byte[] request) {
    Pipe pipe = pipes.get(asker);
    if (pipe == null) {
      return;
    }
    idle = false;
    ArrayDeque<byte[]> waiting = pipe.waiting;
    if (waiting.size() == MAX_WAITING) {
      waiting.remove();
    }
    waiting.add(request);
  }

  void forget(Link worker) {
    Pipe pipe = pipes.remove(worker);
    if (pipe != null) {
      pipe.dialer.redial();
    }
  }

  @Override
  public long poll(long nowNs) {
    long dueNs = Long.MAX_VALUE;
    if (!idle) {
      idle = true;
      for (Pipe pipe : pipes.values()) {
        dueNs = Math.min(dueNs, pipe.poll(nowNs));
        idle &= pipe.waiting.isEmpty();
      }
    }
    return dueNs;
  }

  /** One worker's own link to the other site. */
  private final class Pipe implements LinkHandler {
    private final Link worker;
    private final Dialer dialer;
    private final ArrayDeque<byte[]> waiting = new ArrayDeque<>();

    Pipe(Link worker) {
      this.worker = worker;
      dialer = new Dialer(environment, peerEndpoint, service, this);
    }

    long poll(long nowNs) {
      Link link = dialer.link();
      if (waiting.isEmpty()) {
        return Long.MAX_VALUE;
      } else if (link == null) {
        return dialer.poll(nowNs);
      } else if (nowNs < freeAtNs) {
        return freeAtNs;
      }
      waiting.forEach(request -> link.send(new UnsafeBuffer(request), 0, request.length));
      waiting.clear();
      return Long.MAX_VALUE;
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
      freeAtNs = Math.max(freeAtNs, environment.nowNs()) + length * 1_000_000_000L / bytesPerSecond;
      if (worker.backlogBytes() < Link.MAX_FRAME_BYTES) {
        worker.send(buffer, offset, length);
      }
    }
  }
}
