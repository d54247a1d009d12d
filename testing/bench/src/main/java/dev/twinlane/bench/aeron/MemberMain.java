package dev.twinlane.bench.aeron;

import dev.twinlane.bench.aeron.Layout.Endpoint;
import io.aeron.archive.Archive;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.driver.DefaultNameResolver;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.NameResolver;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import org.agrona.concurrent.AgentRunner;
import org.agrona.concurrent.SleepingMillisIdleStrategy;

/** The process of one member: media driver, archive, consensus module and service. */
final class MemberMain {
  private static final String UDP = "aeron:udp?term-length=1m|endpoint=";
  private static final String IPC = "aeron:ipc?term-length=64k";
  private static final double LATE_SHARE = 2;
  private static final long TRIM_EVERY_MS = 20;

  /** Sends what is meant for another member to the relay. */
  private record Detours(Map<String, String> byEndpoint) implements NameResolver {
    @Override
    public String lookup(String endpoint, String parameter, boolean again) {
      return byEndpoint.getOrDefault(endpoint, endpoint);
    }

    @Override
    public InetAddress resolve(String host, String parameter, boolean again) {
      return DefaultNameResolver.INSTANCE.resolve(host, parameter, again);
    }
  }

  private final Place place;
  private final Layout layout;
  private final Path data;
  private final String driver;

  private MemberMain(Place place, Layout layout, Path data, String driver) {
    this.place = place;
    this.layout = layout;
    this.data = data;
    this.driver = driver;
  }

  /** Arguments: its place, the first leader's, the layout, a directory on disk, one in memory. */
  public static void main(String[] arguments) {
    Child.tieToParent();
    new MemberMain(
            Place.valueOf(arguments[0]),
            Layout.parse(arguments[2]),
            Path.of(arguments[3]),
            arguments[4])
        .launch(Place.valueOf(arguments[1]));
  }

  private void launch(Place firstLeader) {
    MediaDriver.launch(
        new MediaDriver.Context()
            .aeronDirectoryName(driver)
            .errorHandler(Throwable::printStackTrace)
            .nameResolver(new Detours(layout.detours(place))));
    Path archive = data.resolve("archive");
    Archive.launch(
        new Archive.Context()
            .aeronDirectoryName(driver)
            .errorHandler(Throwable::printStackTrace)
            .archiveDir(archive.toFile())
            .controlChannel(channel(Endpoint.ARCHIVE))
            .localControlChannel(IPC)
            .replicationChannel(logChannel())
            .archiveClientContext(
                new AeronArchive.Context()
                    .controlResponseChannel(channel(Endpoint.ARCHIVE_RESPONSE))));
    ConsensusModule.Context consensus = new ConsensusModule.Context();
    LongSupplier commitPosition = () -> consensus.commitPositionCounter().get();
    ConsensusModule.launch(
        consensus
            .aeronDirectoryName(driver)
            .errorHandler(Throwable::printStackTrace)
            .clusterDir(data.resolve("cluster").toFile())
            .clusterMemberId(place.ordinal())
            .clusterMembers(layout.members())
            .random(nominationDelay(firstLeader, commitPosition))
            .archiveContext(localArchive())
            .replicationChannel(logChannel()));
    ClusteredServiceContainer.launch(
        new ClusteredServiceContainer.Context()
            .aeronDirectoryName(driver)
            .errorHandler(Throwable::printStackTrace)
            .clusterDir(data.resolve("cluster").toFile())
            .archiveContext(localArchive())
            .clusteredService(new Echo()));
    if (Tuning.trimsCache()) {
      AgentRunner.startOnThread(
          new AgentRunner(
              new SleepingMillisIdleStrategy(TRIM_EVERY_MS),
              Throwable::printStackTrace,
              null,
              new CacheTrimmer(archive, commitPosition)));
    }
  }

  /**
   * A member stands for election after a random share of half the election timeout. Here the member
   * that should win stands at once and the others late: the first leader at the start, and after
   * that the other site. An appointed leader would rule out a failover.
   */
  private Random nominationDelay(Place firstLeader, LongSupplier commitPosition) {
    return new Random() {
      @Override
      public double nextDouble() {
        boolean starting = commitPosition.getAsLong() == 0;
        boolean favoured = place != Place.WITNESS && starting == (place == firstLeader);
        return favoured ? 0 : LATE_SHARE + super.nextDouble();
      }
    };
  }

  private AeronArchive.Context localArchive() {
    return new AeronArchive.Context()
        .aeronDirectoryName(driver)
        .controlRequestChannel(IPC)
        .controlResponseChannel(IPC);
  }

  private String channel(Endpoint endpoint) {
    return UDP + layout.name(place, endpoint);
  }

  /** A copy of the log keeps the log's term length, so this channel must not state one. */
  private String logChannel() {
    return "aeron:udp?endpoint=" + layout.name(place, Endpoint.REPLICATION);
  }
}
