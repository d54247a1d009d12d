package dev.twinlane.server;

import dev.twinlane.host.HostEnvironment;
import dev.twinlane.io.Background;
import dev.twinlane.io.Event;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Versions;
import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;

/** Answers {@link Telemetry}. The agent's thread only copies; another asks the disk. */
final class TelemetryService implements LinkHandler {
  /** Further requests go unanswered, so that a hung file system does not pile them up. */
  private static final int MAX_PENDING = 16;

  private static final long DESK_SILENCE_NS = 5_000_000_000L;

  private final HostEnvironment environment;
  private final Background background;
  private final File data;
  private final long certificateEndMs;
  private final long life;
  private final Map<String, Long> deskHeardNs = new HashMap<>();
  private final Map<String, Integer> deskVersions = new HashMap<>();
  private int pending;

  private TelemetryService(HostEnvironment environment, Path data, long certificateEndMs) {
    this.environment = environment;
    this.background = environment.background(Telemetry.SERVICE);
    this.data = data.toFile();
    this.certificateEndMs = certificateEndMs;
    this.life = environment.random().nextLong();
  }

  static void listen(HostEnvironment environment, Path data, long certificateEndMs) {
    environment
        .network()
        .listen(
            Telemetry.SERVICE,
            Names::mayOperate,
            new TelemetryService(environment, data, certificateEndMs));
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    if (!(Telemetry.CODEC.decode(buffer, offset, length) instanceof Telemetry.Ask ask)) {
      throw new MalformedException("expected a request for telemetry");
    }
    if (pending == MAX_PENDING) {
      return;
    }
    pending++;
    long nowNs = environment.nowNs();
    if (Names.isDesk(link.peer())) {
      deskHeardNs.put(link.peer(), nowNs);
      deskVersions.put(link.peer(), link.dialersVersion());
    }
    deskHeardNs.values().removeIf(heardNs -> nowNs - heardNs > DESK_SILENCE_NS);
    List<String> desks = List.copyOf(deskHeardNs.keySet());
    deskVersions.keySet().retainAll(deskHeardNs.keySet());
    Map<String, Integer> versions = Map.copyOf(deskVersions);
    long count = environment.events().count();
    List<Event> events = environment.events().after(ask.life() == life ? ask.events() : 0);
    byte[] latency = environment.tickToOrderUs();
    background.submit(
        () ->
            new Telemetry.Reading(
                life,
                count,
                events,
                latency,
                data.getUsableSpace(),
                data.getTotalSpace(),
                certificateEndMs,
                desks,
                Versions.OWN,
                versions),
        reading -> {
          pending--;
          Telemetry.CODEC.send(link, reading);
        });
  }
}
