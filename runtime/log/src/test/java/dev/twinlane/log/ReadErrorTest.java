package dev.twinlane.log;

import static dev.twinlane.io.Site.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.log.store.Inspection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadErrorTest {
  private final Cluster cluster = Cluster.running(1);
  private final FakeNode north = cluster.node(NORTH);
  private final FakeDisk disk = cluster.endpoint(NORTH, 0).disk();

  @Test
  void unreadableBlocksOfAnOldSegmentAreRepairedFromThePeer() throws IOException {
    cluster.runMs(1_000);
    north.crash();
    String segment = Cluster.segments(disk).get(2);
    List.of(0, 4096, 12_288).forEach(position -> disk.makeUnreadable(segment, position));
    north.restart();
    cluster.runMs(1_000);

    assertThat(north.alarms()).anyMatch(alarm -> alarm.contains(segment + " is damaged"));
    assertSound();
  }

  @Test
  void unreadableBlocksAreRepairedOnADiskWithNoRoomForACopy() throws IOException {
    cluster.runMs(1_000);
    north.crash();
    String segment = Cluster.segments(disk).get(2);
    List.of(0, 4096, 12_288).forEach(position -> disk.makeUnreadable(segment, position));
    disk.deleteAll("lane0.reserve");
    north.data().setCapacityBytes(north.data().usedBytes() + disk.sizes().get(segment) / 2);
    north.restart();
    cluster.runMs(3_000);

    assertThat(north.alarms()).anyMatch(alarm -> alarm.contains(segment + " is damaged"));
    assertThat(north.notes()).anyMatch(note -> note.contains("repaired " + segment));
    north.data().setCapacityBytes(Long.MAX_VALUE);
    cluster.runMs(2_000);
    assertSound();
  }

  @ParameterizedTest
  @ValueSource(strings = {".ballot", ".summary", ".log1", ""})
  void aMemberStartsThoughNoBlockOfSomeFilesCanBeRead(String suffix) throws IOException {
    cluster.keptPositions = 300;
    cluster.await(() -> cluster.log(NORTH).firstPosition() > 1_000);
    north.crash();
    disk.sizes()
        .forEach(
            (name, size) -> {
              for (int at = 0; name.endsWith(suffix) && at < size; at += 4096) {
                disk.makeUnreadable(name, at);
              }
            });
    north.restart();
    assertThat(north.alarms()).anyMatch(alarm -> alarm.contains("damaged"));
    cluster.awaitProgress();
    cluster.runMs(2_000);

    assertSound();
    cluster.checkHistory();
  }

  private void assertSound() throws IOException {
    assertThat(cluster.log(NORTH).status().troubles()).isEmpty();
    List<Inspection.Flaw> flaws = new ArrayList<>();
    Inspection.run(List.of(disk), 0, batch -> {}, flaws::add);
    assertThat(flaws).isEmpty();
  }
}
