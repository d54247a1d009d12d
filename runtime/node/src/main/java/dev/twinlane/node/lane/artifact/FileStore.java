package dev.twinlane.node.lane.artifact;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Background;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.log.store.Archive;
import dev.twinlane.log.store.ReadBackPass;
import dev.twinlane.node.link.ArtifactClient;
import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Files of one kind that entries name by hash. Those that it lacks come from the other site. */
public abstract class FileStore implements Agent, LinkHandler, ArtifactSweeper.Shelf {
  static final int MAX_READS = 64;
  private static final long PAUSE_NS = 5_000_000_000L;

  final Disk disk;
  final Background background;
  final ArtifactSweeper sweeper;
  final Set<String> stored = new HashSet<>();
  final ArtifactRelay relay;
  private final Environment environment;
  private final String prefix;
  private final FileCheck check;
  private final ReadBackPass pass = new ReadBackPass();

  /** What was stored and then found missing or damaged, until a sound copy is here again. */
  private final Set<String> lost = new HashSet<>();

  /** Whether the last try to list the directory failed. No file counts meanwhile. */
  private boolean away;

  private long fetchAtNs;
  private long lookAtNs;
  private boolean looking;
  private boolean newPass;

  FileStore(
      Environment environment,
      String thread,
      String prefix,
      int contentAt,
      ArtifactRelay relay,
      ArtifactSweeper sweeper) {
    this.environment = environment;
    // Not the data disk: a log counts as recovered before it knows which files it has to get back.
    disk = environment.archive();
    background = environment.bulkBackground(thread);
    this.prefix = prefix;
    check = new FileCheck(disk, prefix, contentAt);
    this.relay = relay;
    this.sweeper = sweeper;
    try {
      disk.list().stream()
          .filter(name -> name.startsWith(prefix))
          .forEach(name -> stored.add(name.substring(prefix.length())));
    } catch (IOException e) {
      away = true;
    }
  }

  /** Returns the client of the other site's store. */
  abstract ArtifactClient peer();

  @Override
  public final long poll(long nowNs) {
    if (!looking && nowNs >= lookAtNs) {
      looking = true;
      boolean anew = newPass || !lost.isEmpty();
      newPass = false;
      ReadBackPass.Step step = pass.next();
      background.submit(() -> check.look(anew, step), found -> onLooked(step, found));
    }
    return Math.min(relay.poll(nowNs), nowNs < fetchAtNs ? fetchAtNs : peer().poll(nowNs));
  }

  @Override
  public final void onOpen(Link link) {
    relay.admit(link);
  }

  @Override
  public final void onClose(Link link) {
    relay.forget(link);
  }

  /** Leaves the way between the sites alone for a while, since the archive takes nothing. */
  final void pauseFetching() {
    fetchAtNs = environment.nowNs() + PAUSE_NS;
  }

  /** Has the files looked at now, and read back. */
  public final void lookAgain() {
    pass.ask(environment.nowNs());
    lookAtNs = 0;
  }

  /** Returns whether some of them are still to be read. */
  final boolean readingBack() {
    return pass.underWay();
  }

  private void onLooked(ReadBackPass.Step step, Optional<FileCheck.Findings> look) {
    long nowNs = environment.nowNs();
    looking = false;
    if (look.isEmpty()) {
      lookAtNs = nowNs + Archive.lookIntervalNs(0);
      pass.onFailure(nowNs);
      onAway();
      return;
    }
    FileCheck.Findings found = look.get();
    pass.onStep(step, found.unread().size(), nowNs);
    lookAtNs =
        nowNs + (pass.underWay() ? ReadBackPass.PAUSE_NS : Archive.lookIntervalNs(found.files()));
    onFound(found);
  }

  private void onAway() {
    away = true;
    Set<String> unseen = new TreeSet<>(stored);
    stored.clear();
    unseen.forEach(this::need);
  }

  /** Files are written on the thread that looks, so all that is stored was there by then. */
  private void onFound(FileCheck.Findings found) {
    if (away) {
      away = false;
      newPass = true;
      found.present().stream().filter(hash -> !lost.contains(hash)).forEach(this::onStored);
    }
    for (String hash : new TreeSet<>(stored)) {
      if (!found.present().contains(hash) || found.spoiled().contains(hash)) {
        environment.alarm(
            prefix + hash + " is missing or damaged; fetching it from the other site");
        lose(hash);
      }
    }
    found.sound().stream().filter(lost::contains).forEach(this::onStored);
  }

  final void onStored(String hash) {
    stored.add(hash);
    lost.remove(hash);
    peer().forget(hash);
  }

  /** The file stays until a sound copy, from the other site or an operator, replaces it. */
  final void lose(String hash) {
    if (has(hash)) {
      doubt(hash);
      need(hash);
    }
  }

  /** Stops counting a file until it has been read back or replaced. */
  final void doubt(String hash) {
    stored.remove(hash);
    lost.add(hash);
  }

  public final boolean has(String hash) {
    return stored.contains(hash);
  }

  @Override
  public final void need(String hash) {
    sweeper.onNamed(hash);
    if (!has(hash)) {
      peer().want(hash);
    }
  }

  @Override
  public Set<String> hashes() {
    return stored;
  }

  @Override
  public final void delete(String hash) {
    stored.remove(hash);
    background.submit(
        () -> {
          try {
            disk.delete(prefix + hash);
            disk.sync();
          } catch (IOException readOnly) {
            // The next start finds it again.
          }
          return hash;
        },
        deleted -> {});
  }
}
