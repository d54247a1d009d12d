package dev.twinlane.cli.fleet;

import dev.twinlane.admin.backup.LoggedRestraints;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.Restraints;
import dev.twinlane.engine.SavedState;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.RiskGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The restraints that a restore brings back: each that stands in a snapshot of the copy, or at the
 * end of its audit trail.
 */
final class CopiedRestraints {
  private static final String UNEXPLAINED_HALT = "halted when the backup was made";

  private final LoggedRestraints logged;
  private final Set<String> paused = new HashSet<>();
  private long newestPolicy;
  private final Set<String> doubted = new HashSet<>();

  /** Those that may have had a restraint, or a group, which the audit trail lacks. */
  private final Set<String> unbound = new HashSet<>();

  private final Set<String> reduceOnly = new HashSet<>();

  /** By a strategy's name or {@link Entry.Halt#ALL}, the reasons to give its halts with. */
  private final Map<String, Set<String>> halts = new HashMap<>();

  private final Set<String> underHaltOfAll = new HashSet<>();

  CopiedRestraints(LoggedRestraints logged) {
    this.logged = logged;
  }

  /** Takes in one snapshot of a strategy, and what the audit trail says of that strategy. */
  void add(Replica saved) {
    Deployment deployment = saved.deployment();
    String name = deployment.name();
    Restraints restraints = saved.ledger().restraints;
    newestPolicy = Math.max(newestPolicy, saved.ledger().shares.policy());
    boolean faulted = SavedState.exists(saved) && !saved.fault().isEmpty();
    if (restraints.awaitsResume() || faulted || deployment.retired()) {
      paused.add(name);
    }
    if (saved.ledger().shares.policy() > logged.policy().number()) {
      unbound.add(name);
    }
    if (restraints.isReduceOnly()) {
      reduceOnly.add(name);
    }
    boolean explained = false;
    for (LoggedRestraints.Stay stay : logged.staysOf(saved)) {
      explained |= addLogged(name, stay);
    }
    if (!explained && restraints.isHalted()) {
      addHalt(name, UNEXPLAINED_HALT);
    }
  }

  /** Returns whether a halt is among what the trail of one lane says. */
  private boolean addLogged(String name, LoggedRestraints.Stay stay) {
    Deployment deployment = stay.deployment();
    if (logged.hasStoppedSince(stay) || logged.isStopped(deployment.strategy())) {
      paused.add(name);
    }
    if (logged.hasGapAfter(stay)) {
      unbound.add(name);
    }
    if (logged.isDoubted(deployment.strategy())) {
      doubted.add(name);
    }
    for (String scope : List.of(Entry.Halt.ALL, name)) {
      if (logged.isReduceOnly(deployment.lane(), scope)) {
        reduceOnly.add(scope);
      }
    }
    List<Entry.Halt> standing = logged.halts(deployment.lane(), name);
    for (Entry.Halt halt : standing) {
      addHalt(halt.strategy(), "before the restore, " + halt.describe());
      if (halt.strategy().equals(Entry.Halt.ALL)) {
        underHaltOfAll.add(name);
      }
    }
    return !standing.isEmpty();
  }

  private void addHalt(String scope, String reason) {
    halts.computeIfAbsent(scope, first -> new LinkedHashSet<>()).add(reason);
  }

  boolean isPaused(String name) {
    return paused.contains(name) || doubted.contains(name) || unbound.contains(name);
  }

  /** Takes a strategy's name or {@link Entry.Halt#ALL}, as {@link #haltReasons} does. */
  boolean isReduceOnly(String scope) {
    return reduceOnly.contains(scope);
  }

  Set<String> haltReasons(String scope) {
    return halts.getOrDefault(scope, Set.of());
  }

  /**
   * Returns a line for each group. A snapshot that was copied after the audit trail can be newer.
   */
  List<String> describeGroups() {
    List<String> lines = new ArrayList<>();
    for (RiskGroup group : logged.policy().groups()) {
      lines.add(
          "Group "
              + group.name()
              + " comes back"
              + (group.lossStop().stopped() ? ", stopped for its loss." : "."));
    }
    if (newestPolicy > logged.policy().number()) {
      lines.add(
          "THE COPY LACKS THE LAST CHANGE OF GROUPS. Check twinlane groups before you lift the halt.");
    }
    return lines;
  }

  /** Returns a line for each restraint of a strategy. */
  List<String> describe(String name) {
    List<String> lines = new ArrayList<>();
    if (underHaltOfAll.contains(name)) {
      lines.add("It was under a halt of all, which comes back.");
    }
    haltReasons(name).forEach(reason -> lines.add("Its halt comes back: " + reason + "."));
    if (unbound.contains(name)) {
      lines.add(
          "Some of its restraints may be lost with a missing or damaged part of the audit trail, so it is paused until twinlane resume.");
    }
    if (paused.contains(name) || doubted.contains(name)) {
      lines.add(
          doubted.contains(name)
              ? "It was suspended, since it seemed not deterministic, and is paused until twinlane resume."
              : "It was paused, latched off, faulted or retired, and is paused until twinlane resume.");
    }
    if (isReduceOnly(name)) {
      lines.add("It was reduce-only, and stays so.");
    } else if (isReduceOnly(Entry.Halt.ALL)) {
      lines.add("It comes under reduce-only --all, which stood.");
    }
    return lines;
  }
}
