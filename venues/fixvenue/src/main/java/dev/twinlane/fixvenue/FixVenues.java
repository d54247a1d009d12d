package dev.twinlane.fixvenue;

import dev.twinlane.io.Names;
import dev.twinlane.market.Market;
import dev.twinlane.output.TableWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.CloseHelper;

/** One or more venues that share a market's symbols, open together, and write one record. */
public final class FixVenues implements Closeable {
  /** Beside the simulated exchange's tables: when each login came and went, and from where. */
  public static final String LOGINS_FILE = "logins.csv";

  /** Orders that have the same value in this field do not trade with each other. */
  public static final int SELF_TRADE_TAG = 7928;

  /**
   * The venues' state.
   *
   * @param openNs when the market opened, or 0
   * @param idle whether nothing rests and every reply has been sent
   */
  public record Status(long timeNs, long openNs, boolean closed, boolean idle, long ticks) {
    Status and(Status later) {
      return new Status(
          later.timeNs,
          Math.max(openNs, later.openNs),
          closed && later.closed,
          idle && later.idle,
          ticks + later.ticks);
    }
  }

  /**
   * How well one venue has kept up since it started. QuickFIX/J counts no messages.
   *
   * @param lateMessages those that may have lain at their socket for over a millisecond
   * @param worstNs the longest that one of those may have lain there
   */
  public record Pace(long messages, long lateMessages, long worstNs, long ticksLeftOut) {}

  private record Head(VenueEvent event, VenueJournal.Reader rest) {}

  private final List<FixVenue> venues = new ArrayList<>();
  private boolean stopped;

  /** Starts each venue where an earlier one in its directory left off. */
  public FixVenues(List<VenueConfig> configs, Consumer<String> log) throws IOException {
    this(configs, true, log);
  }

  FixVenues(List<VenueConfig> configs, boolean warmsUp, Consumer<String> log) throws IOException {
    for (VenueConfig config : configs) {
      Market market = config.exchange().loadMarket();
      if (warmsUp && venues.isEmpty()) {
        WarmUp.run(config, market);
      }
      venues.add(new FixVenue(config, market, log));
    }
    // A kill may have come between two venues' opens.
    if (status().openNs != 0) {
      open();
    }
  }

  /** Returns the name of the thread that reads a venue's sockets with the built-in engine. */
  public static String readerThread(int venue) {
    return "venue-" + venue;
  }

  public static String marketThread(int venue) {
    return "market-" + venue;
  }

  /** Starts the market's schedule, unless it has been started. */
  public void open() {
    Status status = status();
    venues.forEach(venue -> venue.open(status.openNs == 0 ? status.timeNs : status.openNs));
  }

  public Status status() {
    return venues.stream().map(FixVenue::status).reduce(Status::and).orElseThrow();
  }

  public List<Pace> paces() {
    return venues.stream().map(FixVenue::pace).toList();
  }

  /** Returns the net of the fills, by the strategy that a ClOrdID names and by ticker. */
  public Map<Integer, Map<String, Long>> positions() {
    Map<Integer, Map<String, Long>> all = new TreeMap<>();
    venues.forEach(venue -> venue.copyPositionsTo(all));
    return all;
  }

  /** Writes the tables of all that has happened, and returns how many requests they hold. */
  public long writeRecord(Path directory, List<String> strategyNames) throws IOException {
    List<VenueJournal.Reader> readers = new ArrayList<>();
    PriorityQueue<Head> heads =
        new PriorityQueue<>(Comparator.comparingLong(head -> head.event.timeNs()));
    try (VenueRecord record = new VenueRecord(directory, strategyNames, status().openNs)) {
      for (FixVenue venue : venues) {
        readers.add(venue.journal.reader());
        advance(readers.get(readers.size() - 1), heads);
      }
      while (!heads.isEmpty()) {
        Head first = heads.remove();
        record.add(first.event);
        advance(first.rest, heads);
      }
      return record.rows();
    } finally {
      CloseHelper.quietCloseAll(readers);
    }
  }

  /** Writes {@code positions.csv}, in which strategies go by their numbers. */
  public void writePositions(Path directory) throws IOException {
    List<String> columns = List.of("strategy", "symbol", "source", "position");
    try (TableWriter table = new TableWriter(directory.resolve("positions.csv"), columns)) {
      positions()
          .forEach(
              (strategy, held) ->
                  held.forEach((symbol, net) -> table.row(strategy, symbol, Names.EXCHANGE, net)));
    }
  }

  /** Stops trading for good. The record can still be written, and no longer changes. */
  @Override
  public synchronized void close() throws IOException {
    if (!stopped) {
      stopped = true;
      for (FixVenue venue : venues) {
        venue.close();
      }
    }
  }

  private static void advance(VenueJournal.Reader reader, PriorityQueue<Head> heads)
      throws IOException {
    VenueEvent next = reader.next();
    if (next != null) {
      heads.add(new Head(next, reader));
    }
  }
}
