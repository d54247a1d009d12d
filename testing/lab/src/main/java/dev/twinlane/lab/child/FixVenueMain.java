package dev.twinlane.lab.child;

import dev.twinlane.evidence.MeterTable;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.fixvenue.FixVenues;
import dev.twinlane.fixvenue.VenueConfig;
import dev.twinlane.io.Milestone;
import dev.twinlane.io.Names;
import dev.twinlane.lab.shaper.Shaper;
import dev.twinlane.lab.stages.Trace;
import dev.twinlane.output.TableWriter;
import dev.twinlane.server.Json;
import dev.twinlane.server.NodeProcess;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.VenueSymbols;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The FIX venues as a process of the lab. They are no node of the cluster, so the lab reaches them
 * at the port after the first one's, with one {@link ExchangeControl} request on each connection.
 */
public record FixVenueMain(FixVenues venues, VenueConfig config, Path evidence, Trace trace) {
  /** Takes the directories for the record and the trace, and each venue's file of configuration. */
  public static void main(String[] args) {
    AilingNode.listen();
    NodeProcess.run(
        Names.EXCHANGE,
        (console, onFailure) -> {
          Consumer<String> log = line -> console.note(Names.EXCHANGE, line);
          List<VenueConfig> configs =
              Stream.of(args)
                  .skip(2)
                  .map(file -> Json.read(Path.of(file), VenueConfig.class))
                  .toList();
          Trace trace = Trace.open(Path.of(args[1]), Names.EXCHANGE);
          FixVenueMain main =
              new FixVenueMain(
                  new FixVenues(configs, log), configs.get(0), Path.of(args[0]), trace);
          try (ServerSocket door = new ServerSocket()) {
            door.setReuseAddress(true);
            door.bind(Shaper.loopback(controlPort(main.config.ports().get(0))));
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
      writeTables();
      return new ExchangeControl.CsvWritten(venues.writeRecord(evidence, csv.strategyNames()));
    } else if (request instanceof ExchangeControl.Open) {
      venues.open();
    } else if (request instanceof ExchangeControl.Close) {
      venues.close();
    }
    boolean withPositions =
        request instanceof ExchangeControl.GetStatus asked && asked.withPositions();
    List<ExchangeControl.Position> positions = withPositions ? positions() : List.of();
    FixVenues.Status status = venues.status();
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

  private List<ExchangeControl.Position> positions() {
    Map<String, Integer> numbers = new HashMap<>();
    for (String symbol : config.symbols()) {
      numbers.put(symbol, VenueConfig.Share.numberOf(numbers.size(), config.share().venues()));
    }
    List<ExchangeControl.Position> positions = new ArrayList<>();
    venues
        .positions()
        .forEach(
            (strategy, held) ->
                held.forEach(
                    (symbol, quantity) ->
                        positions.add(
                            new ExchangeControl.Position(
                                strategy, numbers.getOrDefault(symbol, -1), quantity))));
    return positions;
  }

  private void writeTables() throws IOException {
    List<FixVenues.Pace> paces = venues.paces();
    try (TableWriter table = MeterTable.VENUES.writerIn(evidence)) {
      for (int venue = 0; venue < paces.size(); venue++) {
        FixVenues.Pace pace = paces.get(venue);
        table.row(venue, pace.messages(), pace.lateMessages(), pace.worstNs(), pace.ticksLeftOut());
      }
    }
    try (TableWriter table = MeterTable.LISTINGS.writerIn(evidence)) {
      for (int symbol = 0; symbol < config.symbols().size(); symbol++) {
        int number = VenueConfig.Share.numberOf(symbol, paces.size());
        table.row(config.symbols().get(symbol), VenueSymbols.venueOf(number));
      }
    }
  }
}
