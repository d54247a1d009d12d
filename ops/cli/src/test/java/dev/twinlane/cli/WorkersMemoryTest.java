package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.server.ClusterFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real processes: what workers hold in memory is counted before a command, and can be saved. */
@Timeout(400)
class WorkersMemoryTest {
  /** A table in a list is held once for each strategy. This one takes a twelfth of the heap. */
  private static final String HOARDER =
"""
import dev.twinlane.api.*;
import java.util.List;
public class Hoarder implements Strategy {
  private static final List<long[]> TABLE = List.of(new long[2_000_000]);
  private Cell sum;
  public void declare(Setup setup) { sum = setup.cell("sum"); }
  public void onTick(Context context, Tick tick) { sum.add(TABLE.get(0)[0]); }
}
""";

  private static final String TABLE =
"""
import dev.twinlane.api.*;
public class Sized implements Strategy {
  private long[] table;
  public void declare(Setup setup) { table = new long[(int) setup.parameters().whole("mb", 0) * setup.symbolCount() << 17]; }
}
""";

  private static final String COUNTER =
"""
import dev.twinlane.api.*;
public class Counter implements Strategy {
  private LongArray counts;
  public void declare(Setup setup) { counts = setup.array("counts", 4_000_000); }
  public void onTick(Context context, Tick tick) { counts.add(tick.timeNs() % 4_000_000, 1); }
}
""";

  private static final int TRUST_AT = 40;

  @TempDir Path directory;

  @Test
  void strategiesWhoseStaticsDoNotFitTogetherAreRefusedBeforeAnyIsLogged() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.startOnDemoMarket();
      for (String worker : List.of("north.worker1", "south.worker1")) {
        cluster.stop(worker);
        cluster.start("node --print-command", worker, "-Xms192m -Xmx192m -Xmn16m");
      }
      cluster.awaitStatus("no strategy is deployed");
      cluster.jar("hoarder", "Hoarder", HOARDER);

      Outcome many = cluster.run("apply --yes " + fleet(20));
      many.refused("MB of heap");
      cluster.awaitStatus("no strategy is deployed");
    }
  }

  @Test
  void changesAndMovesThatDoNotFitAHeapTogetherAreRefused() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      String toml =
          LocalCluster.toml(directory) + "market = '" + Outcome.ROOT + "/scenarios/demo.toml'";
      cluster.configure(toml.replace("workers = [", "workers = [\"127.0.0.1\", ")).succeeded();
      for (String node : ClusterFiles.read(directory).nodes().keySet()) {
        int heapMb = node.endsWith("worker1") ? 512 : node.endsWith("worker2") ? 160 : 0;
        cluster.start(
            "node --print-command",
            node,
            heapMb == 0 ? "" : "-Xms%1$dm -Xmx%1$dm -Xmn16m".formatted(heapMb));
      }
      cluster.awaitStatus("no strategy is deployed");
      String deploy =
          "deploy --class Sized --symbols 0 --worker 1" + cluster.jar("sized", "Sized", TABLE);
      for (int i = 0; i < 8; i++) {
        cluster
            .run(deploy + " --name t" + i + (i % 2 == 0 ? " --home north" : " --home south"))
            .succeeded();
      }
      cluster.awaitStatus("8 with a ready standby");

      cluster.run("set t* --param mb=60").refused("would need 480 MB more heap");
      cluster.run("set t* --param mb=15").succeeded();
      cluster.run("subscribe t* --add 1,2,3").refused("more heap");
      cluster.run("set t* --param mb=25").succeeded();
      cluster.run("set t* --param mb=26").succeeded();
      // A standby may not have made the last change yet.
      Outcome drain = cluster.run("drain 1");
      drain.refused("MB more heap");
      assertThat(drain.err()).containsPattern("would need 20[0-8] MB");
      cluster.run("move t0 2").succeeded();
    }
  }

  private Path fleet(int count) throws IOException {
    String one =
        """
        [[strategies]]
        name = "h%d"
        jar = "hoarder.jar"
        class = "Hoarder"
        symbols = ["0"]
        """;
    return Files.writeString(
        directory.resolve("fleet.toml"),
        IntStream.range(0, count).mapToObj(one::formatted).collect(Collectors.joining()));
  }

  @Test
  void aLargeStateGrowsAndIsSavedWithBothLogNodesDown() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.startOnDemoMarket();
      String jar = cluster.jar("counter", "Counter", COUNTER);
      cluster
          .run("deploy --name c --class Counter --home north --symbols 0 --state-mb 40" + jar)
          .succeeded();
      cluster.run("open-market").succeeded();
      cluster.awaitStatus("1 with a ready standby");
      cluster.run("set c --state-mb 48").succeeded();
      awaitSnapshots(1);
      cluster.await("status --json", "\"agree\"");

      cluster.stop("north.log");
      cluster.stop("south.log");
      assertThat(cluster.run("snapshot north --timeout 5").succeeded()).contains("directly");
      awaitSnapshots(2);
    }
  }

  /** The log still reaches the strategy's start, so its twin may go. But only after a look. */
  @Test
  void maintenanceOfAWorkerHasItsTwinFindAndMendLostSnapshots() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.startOnDemoMarket();
      String jar = cluster.jar("counter", "Counter", COUNTER);
      cluster
          .run("deploy --name c --class Counter --home north --symbols 0 --state-mb 40" + jar)
          .succeeded();
      cluster.run("open-market").succeeded();
      cluster.awaitStatus("1 with a ready standby");
      cluster.run("snapshot north").succeeded();
      awaitSnapshots(1);
      Path slot = snapshots().get(0);
      // Marking a snapshot as trusted looks at its file too.
      while (Files.readAllBytes(slot)[TRUST_AT] == 0) {
        Thread.sleep(100);
      }
      Files.delete(slot);

      cluster.run("maintenance begin south.worker1").succeeded();
      assertThat(cluster.output("north.worker1"))
          .content()
          .contains(slot.getFileName() + " is not used");
      awaitSnapshots(1);
    }
  }

  private void awaitSnapshots(int count) throws IOException, InterruptedException {
    while (snapshots().size() < count) {
      Thread.sleep(100);
    }
  }

  /** A slot that is being written has no header. */
  private static boolean isSealed(Path slot) {
    try (InputStream in = Files.newInputStream(slot)) {
      return in.read() > 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Path> snapshots() throws IOException {
    try (Stream<Path> files =
        Files.walk(ClusterFiles.read(directory).node("north.worker1").data())) {
      return files
          .filter(file -> file.toString().endsWith(".snapshot"))
          .filter(WorkersMemoryTest::isSealed)
          .toList();
    }
  }
}
