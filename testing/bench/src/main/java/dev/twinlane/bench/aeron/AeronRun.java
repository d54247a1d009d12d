package dev.twinlane.bench.aeron;

import dev.twinlane.lab.rig.Ports;
import dev.twinlane.lab.rig.Resources;
import dev.twinlane.lab.rig.Workspace;
import dev.twinlane.lab.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** Plays a scenario's feed through three Aeron Cluster members, each its own process. */
public final class AeronRun {
  private static final int MAX_STARTS = 5;
  private static final double LOG_BYTES_PER_TICK = 24;

  private final Path file;
  private final Scenario scenario;
  private final Tuning tuning;
  private final Optional<Outage> outage;
  private final Place firstLeader;

  /** Refuses a scenario or a setting that Aeron cannot be given. */
  public AeronRun(Path file, Map<String, String> overrides) throws IOException {
    this.file = file;
    scenario = Scenario.load(file);
    tuning = new Tuning(scenario, overrides);
    outage = Outage.of(scenario, file);
    firstLeader = outage.map(Outage::place).filter(hit -> hit != Place.WITNESS).orElse(Place.NORTH);
  }

  /** Runs once. It leaves the logs, and {@code report.json} unless the cluster never started. */
  public void run(Path directory) throws IOException, InterruptedException {
    try (Workspace space = Workspace.claim(directory);
        Ports ports = new Ports()) {
      Resources.require(
          directory.toString(),
          "disk",
          (double) scenario.venue().ticks() * LOG_BYTES_PER_TICK * Place.values().length,
          Files.getFileStore(space.root()).getUsableSpace());
      Layout layout = Layout.take(ports);
      int starts = 1;
      while (start(space, layout) == ClientMain.WRONG_LEADER && starts < MAX_STARTS) {
        starts++;
      }
    }
  }

  /** Returns the client's exit code. */
  private int start(Workspace space, Layout layout) throws IOException, InterruptedException {
    Path memory = Path.of("/dev/shm", "twinlane-bench-" + UUID.randomUUID());
    try (Children children = new Children(tuning.jvmOptions(), List.of(space.data(), memory))) {
      List<Process> members = new ArrayList<>();
      for (Place place : Place.values()) {
        members.add(
            children.start(
                MemberMain.class,
                space.log(place.label()),
                place.name(),
                firstLeader.name(),
                layout.argument(),
                space.data().resolve(place.label()).toString(),
                memory.resolve(place.label()).toString()));
      }
      Process client =
          children.start(
              ClientMain.class,
              space.log("client"),
              file.toString(),
              firstLeader.name(),
              layout.argument(),
              space.root().resolve("report.json").toString(),
              memory.resolve("client").toString());
      String openNs = client.inputReader().readLine();
      if (openNs != null && outage.isPresent()) {
        Process member = members.get(outage.get().place().ordinal());
        outage
            .get()
            .inflict(signal -> children.signal(signal, member), client, Long.parseLong(openNs));
      }
      return client.waitFor();
    }
  }
}
