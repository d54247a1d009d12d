package dev.twinlane.lab.child;

import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.fixvenue.FixVenue;
import dev.twinlane.fixvenue.VenueConfig;
import dev.twinlane.io.Milestone;
import dev.twinlane.io.Names;
import dev.twinlane.lab.shaper.Shaper;
import dev.twinlane.lab.stages.Trace;
import dev.twinlane.server.Json;
import dev.twinlane.server.NodeProcess;
import dev.twinlane.wire.StreamMessage;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The FIX venue as a process of the lab. It is no node of the cluster, so the lab reaches it at the
 * port after its own, with one {@link ExchangeControl} request on each connection.
 */
public record FixVenueMain(FixVenue venue, VenueConfig config, Path evidence, Trace trace) {
  /**
   * Takes the file of the venue's configuration, and the directories for its record and its trace.
   */
  public static void main(String[] args) {
    AilingNode.listen();
    NodeProcess.run(
        Names.EXCHANGE,
        (console, onFailure) -> {
          Consumer<String> log = line -> console.note(Names.EXCHANGE, line);
          VenueConfig config = Json.read(Path.of(args[0]), VenueConfig.class);
          Trace trace = Trace.open(Path.of(args[2]), Names.EXCHANGE);
          FixVenueMain main =
              new FixVenueMain(new FixVenue(config, log), config, Path.of(args[1]), trace);
          try (ServerSocket door = new ServerSocket()) {
            door.setReuseAddress(true);
            door.bind(Shaper.loopback(controlPort(config.port())));
            while (true) {
              main.serve(door.accept(), log);
            }
          }
        });
  }

  public static int controlPort(int venuePort) {
    return venuePort + 1;
  }

  private void serve(Socket lab, Consumer<String> log) {
    try (lab) {
      byte[] request = lab.getInputStream().readAllBytes();
      if (request.length > 0) {
        ExchangeControl answer = answer(ExchangeControl.CODEC.fromBytes(request));
        lab.getOutputStream().write(ExchangeControl.CODEC.toBytes(answer));
      }
    } catch (IOException e) {
      log.accept("the lab got no answer: " + e.getMessage());
    }
  }

  /** The venue numbers no streams, so a status leaves those to the gateway. */
  private ExchangeControl answer(ExchangeControl request) throws IOException {
    if (request instanceof ExchangeControl.WriteCsv csv) {
      return new ExchangeControl.CsvWritten(venue.writeRecord(evidence, csv.strategyNames()));
    } else if (request instanceof ExchangeControl.Open) {
      venue.open();
    }
    List<ExchangeControl.Position> positions = new ArrayList<>();
    if (request instanceof ExchangeControl.GetStatus asked && asked.withPositions()) {
      venue
          .positions()
          .forEach(
              (strategy, held) ->
                  held.forEach(
                      (symbol, quantity) ->
                          positions.add(
                              new ExchangeControl.Position(
                                  strategy, config.symbols().indexOf(symbol), quantity))));
    }
    FixVenue.Status status = venue.status();
    trace.passed(Milestone.CLOCK, ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()));
    return new ExchangeControl.Status(
        new StreamMessage.Source(0),
        status.timeNs(),
        status.openNs(),
        status.closed(),
        status.closed() && status.idle(),
        status.ticks(),
        0,
        0,
        0,
        positions);
  }
}
