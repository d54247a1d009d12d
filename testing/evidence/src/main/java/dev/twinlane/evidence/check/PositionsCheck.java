package dev.twinlane.evidence.check;

import dev.twinlane.evidence.MajorityReach;
import dev.twinlane.evidence.Replayed;
import dev.twinlane.evidence.Row;
import dev.twinlane.evidence.Table;
import dev.twinlane.evidence.Words;
import dev.twinlane.io.Names;
import dev.twinlane.output.Spelling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** P8: every live site books the positions that the exchange does. */
public final class PositionsCheck extends Check {
  private static final List<String> SOURCES =
      Stream.concat(Stream.of(Names.EXCHANGE), Words.SITES.stream()).toList();

  private record Held(long position, String place) {}

  private final Replayed log;
  private final MajorityReach reach;

  /** By strategy, symbol and source. */
  private final List<Map<String, Map<String, Held>>> books = new ArrayList<>();

  private long compared;
  private long open;

  public PositionsCheck(Path directory, Replayed log, MajorityReach reach) throws IOException {
    super(Promise.P8);
    this.log = log;
    this.reach = reach;
    log.strategies.forEach(strategy -> books.add(new LinkedHashMap<>()));
    Row.readSome(directory, Table.POSITIONS, this::add);
  }

  private void add(Row row) {
    Map<String, Held> bySource =
        books
            .get(log.strategy(row).index())
            .computeIfAbsent(row.text("symbol"), s -> new TreeMap<>());
    Held held = new Held(row.number("position"), row.place());
    if (bySource.put(row.choice("source", SOURCES), held) != null) {
      throw row.malformed("it repeats an earlier row's strategy, symbol and source");
    }
  }

  @Override
  String conclude() {
    BitSet traded = new BitSet();
    log.intents.forEach(intent -> traded.set(intent.strategy().index()));
    for (Replayed.Deployed strategy : log.strategies) {
      Map<String, Map<String, Held>> book = books.get(strategy.index());
      if (book.isEmpty() && traded.get(strategy.index())) {
        breach(Table.POSITIONS.file, strategy.name() + " traded, but has no positions");
      }
      book.forEach((symbol, bySource) -> compare(strategy, symbol, bySource));
    }
    return Spelling.count(compared)
        + " positions at the live sites equal the exchange's, "
        + Spelling.count(open)
        + " of them not zero";
  }

  private void compare(Replayed.Deployed strategy, String symbol, Map<String, Held> bySource) {
    String what = strategy.name() + " in " + symbol;
    Held truth = bySource.get(Names.EXCHANGE);
    if (truth == null) {
      breach(Table.POSITIONS.file, "the position of " + what + " is missing for the exchange");
      return;
    }
    for (String missing : reach.missing(strategy, site -> bySource.containsKey(site.label()))) {
      breach(Table.POSITIONS.file, "the position of " + what + " is missing for " + missing);
    }
    for (String site : Words.SITES) {
      Held held = bySource.get(site);
      if (held != null) {
        compared++;
        open += held.position == 0 ? 0 : 1;
        if (held.position != truth.position) {
          breach(
              held.place,
              site
                  + " has "
                  + held.position
                  + " for "
                  + what
                  + ", but the exchange has "
                  + truth.position);
        }
      }
    }
  }
}
