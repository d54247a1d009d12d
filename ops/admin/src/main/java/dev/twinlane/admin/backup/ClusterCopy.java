package dev.twinlane.admin.backup;

import dev.twinlane.admin.audit.LogDirectories;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.DeploymentRecord;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.host.Failures;
import dev.twinlane.host.ReadOnlyDisk;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.MalformedException;
import dev.twinlane.node.admin.PendingHalts;
import dev.twinlane.state.Memory;
import dev.twinlane.state.snapshot.StoredSnapshot;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.SymbolTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The snapshots, jars and data sets anywhere under some directories. It never writes there. */
public final class ClusterCopy {
  private final CopiedFiles files;
  private final Map<String, Found> byName = new TreeMap<>();

  private final Map<String, Found> retired = new TreeMap<>();

  private final Consumer<String> notes;

  /** {@code newest} is the last sound snapshot, which may be later than the one to start from. */
  private record Found(StoredSnapshot snapshot, Deployment deployment, StoredSnapshot newest) {}

  /**
   * {@code notes} hears of each snapshot that is damaged or unchecked.
   *
   * @param takesUnchecked whether a snapshot that no twin has checked goes before an older one that
   *     one has
   */
  public ClusterCopy(List<Path> roots, boolean takesUnchecked, Consumer<String> notes)
      throws IOException {
    this(new CopiedFiles(roots), takesUnchecked, notes);
  }

  ClusterCopy(CopiedFiles files, boolean takesUnchecked, Consumer<String> notes)
      throws IOException {
    this.files = files;
    this.notes = notes;
    List<StoredSnapshot> snapshots = new ArrayList<>();
    Map<Integer, List<StoredSnapshot>> byNumber = new TreeMap<>();
    for (Path directory : files.directories) {
      snapshots.addAll(
          StoredSnapshot.list(
              new ReadOnlyDisk(directory),
              (file, strategy) -> {
                notes.accept("Passed over: " + file + " has a damaged header");
                byNumber.put(strategy, new ArrayList<>());
              }));
    }
    if (snapshots.stream().map(StoredSnapshot::clusterId).distinct().count() > 1) {
      throw new BadInputException("the copy holds snapshots of more than one cluster");
    }
    snapshots.sort(
        Comparator.comparingLong(StoredSnapshot::position)
            .thenComparing(StoredSnapshot::trusted)
            .reversed());
    snapshots.forEach(
        one -> byNumber.computeIfAbsent(one.strategy(), any -> new ArrayList<>()).add(one));
    for (Map.Entry<Integer, List<StoredSnapshot>> ofOne : byNumber.entrySet()) {
      choose(ofOne.getKey(), ofOne.getValue(), takesUnchecked);
    }
    if (byName.isEmpty()) {
      throw new BadInputException("the copy holds no snapshot of a strategy that is not retired");
    }
  }

  private void choose(int strategy, List<StoredSnapshot> newestFirst, boolean takesUnchecked)
      throws IOException {
    Found newest =
        firstSound(newestFirst)
            .orElseThrow(
                () ->
                    new BadInputException(
                        "every snapshot of strategy %d in the copy is damaged; add another copy, or delete them"
                            .formatted(strategy)));
    // One that has changed lanes is in the copy under each of its numbers, and the last counts.
    byName.remove(newest.deployment.name());
    retired.remove(newest.deployment.name());
    if (newest.deployment.retired()) {
      retired.put(newest.deployment.name(), newest);
      return;
    }
    Found taken = newest;
    if (!newest.snapshot.trusted()) {
      List<StoredSnapshot> checked =
          newestFirst.stream()
              .skip(newestFirst.indexOf(newest.snapshot))
              .filter(one -> one.trusted() && !takesUnchecked)
              .toList();
      Optional<Found> older = firstSound(checked);
      taken =
          older.map(one -> new Found(one.snapshot, one.deployment, newest.snapshot)).orElse(newest);
      notes.accept(
          older.isEmpty()
              ? "Taken: " + newest.snapshot + ", which no twin has checked"
              : "Passed over: %s, which no twin has checked, for the earlier %s. --unchecked takes the later one"
                  .formatted(newest.snapshot, taken.snapshot));
    }
    byName.put(taken.deployment.name(), taken);
  }

  /** Only a header has a checksum of its own, so a name counts once the whole image is sound. */
  private Optional<Found> firstSound(List<StoredSnapshot> snapshots) throws IOException {
    for (StoredSnapshot snapshot : snapshots) {
      try {
        Memory memory = snapshot.read();
        Deployment deployment = DeploymentRecord.read(memory);
        memory.free();
        return Optional.of(new Found(snapshot, deployment, snapshot));
      } catch (MalformedException e) {
        notes.accept("Passed over: " + e.getMessage());
      }
    }
    return Optional.empty();
  }

  /** Reads the audit trail. A copy whose trail is missing or damaged can still be restored. */
  public LoggedRestraints loggedRestraints() throws IOException {
    LoggedRestraints restraints = new LoggedRestraints();
    for (Path directory : files.directories) {
      if (Files.isRegularFile(directory.resolve(PendingHalts.FILE))) {
        PendingHalts.storedOn(new ReadOnlyDisk(directory))
            .ifPresentOrElse(
                restraints::addLatched,
                () ->
                    notes.accept(
                        "A halt that was not yet logged may be lost, since this is damaged: "
                            + directory.resolve(PendingHalts.FILE)));
      }
    }
    try {
      restraints.read(new LogDirectories(files.directories), clusterId());
    } catch (IOException | BadInputException | MalformedException e) {
      notes.accept(
          "Restraints that were given after the snapshots may be lost: " + Failures.reason(e));
    }
    return restraints;
  }

  /**
   * Returns the symbols that commands had listed or changed, as far as strategies or groups had
   * them.
   */
  public SymbolTable relisted(LoggedRestraints logged) {
    Map<Integer, Instrument> all = new TreeMap<>(logged.symbolsOfGroups());
    SymbolTable held = SymbolTable.EMPTY;
    for (Deployment saved : deployments()) {
      Map<Integer, Instrument> own = new TreeMap<>(saved.instrumentsBySymbol());
      own.replaceAll(logged::latest);
      held = held.plus(new SymbolTable(own).after(0));
      Arrays.stream(saved.symbols()).forEach(all::remove);
    }
    all.putAll(held.instruments());
    return new SymbolTable(all);
  }

  public int clusterId() {
    return byName.values().iterator().next().snapshot.clusterId();
  }

  /** Returns the strategies that have a snapshot and are not retired, in order. */
  public Set<String> names() {
    return byName.keySet();
  }

  /** Returns the retired strategies, in order. */
  public Set<String> retired() {
    return retired.keySet();
  }

  /**
   * Returns a strategy as the snapshot to start from has it. It has books and state but no code.
   * The caller frees its memory.
   */
  public Replica open(String name) throws IOException {
    return open(found(name).snapshot);
  }

  /** Likewise for an unchecked snapshot that was passed over, if there is one. */
  public Optional<Replica> openLater(String name) throws IOException {
    Found found = found(name);
    return found.newest.equals(found.snapshot) ? Optional.empty() : Optional.of(open(found.newest));
  }

  private Found found(String name) {
    return Objects.requireNonNull(byName.getOrDefault(name, retired.get(name)));
  }

  private static Replica open(StoredSnapshot snapshot) throws IOException {
    Memory memory = snapshot.read();
    Strategy none = Artifacts.NONE.code().get();
    return Replica.resume(DeploymentRecord.read(memory), snapshot.position(), none, memory);
  }

  Deployment deployment(String name) {
    return found(name).deployment;
  }

  /** Returns what each strategy is in the snapshot to start from, the retired ones too. */
  public List<Deployment> deployments() {
    return Stream.concat(names().stream(), retired().stream()).map(this::deployment).toList();
  }

  public CopiedFiles files() {
    return files;
  }
}
