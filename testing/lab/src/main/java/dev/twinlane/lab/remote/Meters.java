package dev.twinlane.lab.remote;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.evidence.Conditions;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.lab.child.AuditMessage;
import dev.twinlane.lab.child.AuditMessage.Use;
import dev.twinlane.lab.faults.Timeline;
import dev.twinlane.lab.rig.Reading;
import dev.twinlane.server.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Keeps asking each node what it has used, and copies the hashes that the workers record. So a
 * machine that is lost for good takes only its last seconds with it.
 */
public final class Meters implements Reading.Source, AutoCloseable {
  private static final Duration EVERY = Duration.ofSeconds(2);

  private final Operator operator;
  private final Path hashLogs;
  private final Timeline timeline;
  private final ScheduledExecutorService threads;

  /** The last word of each life of each node. This object's lock guards it and the readings. */
  private final Map<String, Map<Long, Use>> lives = new TreeMap<>();

  private final List<Reading> readings = new ArrayList<>();

  /** Starts asking, each node at another moment and on a thread that no silent node holds up. */
  public Meters(Operator operator, Path hashLogs, Timeline timeline) {
    this.operator = operator;
    this.hashLogs = hashLogs;
    this.timeline = timeline;
    List<String> nodes = List.copyOf(operator.config().nodes().keySet());
    threads = Executors.newScheduledThreadPool(nodes.size());
    long everyNs = EVERY.toNanos();
    for (String node : nodes) {
      long firstNs = everyNs * nodes.indexOf(node) / nodes.size();
      var unused =
          threads.scheduleWithFixedDelay(() -> visit(node), firstNs, everyNs, TimeUnit.NANOSECONDS);
    }
  }

  /**
   * Times syncs on the disk of North's first log node. Fails unless every node can be audited, so
   * that no run is wasted.
   */
  public static Conditions.IdleSync probe(Operator operator) throws IOException {
    Duration patience = EVERY.multipliedBy(5);
    for (String node : operator.config().nodes().keySet()) {
      try {
        line(operator, node, patience).ask(new AuditMessage.GetUse(), Use.class);
      } catch (IOException e) {
        throw new IOException(e.getMessage() + "; start every node by lab node-command", e);
      }
    }
    AuditMessage.Syncs syncs =
        line(operator, Names.logNode(Site.NORTH), patience)
            .ask(new AuditMessage.TimeSyncs(), AuditMessage.Syncs.class);
    return new Conditions.IdleSync(syncs.p50Ns(), syncs.p99Ns());
  }

  @Override
  public synchronized List<Reading> take(long nowNs) {
    List<Reading> taken = List.copyOf(readings);
    readings.clear();
    return taken;
  }

  /** Stops, asks every node once more, and returns what each has used. */
  public Map<String, Conditions.Usage> finish() throws InterruptedException {
    operator.config().nodes().keySet().forEach(node -> threads.execute(() -> visit(node)));
    threads.shutdown();
    threads.awaitTermination(1, TimeUnit.MINUTES);
    Map<String, Conditions.Usage> usage = new TreeMap<>();
    synchronized (this) {
      for (String node : lives.keySet()) {
        long peakBytes = livesOf(node).stream().mapToLong(Use::peakBytes).max().orElse(0);
        usage.put(node, new Conditions.Usage(cpuSeconds(node), peakBytes, sentBy(node)));
      }
    }
    return usage;
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private static AuditLine line(Operator operator, String node, Duration patience) {
    String first = ClusterConfig.endpointsOf(operator.config().topology(), node).get(0);
    return new AuditLine(operator, first, patience);
  }

  private void visit(String node) {
    AuditLine line = line(operator, node, EVERY);
    try {
      note(node, line.ask(new AuditMessage.GetUse(), Use.class));
      if (Names.workerOf(node) > 0) {
        synchronized (operator.config().node(node)) {
          line.mirror(AuditMessage.Shelf.HASHES, hashLogs);
        }
      }
    } catch (IOException down) {
      // The next visit fetches what this one missed. Hashes that never come are missed by P4.
    }
  }

  private synchronized void note(String node, Use use) {
    lives.computeIfAbsent(node, name -> new HashMap<>()).put(use.startedMs(), use);
    readings.add(
        new Reading(
            timeline.nowNs(),
            node,
            use.pid(),
            use.residentBytes(),
            cpuSeconds(node),
            use.dataBytes(),
            use.archiveBytes(),
            traffic(node)));
  }

  private Reading.Traffic traffic(String node) {
    return new Reading.Traffic(
        sent(node, to -> true),
        sent(node, to -> Names.atOppositeSites(node, to)),
        lives.keySet().stream().mapToLong(from -> sent(from, node::equals)).sum());
  }

  private long sent(String from, Predicate<String> to) {
    return sentBy(from).entrySet().stream()
        .filter(sent -> to.test(sent.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private Map<String, Long> sentBy(String node) {
    return livesOf(node).stream()
        .flatMap(life -> life.sentBytes().entrySet().stream())
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum));
  }

  private double cpuSeconds(String node) {
    return (double) livesOf(node).stream().mapToLong(Use::cpuMs).sum() / 1000;
  }

  private Collection<Use> livesOf(String node) {
    return lives.getOrDefault(node, Map.of()).values();
  }
}
