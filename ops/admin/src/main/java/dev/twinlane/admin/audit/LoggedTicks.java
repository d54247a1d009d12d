package dev.twinlane.admin.audit;

import dev.twinlane.admin.client.SymbolLookup;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Disk;
import dev.twinlane.log.Batch;
import dev.twinlane.log.store.History;
import dev.twinlane.output.CsvWriter;
import dev.twinlane.output.Spelling;
import dev.twinlane.trail.StrategyHistory;
import dev.twinlane.trail.Trail;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Ticks;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The quotes and trades of one strategy's symbols, as a file that a backtest reads. */
public final class LoggedTicks {
  public static final String LABEL = "ticks";

  private static final int CLOCK_TAG = Entry.CODEC.tagOf(Entry.Clock.class);
  private static final int SESSION_TAG = Entry.CODEC.tagOf(Entry.Session.class);

  /** The files of a running log node are never older. */
  private static final long CURRENT_NS = TimeUnit.SECONDS.toNanos(30);

  /** The strategy's time in one lane. */
  private record Stay(int lane, NavigableMap<Long, Deployment> deployments, Span days) {}

  /** The positions of the trading days that the filter touches. */
  private static final class Span {
    long first = 1;
    long last = Long.MAX_VALUE;
    int day;
  }

  private final LogDirectories directories;
  private final SymbolLookup symbols;
  private final Filter filter;

  /** By the strategy's number, which rises when it changes lanes. */
  private final Map<Integer, Stay> stays = new TreeMap<>();

  /** By symbol. A backtest would take a second ticker for a second symbol. */
  private final Int2ObjectHashMap<String> tickers = new Int2ObjectHashMap<>();

  private final List<String> gaps = new ArrayList<>();
  private long count;
  private long firstNs;
  private long lastNs;

  /** Finds the strategy in the audit trail, which outlasts its deployment in the log. */
  public LoggedTicks(LogDirectories directories, SymbolLookup symbols, Filter filter)
      throws IOException {
    this.directories = directories;
    this.filter = filter;
    this.symbols = symbols;
    int clusterId = directories.requireClusterId();
    for (Map.Entry<Integer, List<Disk>> lane : directories.lanes().entrySet()) {
      LaneIndex index = new LaneIndex(clusterId, lane.getKey(), symbols);
      Trail trail = Audit.trailIn(lane.getValue(), clusterId, lane.getKey());
      Span days = new Span();
      new LaneReader(index, List.of(trail), Coverage.OF_FILES)
          .read(
              LaneReader.REGISTERS,
              (timeNs, buffer, at) ->
                  note(index.lane, days, Records.position(buffer, at), Records.entry(buffer, at)));
    }
    if (stays.isEmpty()) {
      throw new BadInputException("the record has no strategy named " + filter.strategies().get(0));
    }
  }

  private void note(int lane, Span days, long position, Entry entry) {
    Deployment deployment = StrategyHistory.deploymentOf(entry);
    if (deployment != null && filter.strategies().contains(deployment.name())) {
      stays
          .computeIfAbsent(deployment.strategy(), any -> new Stay(lane, new TreeMap<>(), days))
          .deployments
          .put(position, deployment);
    } else if (entry instanceof Entry.Session session
        && Sequences.day(session.feedSequence()) > days.day) {
      days.day = Sequences.day(session.feedSequence());
      int wanted = filter.tradingDay();
      if (session.timeNs() <= filter.fromNs() || days.day <= wanted) {
        days.first = position;
      }
      if (session.timeNs() >= filter.toNs() || (wanted != 0 && days.day > wanted)) {
        days.last = Math.min(days.last, position);
      }
    }
  }

  /**
   * Writes a header and the rows.
   *
   * @param partial whether to write what is left, if the log has lost the first of them
   */
  public void writeCsv(OutputStream out, boolean partial) throws IOException {
    CsvWriter csv = new CsvWriter(out);
    csv.write(new Object[] {"time", "symbol", "kind", "price", "size"});
    for (Stay stay : stays.values()) {
      long first = Math.max(stay.deployments.firstKey(), stay.days.first);
      Map.Entry<Long, Deployment> latest = stay.deployments.lastEntry();
      long last =
          Math.min(stay.days.last, latest.getValue().retired() ? latest.getKey() : Long.MAX_VALUE);
      if (first > last || stay.days.day < filter.tradingDay()) {
        continue;
      }
      List<Disk> logs = directories.ofLogNodes(stay.lane);
      long logStart = History.unbrokenFrom(logs, last);
      if (logStart > first) {
        lack(
            "lane " + stay.lane + " lacks positions " + first + " to " + (logStart - 1),
            "ask for a later day",
            partial);
      }
      long endNs =
          write(stay, History.readCommitted(logs, Math.max(first, logStart)), first, last, csv);
      long nowNs = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
      if (endNs < Math.min(filter.toNs(), nowNs - CURRENT_NS)) {
        lack(
            "lane "
                + stay.lane
                + "'s log here ends at "
                + Spelling.time(endNs)
                + ", with the market open",
            "use the other site's files",
            partial);
      }
    }
    if (count == 0) {
      throw new BadInputException(
          "the log here holds no ticks of " + filter.strategies().get(0) + " in that time");
    }
    csv.flush();
  }

  private void lack(String gap, String cure, boolean partial) throws IOException {
    gaps.add(gap);
    if (!partial) {
      throw new IOException("INCOMPLETE: " + gap + "; " + cure + ", or give --partial");
    }
  }

  /** Returns the time at which the log breaks off in an open market, or else the latest of all. */
  private long write(Stay stay, Iterable<Batch> log, long first, long last, CsvWriter csv)
      throws IOException {
    // Two lanes may both have logged the ticks around a move.
    long fromNs = count == 0 ? filter.fromNs() : lastNs + 1;
    long deployedAt = 0;
    long reachedNs = 0;
    boolean open = true;
    Int2ObjectHashMap<Instrument> subscribed = new Int2ObjectHashMap<>();
    for (Batch batch : log) {
      DirectBuffer records = batch.buffer();
      int end = batch.offset() + batch.length();
      for (int at = batch.offset(); at < end; at += Records.length(records, at)) {
        long position = Records.position(records, at);
        if (position > last) {
          return Long.MAX_VALUE;
        } else if (Records.tag(records, at) == CLOCK_TAG) {
          reachedNs = ((Entry.Clock) Records.entry(records, at)).timeNs();
        } else if (Records.tag(records, at) == SESSION_TAG) {
          open = ((Entry.Session) Records.entry(records, at)).open();
        } else if (position >= first && Records.tag(records, at) == Ticks.TAG) {
          Map.Entry<Long, Deployment> inForce = stay.deployments.floorEntry(position);
          if (inForce.getKey() != deployedAt) {
            deployedAt = inForce.getKey();
            subscribed = subscribed(inForce.getValue());
          }
          writeRun(records, at, subscribed, fromNs, csv);
        }
      }
    }
    return open && count > 0 ? Math.max(reachedNs, lastNs) : Long.MAX_VALUE;
  }

  private Int2ObjectHashMap<Instrument> subscribed(Deployment deployment) {
    Int2ObjectHashMap<Instrument> all = new Int2ObjectHashMap<>();
    if (!deployment.retired()) {
      Arrays.stream(deployment.symbols())
          .forEach(symbol -> all.put(symbol, Instrument.named(symbols.apply(symbol))));
      all.putAll(deployment.instrumentsBySymbol());
      Arrays.stream(deployment.dropped()).forEach(all::remove);
    }
    return all;
  }

  private void writeRun(
      DirectBuffer records,
      int at,
      Int2ObjectHashMap<Instrument> subscribed,
      long fromNs,
      CsvWriter csv)
      throws IOException {
    int run = Records.body(at);
    for (int i = 0, ticks = Ticks.count(Records.bodyLength(records, at)); i < ticks; i++) {
      long first = records.getLong(Ticks.at(run, i));
      long second = records.getLong(Ticks.at(run, i) + Long.BYTES);
      long timeNs = Ticks.baseTimeNs(records, run) + Ticks.timeOffsetNs(second);
      Instrument instrument = subscribed.get(Ticks.symbol(first));
      if (instrument != null && !BookNews.is(first) && timeNs >= fromNs && timeNs < filter.toNs()) {
        // The clocks of two venues differ, and a backtest needs its rows in order of time.
        lastNs = Math.max(lastNs, timeNs);
        firstNs = count++ == 0 ? timeNs : firstNs;
        long price = Ticks.price(first);
        csv.write(
            new @Nullable Object[] {
              Spelling.time(lastNs),
              ticker(Ticks.symbol(first), instrument),
              Spelling.of(Ticks.kind(first)),
              price == 0 ? null : instrument.pricing().decimal(price),
              price == 0 ? 0 : Ticks.size(second)
            });
      }
    }
  }

  /** Returns the name that a symbol had in its first row, unless another has taken that here. */
  private String ticker(int symbol, Instrument instrument) {
    String ticker = tickers.get(symbol);
    if (ticker == null) {
      ticker = instrument.name() + (tickers.containsValue(instrument.name()) ? "#" + symbol : "");
      tickers.put(symbol, ticker);
    }
    return ticker;
  }

  /** Says what the log has lost of them. */
  public List<String> gaps() {
    return gaps;
  }

  /** Says what was written. */
  public String extent() {
    return String.format(
        Locale.ROOT,
        "%,d ticks, from %s to %s",
        count,
        Spelling.time(firstNs),
        Spelling.time(lastNs));
  }
}
