package dev.twinlane.log;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeNetwork;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.Observer;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.store.History;
import dev.twinlane.log.store.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Two sites and the witness in a fake world. Lane 0 prefers South, and lane 1 North. */
final class Cluster {
  static final String NORTH = "north.log";
  static final String SOUTH = "south.log";
  static final String WITNESS = "witness";
  static final long TIMEOUT_NS = 100 * MILLISECOND_NS;
  static final long NEVER_MS = 1L << 40;

  final World world;
  final FakeNetwork network;
  final LogConfig config;
  final List<Ledger> ledgers = new ArrayList<>();
  final FakeEndpoint<Witness> witness;
  long appendGapNs = 2 * MILLISECOND_NS;
  long keptPositions;

  int summaryBytes = 16;
  boolean hugeBatches;

  private final List<FakeEndpoint<Driver>> drivers = new ArrayList<>();

  Cluster(long seed, int lanes) {
    this(seed, lanes, 1L << 30, NEVER_MS);
  }

  Cluster(long seed, int lanes, long quotaBytes, long retentionMs) {
    this(seed, lanes, 1, quotaBytes, retentionMs);
  }

  Cluster(long seed, int lanes, int logNodesPerSite, long quotaBytes, long retentionMs) {
    this(seed, lanes, logNodesPerSite, quotaBytes, retentionMs, Long.MAX_VALUE);
  }

  Cluster(
      long seed,
      int lanes,
      int logNodesPerSite,
      long quotaBytes,
      long retentionMs,
      long archiveLimitBytes) {
    world = new World(seed);
    network = world.network();
    config =
        new LogConfig(
            7,
            List.of(Site.SOUTH, Site.NORTH).subList(0, lanes),
            logNodesPerSite,
            TIMEOUT_NS,
            16 << 10,
            32 << 10,
            quotaBytes,
            retentionMs,
            archiveLimitBytes);
    if (Boolean.getBoolean("trace")) {
      world.observe(
          new Observer() {
            @Override
            public void onMessage(String endpoint, boolean alarm, String message) {
              trace(endpoint + (alarm ? " ALARM " : " ") + message);
            }
          });
    }
    resetDelays();
    for (int i = 0; i < lanes; i++) {
      int lane = i;
      ledgers.add(new Ledger());
      for (Site site : Site.values()) {
        drivers.add(
            world.start(
                config.logNodes().endpoint(site, lane), env -> new Driver(env, this, site, lane)));
      }
    }
    witness = world.start(WITNESS, env -> new Witness(env, config));
  }

  /** Returns a cluster that has settled and has some history. */
  static Cluster running(int lanes) {
    Cluster cluster = new Cluster(1, lanes);
    cluster.awaitHome();
    cluster.runMs(200);
    return cluster;
  }

  void trace(String message) {
    if (Boolean.getBoolean("trace")) {
      System.out.printf("%9.3f %s%n", world.nowNs() / 1e6, message);
    }
  }

  void resetDelays() {
    network.delay(NORTH, SOUTH, MILLISECOND_NS, MILLISECOND_NS / 10);
    network.delay(NORTH, WITNESS, 5 * MILLISECOND_NS, MILLISECOND_NS / 10);
    network.delay(SOUTH, WITNESS, 5 * MILLISECOND_NS, MILLISECOND_NS / 10);
  }

  FakeNode node(Site site) {
    return world.node(Names.logNode(site));
  }

  FakeEndpoint<Driver> endpoint(Site site, int lane) {
    return drivers.get(2 * lane + site.ordinal());
  }

  ReplicatedLog log(Site site, int lane) {
    return endpoint(site, lane).agent().log;
  }

  ReplicatedLog log(Site site) {
    return log(site, 0);
  }

  MemberStatus witnessStatus() {
    return witness.agent().status().get(0);
  }

  long committed() {
    return ledgers.get(0).last();
  }

  boolean leads(Site site, int lane) {
    return world.node(config.logNodes().name(site, lane)).up() && log(site, lane).leading();
  }

  boolean leadsAll(Site site) {
    return lanes().allMatch(lane -> leads(site, lane));
  }

  IntStream lanes() {
    return IntStream.range(0, ledgers.size());
  }

  void setFit(Site site, boolean fit) {
    lanes().forEach(lane -> endpoint(site, lane).call(driver -> driver.log.setFit(fit)));
  }

  void runMs(long durationMs) {
    world.runFor(durationMs * MILLISECOND_NS);
  }

  /** Runs until a condition holds. Returns how many milliseconds of the world's time that took. */
  double await(BooleanSupplier condition) {
    long startNs = world.nowNs();
    if (!world.tryRunUntil(condition, 20 * SECOND_NS)) {
      List<Object> statuses = new ArrayList<>();
      drivers.forEach(
          d ->
              statuses.add(
                  "\n" + d.name() + " read " + d.agent().position + " " + d.agent().log.status()));
      throw new AssertionError("no progress: " + statuses + "\n" + witness.agent().status());
    }
    return (world.nowNs() - startNs) / 1e6;
  }

  void awaitHome() {
    await(() -> lanes().allMatch(lane -> leads(config.preferredLeaders().get(lane), lane)));
  }

  /** Waits until every lane commits more, and each running site has read all of that. */
  void awaitProgress() {
    long[] before = ledgers.stream().mapToLong(Ledger::last).toArray();
    await(
        () -> {
          for (int i = 0; i < drivers.size(); i++) {
            if (drivers.get(i).node().up()
                && drivers.get(i).agent().position <= before[i / 2] + 20) {
              return false;
            }
          }
          return true;
        });
  }

  /** Returns the names of a directory's log segments, oldest first. */
  static List<String> segments(FakeDisk disk) {
    return disk.sizes().keySet().stream()
        .flatMap(name -> Segment.parse(name).stream())
        .sorted(Comparator.comparingLong(segment -> segment.serial))
        .map(segment -> segment.name)
        .toList();
  }

  List<Disk> disks(Site first, int lane) {
    FakeEndpoint<Driver> own = endpoint(first, lane);
    FakeEndpoint<Driver> other = endpoint(first.other(), lane);
    return List.of(own.disk(), other.disk(), own.archive(), other.archive());
  }

  /** Stops both sites, and checks that their files hold all that was ever committed. */
  void checkHistory() {
    node(Site.NORTH).crash();
    node(Site.SOUTH).crash();
    for (int lane = 0; lane < ledgers.size(); lane++) {
      Ledger ledger = ledgers.get(lane);
      Site ahead =
          log(Site.NORTH, lane).commitPosition() >= ledger.last() ? Site.NORTH : Site.SOUTH;
      long hash = 0;
      for (Batch batch : History.read(disks(ahead, lane), ledger.last())) {
        hash = Ledger.extend(hash, batch);
      }
      assertThat(hash).isEqualTo(ledger.hashAt(ledger.last()));
    }
  }
}
