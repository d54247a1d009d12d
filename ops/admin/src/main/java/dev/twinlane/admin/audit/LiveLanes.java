package dev.twinlane.admin.audit;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.client.SymbolLookup;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.trail.Trail;
import dev.twinlane.trail.TrailMessage;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Opens a desk's streams, and follows the log nodes for as long as one is open. */
public final class LiveLanes {
  /** How long a commit may wait to be asked for. Each question takes a lane's thread a moment. */
  private static final long PACE_NS = 4_000_000;

  private static final Duration TIMEOUT = Duration.ofMillis(500);
  private static final long WINDOWS_BYTES = 48 << 20;

  private final Operator operator;
  private final Site nearest;
  private final List<LiveLane> lanes = new CopyOnWriteArrayList<>();
  private final List<Thread> readers = new CopyOnWriteArrayList<>();
  private final Set<LiveLane> followed = new HashSet<>();
  private volatile @Nullable Survey survey;

  public LiveLanes(Operator operator, Site nearest) {
    this.operator = operator;
    this.nearest = nearest;
  }

  private synchronized void addNewLanes() {
    Topology topology = operator.config().topology();
    for (int lane = lanes.size(); lane < topology.lanes(); lane++) {
      List<LiveLane.Source> sources =
          List.of(
              new LogNode(topology.logNodes().endpoint(nearest, lane)),
              new LogNode(topology.logNodes().endpoint(nearest.other(), lane)));
      lanes.add(new LiveLane(sources, WINDOWS_BYTES / topology.lanes()));
    }
  }

  public void onSurvey(Survey latest) {
    survey = latest;
    addNewLanes();
  }

  /** Opens a stream for the calling thread. See {@link Cursor} for {@code after}. */
  public OrderStream open(String after, Filter filter, SymbolLookup symbols) {
    addNewLanes();
    Thread reader = Thread.currentThread();
    OrderStream stream =
        new OrderStream(
            new OrderStream.Cluster(
                operator.config().topology().clusterId(), lanes, symbols, this::isLed),
            after,
            filter,
            () -> readers.remove(reader));
    synchronized (this) {
      readers.add(reader);
      for (LiveLane lane : lanes) {
        if (followed.add(lane)) {
          Thread thread = new Thread(() -> follow(lane), "stream-lane" + lanes.indexOf(lane));
          thread.setDaemon(true);
          thread.start();
        }
      }
    }
    return stream;
  }

  private boolean isLed(int lane) {
    Survey latest = survey;
    return latest != null && latest.hasLeader(lane) && !latest.lacksLanes();
  }

  private void follow(LiveLane lane) {
    while (isWanted(lane)) {
      long startNs = System.nanoTime();
      boolean more = lane.fetch(startNs);
      readers.forEach(LockSupport::unpark);
      if (!more) {
        LockSupport.parkNanos(startNs + PACE_NS - System.nanoTime());
      }
    }
  }

  private synchronized boolean isWanted(LiveLane lane) {
    if (readers.isEmpty()) {
      followed.remove(lane);
      lane.rest();
    }
    return followed.contains(lane);
  }

  private final class LogNode implements LiveLane.Source {
    private final String endpoint;

    LogNode(String endpoint) {
      this.endpoint = endpoint;
    }

    @Override
    public TrailMessage.Tail tail(long position) throws IOException {
      return trail().ask(new TrailMessage.Follow(position), TrailMessage.Tail.class, TIMEOUT);
    }

    @Override
    public CompletableFuture<TrailMessage.Part> part(Trail.Query query) {
      return trail().partLater(query);
    }

    private RemoteTrail trail() {
      return new RemoteTrail(operator, endpoint, null, 0);
    }

    @Override
    public long surveyed() {
      Survey latest = survey;
      StatusMessage.LaneStatus status = latest == null ? null : latest.lanes().get(endpoint);
      return status == null ? 0 : status.position();
    }
  }
}
