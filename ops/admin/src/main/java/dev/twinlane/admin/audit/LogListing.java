package dev.twinlane.admin.audit;

import dev.twinlane.admin.client.SymbolLookup;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.MalformedException;
import dev.twinlane.log.Batch;
import dev.twinlane.log.store.StoredLog;
import dev.twinlane.node.lane.feed.WitnessBatches;
import dev.twinlane.trail.Trail;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Lists the committed entries in a log's files, each tick by itself. */
public final class LogListing {
  /** Takes an entry's lane, position, term, type and own values. */
  public interface Entries {
    void take(Map<String, Object> entry) throws IOException;
  }

  private final LogDirectories directories;
  private final SymbolLookup symbols;
  private final BitSet tags = new BitSet();
  private final long from;
  private final long to;

  /**
   * Throws {@link BadInputException} at an unknown type.
   *
   * @param types none for all
   * @param from 0 for wherever the files start
   */
  public LogListing(LogDirectories directories, List<String> types, long from, long to) {
    this.directories = directories;
    this.from = from;
    this.to = to;
    symbols = directories.symbols(null);
    List<String> byTag = IntStream.range(0, 256).mapToObj(EntryView::type).toList();
    tags.set(0, byTag.size(), types.isEmpty());
    for (String type : types) {
      if (type.isEmpty() || !byTag.contains(type)) {
        List<String> known = byTag.stream().filter(name -> !name.isEmpty()).sorted().toList();
        throw new BadInputException("--type: the types are " + String.join(", ", known));
      }
      tags.set(byTag.indexOf(type));
    }
  }

  /** Lists one lane, and returns what it could not. */
  public List<String> list(int lane, Entries entries) throws IOException {
    StoredLog log = new StoredLog(Objects.requireNonNull(directories.lanes().get(lane)), lane);
    log.refresh();
    EntryView view = view(lane);
    WitnessBatches witnessBatches = new WitnessBatches();
    List<String> problems = new ArrayList<>();
    long[] next = {from == 0 ? log.firstPosition() : from};
    if (next[0] > Math.min(to, log.commitPosition())) {
      String held = "positions " + log.firstPosition() + " to " + log.commitPosition();
      return List.of(
          "lane "
              + lane
              + " has "
              + (log.commitPosition() == 0 ? "no segment" : "only " + held)
              + " here");
    }
    log.read(
        next[0],
        to,
        (batch, term) -> {
          noteGap(problems, lane, next[0], batch.firstPosition() - 1);
          next[0] = batch.lastPosition() + 1;
          try {
            Batch whole = witnessBatches.unpacked(batch);
            check(whole);
            list(whole, view, entry -> entries.take(placed(lane, term, entry)));
          } catch (MalformedException e) {
            problems.add("lane " + lane + ", at " + batch.firstPosition() + ": " + e.getMessage());
          }
          return true;
        });
    noteGap(problems, lane, next[0], Math.min(to, log.commitPosition()));
    return problems;
  }

  /** Likewise for the entries that the audit trail keeps, other than reports. */
  public List<String> listTrail(int lane, Entries entries) throws IOException {
    Trail trail =
        Audit.trailIn(
            Objects.requireNonNull(directories.lanes().get(lane)),
            directories.requireClusterId(),
            lane);
    EntryView view = new EntryView(strategy -> OrderIds.UNKNOWN_SERIES, lane, symbols);
    Trail.Visitor visitor =
        (timeNs, records, at) -> {
          long position = Records.position(records, at);
          if (tags.get(Records.tag(records, at)) && from <= position && position <= to) {
            Map<String, Object> entry = new LinkedHashMap<>(Map.of("lane", lane));
            entry.putAll(
                view.of(position, records, Records.body(at), Records.bodyLength(records, at), 0));
            entries.take(entry);
          }
        };
    List<String> problems = new ArrayList<>();
    Trail.Query query = new Trail.Query(1, new int[0], 0, 0, 0, false);
    for (long next = 1, end = 1; next <= Math.min(to, end); ) {
      Trail.Step step = trail.read(query.at(next), visitor);
      if (!step.held()) {
        noteGap(
            problems,
            lane,
            Math.max(from, next),
            Math.min(to, Math.min(step.end(), step.next() - 1)));
      }
      next = step.next();
      end = step.end();
    }
    return problems;
  }

  /**
   * The deployments that name series and instruments may lie before the listing, or only in the
   * trail.
   */
  private EntryView view(int lane) {
    int clusterId = directories.clusterId();
    if (clusterId >= 0 && (tags.get(Report.TAG) || tags.get(Ticks.TAG))) {
      Trail trail =
          Audit.trailIn(Objects.requireNonNull(directories.lanes().get(lane)), clusterId, lane);
      try {
        LaneIndex empty = new LaneIndex(clusterId, lane, symbols);
        LaneIndex index = new LaneReader(empty, List.of(trail), Coverage.OF_FILES).index;
        return new EntryView(index::series, lane, index.symbols);
      } catch (IOException | MalformedException damaged) {
        // What is left of the log must still be listed.
      }
    }
    return new EntryView(strategy -> OrderIds.UNKNOWN_SERIES, lane, symbols);
  }

  /** Throws {@link MalformedException} unless a batch's records can be read and fill its range. */
  static void check(Batch batch) {
    DirectBuffer records = batch.buffer();
    int end = batch.offset() + batch.length();
    long next = batch.length() == 0 ? batch.lastPosition() + 1 : batch.firstPosition();
    for (int at = batch.offset(); at < end; at += Records.length(records, at)) {
      int length = end - at > Records.HEADER_BYTES ? Records.bodyLength(records, at) : 0;
      MalformedException.check(
          length > 0 && length <= end - Records.body(at), "a record has a wrong length");
      MalformedException.check(Records.position(records, at) == next, "a record is out of place");
      switch (Records.tag(records, at)) {
        case Ticks.TAG ->
            MalformedException.check(
                Ticks.at(0, Ticks.count(length)) == length, "a run of ticks has a wrong length");
        case Report.TAG -> new Report().read(records, Records.body(at), length);
        default -> Records.entry(records, at);
      }
      next += positions(records, at);
    }
    MalformedException.check(next == batch.lastPosition() + 1, "its records do not fill it");
  }

  private void list(Batch batch, EntryView view, Entries entries) throws IOException {
    if (batch.length() == 0 && tags.get(0)) {
      entries.take(Map.of("position", batch.firstPosition(), "type", "new-leader"));
    }
    DirectBuffer records = batch.buffer();
    int end = batch.offset() + batch.length();
    for (int at = batch.offset(); at < end; at += Records.length(records, at)) {
      int count = tags.get(Records.tag(records, at)) ? positions(records, at) : 0;
      for (int i = 0; i < count; i++) {
        long position = Records.position(records, at) + i;
        if (from <= position && position <= to) {
          entries.take(
              view.of(position, records, Records.body(at), Records.bodyLength(records, at), i));
        }
      }
    }
  }

  private static int positions(DirectBuffer records, int at) {
    return Records.tag(records, at) == Ticks.TAG ? Ticks.count(Records.bodyLength(records, at)) : 1;
  }

  private static Map<String, Object> placed(int lane, long term, Map<String, Object> entry) {
    Map<String, Object> placed = new LinkedHashMap<>();
    placed.put("lane", lane);
    placed.put("position", entry.get("position"));
    placed.put("term", term);
    placed.putAll(entry);
    return placed;
  }

  private static void noteGap(List<String> problems, int lane, long first, long last) {
    if (first <= last) {
      problems.add(
          "lane " + lane + " has no sound copy of positions " + first + " to " + last + " here");
    }
  }
}
