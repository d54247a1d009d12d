package dev.twinlane.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.LogNodes;
import dev.twinlane.log.MemberStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A small, sound set of evidence, for tests to change. Times are in milliseconds. */
final class Sample {
  static final long MS = 1_000_000;
  static final long NEVER = -1;
  static final long END = 9_000;

  private final Map<Table, List<String>> rows = new EnumMap<>(Table.class);
  final List<Fault> faults = new ArrayList<>();
  final List<Conditions.Member> members = new ArrayList<>();
  LogNodes logNodes = new LogNodes(2, 1);
  final Map<String, Conditions.Usage> processes =
      new HashMap<>(Map.of("witness", new Conditions.Usage(1.5, 1 << 20)));
  String name = "sample";
  String unsettled = "";

  /** At 0, P9 is not judged: the samples for other promises send late on purpose. */
  long failureTimeoutMs;

  long reportDelayMs;
  private boolean fix;
  long measureFromMs;
  long measureToMs = 20_000;
  private long position = 100;

  /** One intent. {@code cells} are those that it shares with its order, from the order ID on. */
  record Saved(String strategy, String cells) {}

  /** "maker" runs on worker 1 and trades from North; "twap" on worker 2, from South. */
  Sample() {
    add(Table.LANES, "0," + END + ",1000,3000,17000,");
    add(Table.LANES, "1," + END + ",1000,2000,19000,");
    add(Table.DAYS, "0,1,open,50,0").add(Table.DAYS, "1,1,open,50,0");
    add(Table.STRATEGIES, "maker,0,1,4096,8000,,");
    add(Table.STRATEGIES, "twap,1,2,8192,8000,,");
    for (String strategy : List.of("maker", "twap")) {
      for (long at = 1000; at <= END; at += 1000) {
        add(Table.REPLAY_HASHES, strategy + "," + at + "," + -at);
        add(Table.HASHES, strategy + ",north," + at + "," + -at);
        add(Table.HASHES, strategy + ",south," + at + "," + -at);
      }
      add(Table.POSITIONS, strategy + ",AAPL,exchange,300");
      for (String site : Words.SITES) {
        add(Table.REPLICAS, strategy + "," + site + "," + END + "," + -END + ",");
        add(Table.POSITIONS, strategy + ",AAPL," + site + ",300");
      }
    }
    for (String node : List.of("north.log", "south.log", "witness")) {
      member(node, 0, "follower", END, "").member(node, 1, "follower", END, "");
    }
    for (long atMs = 0; atMs < 30_000; atMs += 200) {
      add(Table.HEALTH, atMs * MS + ",ready,,");
    }
    grant("maker", 10, "north", -100).grant("twap", 11, "south", -100);
    trade("maker", 10, "north", 100, 102).trade("twap", 11, "south", 200, 204);
  }

  /** Makes the record so far that of a FIX venue, whose login North holds. */
  Sample atAFixVenue() {
    add(Table.BOOK, "0,maker,ID0,AAPL,0,100");
    fix = true;
    return edit(Table.EXCHANGE, ".*,fence,.*", "")
        .edit(Table.EXCHANGE, ",1[01],\\w+th,", ",0,north,")
        .add(Table.LOGINS, -100 * MS + ",logon,main,north");
  }

  /** Opens a second day in both lanes. */
  Sample secondDay(long atMs) {
    return add(Table.DAYS, "0,2,open,60," + atMs * MS).add(Table.DAYS, "1,2,open,60," + atMs * MS);
  }

  /** Logs a halt in the maker's lane, behind all that is saved so far. */
  Sample loggedHalt(String strategy, long atMs) {
    return add(Table.HALTS, "0," + strategy + "," + ++position + "," + atMs * MS);
  }

  Sample add(Table table, String row) {
    rows(table).add(row);
    return this;
  }

  /** Replaces a pattern in each row of a table, dropping rows left empty. It must occur. */
  Sample edit(Table table, String pattern, String replacement) {
    List<String> before = List.copyOf(rows(table));
    rows(table).replaceAll(row -> row.replaceAll(pattern, replacement));
    rows(table).removeIf(String::isEmpty);
    assertThat(rows(table)).isNotEqualTo(before);
    return this;
  }

  /** Gives a strategy another name, spelled as a cell, in the rows so far. */
  Sample rename(String strategy, String cell) {
    rows.values()
        .forEach(table -> table.replaceAll(row -> row.replace(strategy + ",", cell + ",")));
    return this;
  }

  /** Removes what a site would have said at the end. */
  Sample without(String site) {
    members.removeIf(member -> member.node().startsWith(site));
    return edit(Table.REPLICAS, ".*," + site + ",.*", "")
        .edit(Table.POSITIONS, ".*," + site + ",.*", "");
  }

  /** Moves lane 1 to a second log node at each site. */
  Sample twoLogNodes() {
    logNodes = new LogNodes(2, 2);
    members.removeIf(member -> member.node().endsWith(".log") && member.status().lane() == 1);
    return member("north.log2", 1, "follower", END, "").member("south.log2", 1, "leader", END, "");
  }

  Sample member(String node, int lane, String role, long commit, String halt) {
    members.removeIf(member -> member.node().equals(node) && member.status().lane() == lane);
    MemberStatus status =
        new MemberStatus(
            lane,
            role,
            1,
            1,
            commit,
            commit,
            0,
            "",
            List.of(),
            false,
            200_000,
            900_000,
            new MemberStatus.Growth(0, 0, 0, 0, 0),
            List.of());
    members.add(new Conditions.Member(node, status, halt));
    return this;
  }

  Sample grant(String strategy, long epoch, String site, long fencedMs) {
    String deployed =
        rows(Table.STRATEGIES).stream()
            .filter(row -> row.startsWith(strategy + ","))
            .findFirst()
            .orElseThrow();
    return grant(strategy, epoch, site, Integer.parseInt(deployed.split(",", -1)[2]), fencedMs);
  }

  Sample grant(String strategy, long epoch, String site, int worker, long fencedMs) {
    return add(Table.GRANTS, strategy + "," + epoch + "," + site + "," + worker)
        .fence(strategy, epoch, site, fencedMs);
  }

  Sample fence(String strategy, long epoch, String site, long atMs) {
    return add(
        Table.EXCHANGE,
        "%s,fence,%s,%s,%s,,,,,,,,,,,accepted".formatted(atMs * MS, strategy, epoch, site));
  }

  Saved save(String strategy, String cause, long causeMs, long maxAgeMs, String outcome) {
    position++;
    String cells =
        "ID%s,%s,0,new,AAPL,buy,100,1234500,%s,%s"
            .formatted(position, position, cause, causeMs * MS);
    String maxAge = maxAgeMs == NEVER ? "" : "" + maxAgeMs * MS;
    add(Table.INTENTS, String.join(",", strategy, cells, maxAge, outcome));
    return new Saved(strategy, cells);
  }

  Saved save(long causeMs, String outcome) {
    return save("maker", "tick", causeMs, 500, outcome);
  }

  Sample send(Saved intent, long epoch, String site, long atMs, String result) {
    return add(
        Table.EXCHANGE,
        "%s,order,%s,%s,%s,%s,%s"
            .formatted(atMs * MS, intent.strategy, epoch, site, intent.cells, result));
  }

  Sample trade(String strategy, long epoch, String site, long causeMs, long atMs) {
    return send(save(strategy, "tick", causeMs, 500, "accepted"), epoch, site, atMs, "accepted");
  }

  /** Has maker trade from North, under its first epoch. */
  Sample north(long causeMs, long atMs) {
    return trade("maker", 10, "north", causeMs, atMs);
  }

  /** Has an order of maker from North, or of twap from South, be refused as too late. */
  Sample late(String site, long causeMs, long atMs) {
    boolean north = site.equals("north");
    Saved intent = save(north ? "maker" : "twap", "tick", causeMs, 500, "cancelled-unsent");
    return send(intent, north ? 10 : 11, site, atMs, "too-late");
  }

  /** Has twap trade from South, under its first epoch. */
  Sample south(long causeMs, long atMs) {
    return trade("twap", 11, "south", causeMs, atMs);
  }

  Sample fault(String action, String target, long fromMs, long toMs, String... keep) {
    return fault(new Fault(action, target, "", fromMs * MS, end(toMs), List.of(keep), false, 0));
  }

  Sample cut(String target, String peer, boolean oneWay, long fromMs, long toMs) {
    return fault(new Fault("cut", target, peer, fromMs * MS, end(toMs), List.of(), oneWay, 0));
  }

  Sample delay(String target, String peer, long addMs, long fromMs, long toMs) {
    return slow("delay", target, peer, addMs, fromMs, toMs);
  }

  Sample slow(String action, String target, String peer, long addMs, long fromMs, long toMs) {
    return fault(
        new Fault(action, target, peer, fromMs * MS, end(toMs), List.of(), false, addMs * MS));
  }

  /** Adds a finding to each look in a span. */
  Sample found(String finding, String subject, long fromMs, long toMs) {
    for (long atMs = fromMs; atMs < toMs; atMs += 200) {
      add(Table.HEALTH, atMs * MS + "," + finding + "," + subject + ",");
    }
    return this;
  }

  /** Has a process wait for a core for so long before each look in a span. */
  Sample starved(String process, long waitedMs, long fromMs, long toMs) {
    for (long atMs = fromMs; atMs < toMs; atMs += 200) {
      add(Table.HEALTH, atMs * MS + ",starved," + process + "," + waitedMs * MS);
    }
    return this;
  }

  private Sample fault(Fault fault) {
    faults.add(fault);
    return this;
  }

  private static long end(long toMs) {
    return toMs == NEVER ? Fault.NEVER : toMs * MS;
  }

  Conditions conditions() {
    return new Conditions(
        name,
        1,
        20_000 * MS,
        measureFromMs * MS,
        measureToMs * MS,
        new Conditions.RoundTrips(2 * MS, 10 * MS, 20 * MS, MS, 3 * MS, 0),
        failureTimeoutMs * MS,
        reportDelayMs * MS,
        fix,
        logNodes,
        faults,
        unsettled,
        members,
        1500,
        new Conditions.IdleSync(150_000, 400_000),
        new Conditions.ShaperError(10_000, 50_000, 90_000),
        processes);
  }

  void write(Path directory) throws IOException {
    rows(Table.EXCHANGE)
        .sort(Comparator.comparingLong(row -> Long.parseLong(row.substring(0, row.indexOf(',')))));
    for (Table table : Table.values()) {
      Files.write(
          directory.resolve(table.file),
          Stream.concat(Stream.of(table.header), rows(table).stream()).toList());
    }
    Recorder.writeConditions(conditions(), directory);
  }

  Judgement judge(Path directory) throws IOException {
    write(directory);
    return Evidence.judge(directory);
  }

  private List<String> rows(Table table) {
    return rows.computeIfAbsent(table, t -> new ArrayList<>());
  }
}
