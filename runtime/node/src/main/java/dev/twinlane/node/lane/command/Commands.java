package dev.twinlane.node.lane.command;

import dev.twinlane.engine.Replica;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.lane.artifact.DataStore;
import dev.twinlane.node.lane.artifact.JarStore;
import dev.twinlane.node.lane.limits.PolicyCheck;
import dev.twinlane.node.lane.sequence.Appender;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.AuditEntry;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.EntryKinds;
import dev.twinlane.wire.Finalize;
import dev.twinlane.wire.Handling;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.RiskGroup;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Checks an operator's commands before they reach the log. */
public final class Commands {

  private static final Pattern OPERATOR = Pattern.compile("\\P{C}{0,64}");

  private final int workers;
  private final int lane;
  private final JarStore jars;
  private final DataStore data;

  public Commands(int workers, int lane, JarStore jars, DataStore data) {
    this.data = data;
    this.workers = workers;
    this.lane = lane;
    this.jars = jars;
  }

  /**
   * Returns the entries to log, leaving out repeats. Throws {@link BadInputException} to refuse.
   */
  public List<Entry> check(AdminMessage.Command command, LaneState state, Site here) {
    if (state.decisions.logged(command.id())) {
      return List.of();
    }
    List<Entry> entries = checkEntries(command, state, here);
    if (lane == LimitEntry.Policy.LANE) {
      GroupSplits.after(entries, state).ifPresent(entries::add);
    }
    if (command.trial() || entries.isEmpty()) {
      return List.of();
    } else if (command.id() != 0) {
      entries.add(new Entry.Commanded(command.id()));
    }
    return entries;
  }

  /**
   * Returns whether a command declares a site gone, and is not a late retry from before the site
   * came back.
   */
  public static boolean declaresGone(AdminMessage.Command command, LaneState state, Site site) {
    Entry gone = new Entry.SiteGone(site);
    return command.entries().stream()
            .map(Entry.CODEC::fromBytes)
            .anyMatch(entry -> entry instanceof Entry.SiteGone order && order.site() == site)
        && !command.trial()
        && !state.decisions.logged(command.id())
        && state.decisions.objection(gone, command.seen()).isEmpty();
  }

  private List<Entry> checkEntries(AdminMessage.Command command, LaneState state, Site here) {
    List<Entry> entries = new ArrayList<>();
    Map<Integer, Deployment> deployed = new HashMap<>();
    state.strategies().forEach(strategy -> deployed.put(strategy.number(), strategy.deployment));
    LaneRoom room = new LaneRoom(state);
    NameClaims names = new NameClaims(state);
    Set<Integer> changed = new HashSet<>();
    for (byte[] bytes : command.entries()) {
      Entry entry = Entry.CODEC.fromBytes(bytes);
      require(
          EntryKinds.of(entry).from() == Handling.Origin.OPERATOR,
          entry.getClass().getSimpleName() + " is not a command");
      String newer = state.decisions.objection(entry, command.seen()).orElse("");
      require(newer.isEmpty(), newer + AdminMessage.Command.LOOK_AGAIN);
      LaneChanges.refuseIfBetweenLanes(entry, state);
      if (entry instanceof LaneChange step) {
        require(command.entries().size() == 1, "a change of lanes is a command by itself");
        require(bytes.length <= Appender.MAX_BODY_BYTES / 2, "it is too large to change lanes");
        checkOperator(step.operator());
        if (step instanceof LaneChange.Arrive arrive
            && !deployed.containsKey(arrive.successor().strategy())) {
          checkNew(arrive.successor(), state, room);
        }
        return new ArrayList<>(LaneChanges.check(step, state));
      } else if (entry instanceof Entry.Claim claim) {
        require(
            claim.supersedes() != (lane == Entry.Claim.LANE),
            "names are claimed in lane " + Entry.Claim.LANE);
        (claim.supersedes() ? names.copy(claim) : names.grant(claim)).ifPresent(entries::add);
        continue;
      } else if (entry instanceof Entry.Deploy deploy) {
        Deployment deployment = deploy.deployment();
        Deployment earlier = deployed.putIfAbsent(deployment.strategy(), deployment);
        if (earlier != null) {
          LaneChanges.refuseIfBetweenLanes(deployment.strategy(), state);

          // It may have moved since, so a repeat may name another worker. Each attempt also draws
          // its own series of order IDs.
          require(
              deployment.isSameAs(
                  earlier.withWorker(deployment.worker()).withSeries(deployment.series())),
              earlier.name().equals(deployment.name())
                  ? earlier.name() + " is deployed already, and differs from this"
                  : "strategy number " + earlier.strategy() + " is taken by " + earlier.name());
          continue;
        }
        names.take(deployment);
        entries.addAll(state.earlyHalts.since(command.seen(), deployment.name()));
        SymbolRevisions.requireCurrent(deployment, 0, state);
        checkOperator(deploy.operator());
        checkNew(deployment, state, room);
      } else if (entry instanceof Entry.Change change) {
        require(changed.add(change.deployment().strategy()), "a command changes a strategy once");
        if (!isNew(change, state, room)) {
          continue;
        }
      } else if (entry instanceof ManualEntry manual) {
        checkOperator(manual.request().operator());
        require(changed.add(manual.strategy()), "a command changes a strategy once");
        entries.addAll(ManualCommands.check(manual, state));
        continue;
      } else if (entry instanceof Entry.ReduceOnly order) {
        require(!order.operator().isBlank(), "reduce-only needs its operator's name");
        checkOperator(order.operator());
        require(
            order.strategy().equals(Entry.Halt.ALL)
                || state.strategies().stream()
                    .anyMatch(
                        one -> order.covers(one.deployment.name()) && !one.crossing.hasLeft()),
            "no such strategy in lane " + lane);
        if (order.strategy().equals(Entry.Halt.ALL)) {
          long id = order.id() == 0 ? command.id() : order.id();
          entry = order.withId(id);
        }
      } else if (entry instanceof LimitEntry.Policy policy) {
        require(command.entries().size() == 1, "a change of groups is a command by itself");
        check(policy, state);
      } else if (entry instanceof Entry.Lift lift) {
        checkLifting(lift.operator(), bytes);
      } else if (entry instanceof Entry.EndHalts end) {
        checkLifting(end.operator(), bytes);
        entries.addAll(HaltEndings.liftings(end, state));
      } else if (entry instanceof Entry.Maintenance order) {
        checkWorker(order.isOfWitness() ? 0 : order.worker(), 0);
        MaintenanceCheck.check(order, state);
        checkOperator(order.operator());
      } else if (entry instanceof Finalize order) {
        checkOperator(order.operator());
        require(
            order.version() <= Versions.OWN.newest(),
            "the leader of lane " + lane + " still runs " + Versions.OWN.describe());
      } else if (entry instanceof Entry.Acknowledge seen) {
        checkOperator(seen.operator());
      } else if (entry instanceof Entry.Move move) {
        check(move, state);
      } else if (entry instanceof Entry.DrainWorker retire) {
        checkWorker(retire.worker(), 1);
      } else if (entry instanceof ChangeEntry.Relisted news) {
        if (!SymbolRevisions.isNew(news, state)) {
          continue;
        }
      } else if (entry instanceof ChangeEntry.Adopt adopt) {
        check(adopt, state);
      } else if (entry instanceof Entry.Rebuild rebuild) {
        require(deployed.containsKey(rebuild.strategy()), "no such strategy in lane " + lane);
      } else if (entry instanceof Entry.Handover drain) {
        checkWorker(drain.worker(), 0);
        checkOperator(drain.operator());
        checkTwins(drain, state);
      } else if (entry instanceof Entry.TakeSnapshots snapshots) {
        checkWorker(snapshots.worker(), 0);
        checkOperator(snapshots.operator());
      } else if (entry instanceof Entry.SiteGone gone) {
        require(gone.site() != here, here.label() + " is not gone: it leads lane " + lane);
        checkOperator(gone.operator());
      } else if (entry instanceof AuditEntry.Vouched vouched) {
        checkOperator(vouched.operator());
      } else {
        throw EntryKinds.unhandled(entry, Commands.class);
      }
      entries.add(entry);
    }
    return entries;
  }

  private void checkNew(Deployment deployment, LaneState state, LaneRoom room) {
    room.add(deployment);
    check(deployment);
    checkWorker(deployment.worker(), 1);
    checkOpen(deployment.worker(), state);
  }

  /** Returns false for a repeat of the last change. */
  private boolean isNew(Entry.Change change, LaneState state, LaneRoom room) {
    Deployment next = change.deployment();
    StrategyRecord strategy = state.find(next.strategy());
    if (strategy == null) {
      throw new BadInputException("no such strategy in lane " + lane);
    }
    if (strategy.changes.endWith(change)) {
      return false;
    }
    require(
        change.number() == strategy.changes.count() + 1,
        next.name()
            + " was changed meanwhile by "
            + strategy.changes.operator()
            + AdminMessage.Command.LOOK_AGAIN);
    require(!change.operator().isBlank(), "a change needs its operator's name");
    checkOperator(change.operator());
    next.checkFollows(strategy.current());
    SymbolRevisions.requireCurrent(next, strategy.current().symbols().length, state);
    room.change(strategy, next);
    if (change.action().revises()) {
      check(next);
    }
    return true;
  }

  private static void checkLifting(String operator, byte[] entry) {
    require(!operator.isBlank(), "lifting a halt needs its operator's name");
    checkOperator(operator);
    require(entry.length <= Appender.MAX_BODY_BYTES, "a lifting is too large");
  }

  private static void checkOperator(String operator) {
    require(
        OPERATOR.matcher(operator).matches(),
        "an operator's name has up to 64 printable characters");
  }

  private void check(Deployment deployment) {
    String name = "strategy " + deployment.name();
    require(deployment.lane() == lane, name + " belongs to another lane");
    require(
        deployment.strategy() >= 0 && deployment.strategy() < OrderIds.MAX_STRATEGIES,
        name + " needs a number from 0 to " + (OrderIds.MAX_STRATEGIES - 1));
    require(
        deployment.series() >= 0 && deployment.series() < OrderIds.CLUSTER_IDS,
        name + " has an impossible series of order IDs");
    require(
        Arrays.stream(deployment.symbols()).allMatch(s -> s >= 0 && s < Ticks.MAX_SYMBOLS),
        name + " needs symbols from 0 to " + (Ticks.MAX_SYMBOLS - 1));
    require(
        deployment.retired() || jars.has(deployment.jarHash()),
        name + " names a jar that was not uploaded");
    require(
        deployment.data().values().stream().allMatch(data::has),
        name + " names a data set that was not uploaded");
    long unused = Replica.memoryBytes(deployment); // refuses impossible limits and sizes
  }

  /**
   * The strategy must be halted, because the adopted outbox may hold intents that were in fact
   * sent.
   */
  private void check(ChangeEntry.Adopt order, LaneState state) {
    StrategyRecord strategy = state.find(order.strategy());
    if (strategy == null) {
      throw new BadInputException("no such strategy in lane " + lane);
    }
    String name = strategy.deployment.name();
    checkOperator(order.operator());
    require(
        !strategy.agreement.suspended().isEmpty(),
        name + " is not suspended, so there is nothing to adopt");
    require(!strategy.agreement.isAbandoned(), name + " has no replica left");
    require(strategy.hold.stands(), name + " must be halted before a replica is adopted");
    require(state.gone != order.site(), order.site().label() + " is declared gone");
  }

  private void check(LimitEntry.Policy policy, LaneState state) {
    require(lane == LimitEntry.Policy.LANE, "groups are set in lane " + LimitEntry.Policy.LANE);
    require(
        state.versionToLead() >= RiskGroup.CONVERSIONS_SINCE
            || policy.groups().stream().allMatch(group -> group.conversions().isEmpty()),
        "limits that a split has converted need the cluster's new version; run cluster finalize first");
    require(!policy.operator().isBlank(), "a change of groups needs its operator's name");
    checkOperator(policy.operator());
    PolicyCheck.requireSeen(
        state.stakes.policy, policy.number() == state.stakes.policy.number() + 1);
    PolicyCheck.check(policy);
  }

  private void check(Entry.Move move, LaneState state) {
    StrategyRecord strategy = state.find(move.strategy());
    require(strategy != null, "no such strategy in lane " + lane);
    checkWorker(move.worker(), 1);
    if (strategy != null && strategy.worker() != move.worker()) {
      checkOpen(move.worker(), state);
    }
  }

  /**
   * Refuses to hand over both twins. Their emitters would go back home, which would undo the first
   * handover.
   */
  private void checkTwins(Entry.Handover order, LaneState state) {
    Site other = order.site().other();
    for (int worker = 1; order.drained() && worker <= workers; worker++) {
      require(
          !((order.worker() == 0 || order.worker() == worker) && state.drained(other, worker)),
          Names.worker(other, worker)
              + " is handed over or in maintenance, so the emitters have nowhere to go; undo that first");
    }
  }

  private static void checkOpen(int worker, LaneState state) {
    require(!state.retired.contains(worker), "worker " + worker + " is retired");
  }

  private void checkWorker(int worker, int lowest) {
    require(
        worker >= lowest && worker <= workers,
        "there is no worker " + worker + ": each site has " + workers);
  }

  static void require(boolean condition, String refusal) {
    if (!condition) {
      throw new BadInputException(refusal);
    }
  }
}
