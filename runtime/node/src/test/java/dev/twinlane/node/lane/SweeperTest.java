package dev.twinlane.node.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Site;
import dev.twinlane.node.lane.artifact.ArtifactSweeper;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SweeperTest {
  private static final long HOUR_NS = ArtifactSweeper.UPLOAD_GRACE_NS;

  private final World world = new World(1);
  private final SoloLog log = new SoloLog();
  private final Files jars = new Files();
  private final FakeEndpoint<Owner> endpoint =
      world.start(
          "north.log/0",
          environment -> new Owner(environment, new ArtifactSweeper(environment, 1000)));

  private record Owner(Environment environment, ArtifactSweeper sweeper) implements Agent {
    @Override
    public long poll(long nowNs) {
      return Long.MAX_VALUE;
    }
  }

  private static final class Files implements ArtifactSweeper.Shelf {
    final Set<String> hashes = new TreeSet<>();

    @Override
    public Set<String> hashes() {
      return hashes;
    }

    @Override
    public void delete(String hash) {
      hashes.remove(hash);
    }

    @Override
    public void need(String hash) {
      hashes.add(hash);
    }
  }

  @Test
  void anUploadThatIsNeverUsedOutlastsAShortRetentionAndARestartButThenGoes() {
    long marked = log.commit(SoloLog.deploy(0));
    String used = log.strategy(0).current().jarHash();
    jars.hashes.addAll(Set.of(used, "unused"));
    endpoint.call(owner -> owner.sweeper.onUploaded("unused"));
    sweep(0, 0);
    log.commit(new Entry.Checkpoint());
    sweep(HOUR_NS / 2, marked + 1);
    endpoint.node().restart();
    sweep(HOUR_NS - World.SECOND_NS, marked + 1);
    assertThat(jars.hashes).hasSize(2);

    sweep(HOUR_NS, marked);
    assertThat(jars.hashes).as("while the log of that time is kept").hasSize(2);
    sweep(World.SECOND_NS, marked + 1);
    assertThat(jars.hashes).containsExactly(used);
  }

  @Test
  void aJarThatHasRunOutlastsItsLogAndIsFetchedAgainIfLost() {
    log.commit(SoloLog.deploy(0));
    String first = "1".repeat(64);
    for (int number = 1; number <= 4; number++) {
      String next = String.valueOf(number).repeat(64);
      jars.hashes.add(next);
      Deployment upgraded = log.strategy(0).current().with(draft -> draft.jarHash = next);
      long changed =
          log.commit(new Entry.Change(Entry.Change.Action.REVISE, upgraded, number, "kim"));
      log.commit(new ChangeEntry.Outcome(0, changed, 0, Optional.empty()));
      for (Site site : Site.values()) {
        log.commit(new Entry.SnapshotsHeld(site, 1, 0, changed + 1, changed + 1, changed + 1));
      }
    }
    assertThat(log.strategy(0).files()).doesNotContain(first);

    sweep(0, 0);
    sweep(2 * HOUR_NS, log.commit(new Entry.Checkpoint()) + 1);
    assertThat(jars.hashes).contains(first);
    jars.hashes.remove(first);
    sweep(World.SECOND_NS, 0);
    assertThat(jars.hashes).contains(first);
  }

  private void sweep(long afterNs, long expiredThrough) {
    world.runFor(afterNs);
    endpoint.call(
        owner -> {
          owner.sweeper.onExpired(expiredThrough);
          owner.sweeper.poll(log.state, jars, new Files(), owner.environment.nowNs());
        });
  }
}
