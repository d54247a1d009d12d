package dev.twinlane.cli.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.admin.backup.ClusterCopy;
import dev.twinlane.admin.backup.CopiedSymbols;
import dev.twinlane.admin.backup.LoggedRestraints;
import dev.twinlane.admin.backup.RetiredBooks;
import dev.twinlane.admin.backup.VenueBook;
import dev.twinlane.admin.client.HaltOutcome;
import dev.twinlane.admin.client.Releases;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.admin.fleet.Fleet;
import dev.twinlane.admin.fleet.GroupSpec;
import dev.twinlane.admin.fleet.Spec;
import dev.twinlane.desk.ExposureRoutes;
import dev.twinlane.desk.FleetRoutes;
import dev.twinlane.desk.HaltRoutes;
import dev.twinlane.desk.SymbolRoutes;
import dev.twinlane.desk.client.ApiClient;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.desk.client.HaltCall;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.engine.SavedState;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.PendingHalts;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.Json;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.RiskGroup;
import dev.twinlane.wire.SymbolTable;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Starts the strategies of a copied cluster in a new one, with the venue's positions. */
@Command(
    name = "restore",
    sortOptions = false,
    description = {
      "Starts the strategies of a backup in a new cluster, halted, with the venue's positions.",
      "Repeating it finishes the job."
    })
public final class RestoreCommand extends RolloutCommand {
  /** About this much state is in this process, and in its temporary directory, at a time. */
  private static final long BATCH_BYTES = 1L << 30;

  /** Half of what a desk takes in one request. */
  private static final int REQUEST_BYTES = 4 << 20;

  private static final int NAMES_A_REQUEST = 500;

  private static final String SAME_CLUSTER =
      "the copy is of this very cluster, whose old nodes could still join; move its directory"
          + " away, and let twinlane cluster configure make a new one";

  @Option(
      names = "--from",
      required = true,
      paramLabel = "DIR",
      description = "Holds workers' data directories and a log node's archive. Repeatable.")
  List<Path> roots = new ArrayList<>();

  @Option(
      names = "--positions",
      required = true,
      paramLabel = "FILE",
      description = "The venue's positions, as CSV: strategy,symbol,quantity,price.")
  Path positions = Path.of("");

  @Option(
      names = "--open-orders",
      required = true,
      paramLabel = "FILE",
      description = "The venue's open orders, as CSV: strategy,order_id. There must be none.")
  Path openOrders = Path.of("");

  @Option(
      names = "--unchecked",
      description = "Takes the newest snapshots, even if no twin has checked them.")
  boolean unchecked;

  @Option(names = "--dry-run", description = "Checks the copy against the venue, and stops.")
  boolean dryRun;

  private CopiedSymbols symbols =
      new CopiedSymbols(new SymbolNames(null), SymbolTable.EMPTY, SymbolTable.EMPTY);

  /** The latest trading day that any snapshot has seen open. */
  private long lastDay;

  private final Uploads checked = new Uploads();

  public RestoreCommand(PrintStream out) {
    super(out, "apply");
  }

  @Override
  protected int run(ApiClients desks) throws IOException {
    ClusterConfig config = ClusterFiles.read(cluster.directory);
    SymbolNames configured = new SymbolNames(config);
    VenueBook.requireNoOpenOrders(openOrders);
    ClusterCopy copy = new ClusterCopy(roots, unchecked, out::println);
    if (copy.clusterId() == config.topology().clusterId()) {
      if (!dryRun) {
        throw new BadInputException(SAME_CLUSTER);
      }
      out.println("This only checks the copy: " + SAME_CLUSTER + ".");
    }
    Set<String> named = new HashSet<>(copy.names());
    named.addAll(copy.retired());
    LoggedRestraints logged = copy.loggedRestraints();
    SymbolTable relisted = copy.relisted(logged);
    symbols = new CopiedSymbols(configured, relisted, SymbolTable.EMPTY);
    VenueBook venue = new VenueBook(positions, named, symbols.names());
    CopiedRestraints restraints = new CopiedRestraints(logged);
    List<Deployment> all = new ArrayList<>();
    for (String name : copy.names()) {
      all.add(review(copy, venue, restraints, name));
    }
    new CopiedStates(copy, relisted, true).tryStarts(all);
    List<Deployment> holders = reviewRetired(copy, venue);

    ApiClient desk = desks.best();
    if (relisted.revision() > 0) {
      SymbolTable present =
          desk.read(desk.ask("/api/symbol/changed", null, patience()), SymbolRoutes.Changed.class)
              .read();
      symbols = new CopiedSymbols(configured, relisted, present);
      if (dryRun) {
        restraints.describeGroups().forEach(out::println);
        out.printf(
            "To restore: %d, and first %d symbols that commands had listed or changed.%n",
            all.size(), relisted.instruments().size());
        return 0;
      }
      restoreSymbols(desks);
    }
    List<Spec> specs =
        all.stream().map(each -> Spec.restoring(each, each.data(), symbols::number)).toList();
    Set<String> absent = new HashSet<>();
    for (List<Spec> part : inRequests(specs)) {
      plan(desk, change(part, new Uploads()))
          .starts()
          .forEach(first -> absent.add(Deployment.fromBytes(first).name()));
    }
    List<Spec> unfinished =
        fleet(desk).stream()
            .filter(spec -> hasSavedState(spec) && copy.names().contains(spec.name()))
            .toList();
    out.printf(
        "To restore: %d. Deployed already, and left as they are: %d.%n",
        absent.size() + unfinished.size(), all.size() - absent.size() - unfinished.size());
    List<RiskGroup> groups = logged.policy().groups();
    if (dryRun || !absent.isEmpty() || !unfinished.isEmpty()) {
      restraints.describeGroups().forEach(out::println);
    } else if (!groups.isEmpty()) {
      out.println("Groups are left as they are too. Check them with twinlane groups.");
    }
    if (!groups.isEmpty() && !absent.isEmpty()) {
      restoreGroups(groups, desk);
    }
    if (dryRun) {
      return 0;
    }
    if (!holders.isEmpty()) {
      keepBooks(holders, venue, desk);
    }
    if (absent.isEmpty() && unfinished.isEmpty()) {
      printOtherHalts(List.of(), desk);
      return 0;
    }

    HaltOutcome own = halt(Entry.Halt.ALL, "restored from a backup", desks);
    print(HaltRoutes.reply(own, false));
    restrain(Entry.Halt.ALL, restraints, desks);
    finish(unfinished, restraints, desks);
    List<Deployment> batch = new ArrayList<>();
    for (Deployment deployment : all) {
      if (absent.contains(deployment.name())) {
        batch.add(deployment);
      }
      if (batch.stream().mapToLong(Deployment::stateBytes).sum() >= BATCH_BYTES) {
        start(batch, copy, restraints, desks);
        batch.clear();
      }
    }
    if (!batch.isEmpty()) {
      start(batch, copy, restraints, desks);
    }
    printOtherHalts(own.ids(), desk);
    out.println(
        "All trading is halted. Check twinlane positions, and then end the restore's own halt:");
    out.println("  twinlane lift --all --halt " + String.join(",", own.ids()));
    return 0;
  }

  private void restoreSymbols(ApiClients desks) throws IOException {
    for (Map.Entry<Integer, Instrument> one : symbols.changes(lastDay).entrySet()) {
      require(
          act(
              desks,
              "/api/symbol/restore",
              SymbolRoutes.Restore.of(one.getKey(), one.getValue(), timeoutSeconds)));
    }
  }

  /** Brings the groups back before any strategy, but for those that the new cluster has already. */
  private void restoreGroups(List<RiskGroup> saved, ApiClient desk) throws IOException {
    List<String> present =
        desk.read(desk.ask("/api/groups", null, patience()), JsonNode.class)
            .path("groups")
            .findValuesAsText("name");
    List<RiskGroup> absent =
        saved.stream().filter(group -> !present.contains(group.name())).toList();
    List<String> stopped =
        absent.stream().filter(group -> group.lossStop().stopped()).map(RiskGroup::name).toList();
    List<GroupSpec> specs =
        absent.stream().map(group -> symbols.spec(group, out::println)).toList();
    FleetRoutes.Change change =
        change(new Fleet.Target(List.of(), false, specs, stopped), null, false, new Uploads());
    if (dryRun) {
      plan(desk, change).lines().forEach(out::println);
    } else {
      require(carryOut(desk, change));
    }
  }

  private void printOtherHalts(List<String> own, ApiClient desk) throws IOException {
    Map<String, String> halts = new LinkedHashMap<>();
    for (JsonNode standing : view(desk, "/api/status").findValues("halts")) {
      standing.forEach(halt -> halts.put(halt.get("id").asText(), halt.get("text").asText()));
    }
    own.forEach(halts::remove);
    halts.forEach((id, text) -> out.println("Halt " + id + " stands, " + text));
  }

  private boolean takesTime(ApiClient desk) throws IOException {
    Releases releases = desk.read(desk.ask("/api/releases", null, patience()), Releases.class);
    return releases.version() >= SavedState.TIME_SINCE;
  }

  private JsonNode view(ApiClient desk, String route) throws IOException {
    return desk.read(
        desk.ask(route + "?fresh=true", null, patience().plus(timeout())), JsonNode.class);
  }

  private List<Spec> fleet(ApiClient desk) throws IOException {
    return desk.read(desk.ask("/api/fleet", null, patience().plus(timeout())), Fleet.Target.class)
        .strategies();
  }

  /** Brings back retired strategies that hold shares. They send nothing, so they need no halt. */
  private void keepBooks(List<Deployment> holders, VenueBook venue, ApiClient desk)
      throws IOException {
    List<String> present = view(desk, "/api/strategies").findValuesAsText("strategy");
    Path jar = Files.createTempFile("twinlane-restore", ".jar");
    try {
      Uploads uploads = new Uploads();
      String hash = uploads.jar(RetiredBooks.writeJar(jar));
      List<Spec> specs =
          holders.stream()
              .filter(one -> !present.contains(one.name()))
              .map(
                  one ->
                      Spec.restoring(
                          RetiredBooks.of(one, hash, venue.positions(one)),
                          Map.of(),
                          symbols::number))
              .toList();
      if (!specs.isEmpty()) {
        apply(specs, uploads, desk);
      }
    } finally {
      Files.delete(jar);
    }
    steer(
        "/api/retire",
        fleet(desk).stream().filter(spec -> spec.className().equals(RetiredBooks.CLASS_NAME)),
        desk);
  }

  /** Pauses or retires strategies, many in a request. Their positions stay. */
  private void steer(String route, Stream<Spec> specs, ApiClient desk) throws IOException {
    List<String> names = specs.map(Spec::name).toList();
    for (int from = 0; from < names.size(); from += NAMES_A_REQUEST) {
      String some =
          String.join(",", names.subList(from, Math.min(names.size(), from + NAMES_A_REQUEST)));
      FleetRoutes.Steer body = new FleetRoutes.Steer(some, false, true, timeoutSeconds);
      require(act(desk, route, body, patience().plus(timeout())));
    }
  }

  /** Says how a strategy's copy compares with the venue, and returns what it is to start as. */
  private Deployment review(
      ClusterCopy copy, VenueBook venue, CopiedRestraints restraints, String name)
      throws IOException {
    Replica replica = copy.open(name);
    try {
      Deployment saved = replica.deployment();
      Instant time = Instant.ofEpochSecond(replica.timeNs() / 1_000_000_000);
      out.printf(
          "%s: state of %s, when %d orders were open%s%n",
          name,
          time,
          replica.openOrderCount(),
          replica.fault().isEmpty() ? "" : " and it was faulted: " + replica.fault());
      restraints.add(replica);
      copy.openLater(name)
          .ifPresent(
              later -> {
                restraints.add(later);
                later.memory().free();
              });
      restraints.describe(name).forEach(line -> out.println("  " + line));
      venue.differences(name, replica.holdings()).forEach(line -> out.println("  " + line));
      Deployment next =
          saved.with(
              draft -> {
                draft.carry(venue.positions(saved));
                draft.data.remove(SavedState.DATA_SET);
              });
      symbols.check(saved);
      lastDay = Math.max(lastDay, replica.ledger().fields.get(ReplicaFields.Field.DAY));
      for (String hash : next.data().values()) {
        checked.dataSet(copy.files().dataSet(next, hash));
      }
      return next;
    } finally {
      replica.memory().free();
    }
  }

  /** Says how the retired strategies compare with the venue, and returns those that it lists. */
  private List<Deployment> reviewRetired(ClusterCopy copy, VenueBook venue) throws IOException {
    List<Deployment> holders = new ArrayList<>();
    for (String name : copy.retired()) {
      Replica replica = copy.open(name);
      Deployment retired = replica.deployment();
      List<String> differences = venue.differences(name, replica.holdings());
      replica.memory().free();
      if (!venue.positions(retired).isEmpty()) {
        holders.add(retired);
        out.println(name + ": retired, and keeps the venue's positions");
      } else if (!differences.isEmpty()) {
        out.println(name + ": retired, and left out, since the venue lists no position of it");
      }
      differences.forEach(line -> out.println("  " + line));
    }
    return holders;
  }

  private HaltOutcome halt(String scope, String reason, ApiClients desks) throws IOException {
    HaltRoutes.Halt halt =
        HaltRoutes.Halt.once(scope, false, PendingHalts.fitReason(reason), timeoutSeconds);
    HaltOutcome outcome = new HaltCall(halt, patience()).send(desks);
    // Nothing has traded yet, so a gateway has no orders to take back.
    if (!outcome.bindsWorkers()) {
      throw new IOException(
          "a halt is not certain, so the restore stops; give the same command again");
    }
    return outcome;
  }

  private void start(
      List<Deployment> batch, ClusterCopy copy, CopiedRestraints restraints, ApiClients desks)
      throws IOException {
    Path directory = Files.createTempDirectory("twinlane-restore");
    try {
      Uploads uploads = new Uploads();
      List<Spec> specs = new ArrayList<>();
      List<Optional<Path>> states =
          new CopiedStates(copy, symbols.names().table(), takesTime(desks.best()))
              .save(batch, directory);
      for (Deployment deployment : batch) {
        Path jar = directory.resolve(deployment.jarHash() + ".jar");
        if (Files.notExists(jar)) {
          uploads.jar(Files.write(jar, copy.files().jar(deployment)));
        }
        Map<String, String> data = new TreeMap<>(deployment.data());
        for (String hash : data.values()) {
          uploads.dataSet(copy.files().dataSet(deployment, hash));
        }
        states
            .get(specs.size())
            .ifPresent(state -> data.put(SavedState.DATA_SET, uploads.dataSet(state)));
        specs.add(Spec.restoring(deployment, data, symbols::number));
      }
      apply(specs, uploads, desks.best());
      finish(specs, restraints, desks);
    } catch (BadInputException late) {
      throw new IOException(
          "trading is halted, and not every strategy is restored: " + late.getMessage(), late);
    } finally {
      IoUtil.delete(directory.toFile(), true);
    }
  }

  /**
   * Restrains strategies as they were. Their saved states are detached last, so a repeat knows by
   * those which are unfinished.
   */
  private void finish(List<Spec> specs, CopiedRestraints restraints, ApiClients desks)
      throws IOException {
    for (Spec spec : specs) {
      restrain(spec.name(), restraints, desks);
    }
    steer(
        "/api/pause",
        specs.stream().filter(spec -> restraints.isPaused(spec.name())),
        desks.best());
    List<Spec> detached =
        specs.stream()
            .filter(RestoreCommand::hasSavedState)
            .map(spec -> spec.withoutData(SavedState.DATA_SET))
            .toList();
    if (!detached.isEmpty()) {
      apply(detached, new Uploads(), desks.best());
    }
  }

  /**
   * Brings back the halts and the reduce-only of one strategy, or those that were given for all.
   */
  private void restrain(String scope, CopiedRestraints restraints, ApiClients desks)
      throws IOException {
    for (String reason : restraints.haltReasons(scope)) {
      halt(scope, reason, desks);
    }
    if (restraints.isReduceOnly(scope)) {
      require(
          act(
              desks,
              "/api/reduce-only",
              new ExposureRoutes.ReduceOnly(scope, true, false, List.of(), timeoutSeconds)));
    }
  }

  private static boolean hasSavedState(Spec spec) {
    return spec.data() != null && spec.data().containsKey(SavedState.DATA_SET);
  }

  private static void require(int exitCode) throws IOException {
    if (exitCode != 0) {
      throw new IOException("not every strategy is restored; give the same command again");
    }
  }

  private void apply(List<Spec> specs, Uploads uploads, ApiClient desk) throws IOException {
    for (List<Spec> part : inRequests(specs)) {
      uploads.send(plan(desk, change(part, uploads)), desk, timeout());
      require(carryOut(desk, change(part, uploads)));
    }
  }

  /** A cluster can hold a larger fleet than a desk takes at once. */
  private static List<List<Spec>> inRequests(List<Spec> specs) throws IOException {
    List<List<Spec>> requests = new ArrayList<>();
    long bytes = 0;
    for (Spec spec : specs) {
      int more = Json.compact(spec).length;
      if (requests.isEmpty() || bytes + more > REQUEST_BYTES) {
        requests.add(new ArrayList<>());
        bytes = 0;
      }
      requests.get(requests.size() - 1).add(spec);
      bytes += more;
    }
    return requests;
  }

  private FleetRoutes.Change change(List<Spec> specs, Uploads uploads) {
    return change(new Fleet.Target(specs, false), null, false, uploads);
  }
}
