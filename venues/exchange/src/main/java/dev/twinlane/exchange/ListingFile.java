package dev.twinlane.exchange;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.market.Market;
import dev.twinlane.market.Relistings;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.SymbolTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The changes that operators have made to the symbols. Like the journal, it has a copy on each
 * disk. Changes are rare, so the exchange waits for the disks.
 */
final class ListingFile {
  private static final String NAME = "symbols";
  private static final Codec<Saved> CODEC = Codec.of(Saved.class);

  record Saved(List<Relistings.Change> changes) {}

  final Relistings ticks;
  private final List<Disk> disks;
  private final List<Relistings.Change> changes = new ArrayList<>();
  private final TreeMap<Integer, Instrument> latest = new TreeMap<>();
  private final int configured;

  ListingFile(Environment environment, Market market) {
    ticks = new Relistings(market);
    disks = List.of(environment.disk(), environment.archive());
    configured = market.symbolCount();
    List<Relistings.Change> longest = List.of();
    for (Disk disk : disks) {
      try {
        List<Relistings.Change> copy =
            SmallFiles.read(disk, NAME)
                .map(bytes -> CODEC.fromBytes(bytes).changes)
                .orElse(List.of());
        longest = copy.size() > longest.size() ? copy : longest;
      } catch (IOException e) {
        environment.alarm("a copy of the table of symbols cannot be read: " + e.getMessage());
      }
    }
    longest.forEach(this::take);
  }

  SymbolTable table() {
    return new SymbolTable(latest);
  }

  /** Returns a number above that of every symbol. */
  int symbolsEnd() {
    return Math.max(configured, latest.isEmpty() ? 0 : latest.lastKey() + 1);
  }

  /** Stores a change, and then makes it. Returns why neither disk took it, or empty. */
  String add(Relistings.Change change) {
    byte[] bytes =
        CODEC.toBytes(new Saved(Stream.concat(changes.stream(), Stream.of(change)).toList()));
    List<String> failures = new ArrayList<>();
    for (Disk disk : disks) {
      try {
        SmallFiles.write(disk, NAME, bytes);
      } catch (IOException e) {
        failures.add(String.valueOf(e.getMessage()));
      }
    }
    if (failures.size() == disks.size()) {
      return "the exchange cannot store it: " + String.join("; ", failures);
    }
    take(change);
    return "";
  }

  private void take(Relistings.Change change) {
    changes.add(change);
    ticks.add(change);
    latest.put(change.symbol(), change.instrument());
  }
}
