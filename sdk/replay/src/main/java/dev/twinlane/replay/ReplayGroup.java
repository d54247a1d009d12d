package dev.twinlane.replay;

import dev.twinlane.engine.Replayer;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A share of one lane's strategies, replayed together. One thread uses it at a time. */
public final class ReplayGroup implements Replayer.Listener {
  /** A fresh replica, and what it has produced that is not written yet. */
  public record Member(Replica replica, IntentLedger intents, Map<Long, Long> hashByPosition) {}

  /** A position other than a checkpoint at which a strategy's hash is wanted. */
  public record Probe(int strategy, long position) {}

  private static final int CHANGE_TAG = Entry.CODEC.tagOf(Entry.Change.class);
  private static final int DEPLOY_TAG = Entry.CODEC.tagOf(Entry.Deploy.class);

  private final Map<Integer, Member> members = new TreeMap<>();
  private final IntPredicate owns;
  private final Function<Deployment, Artifacts> code;
  private final ArrayDeque<Probe> probes;
  private @Nullable Replayer replayer;
  private Replayer.Listener watcher = new Replayer.Listener() {};
  private long position;
  private long deliveries;

  /**
   * Starts before the log's first entry.
   *
   * @param probes sorted by position
   */
  public ReplayGroup(IntPredicate owns, Function<Deployment, Artifacts> code, List<Probe> probes) {
    this.owns = owns;
    this.code = code;
    this.probes = new ArrayDeque<>(probes);
  }

  public Collection<Member> members() {
    return members.values();
  }

  /** Has another listener hear of intents and their outcomes too. */
  void watch(Replayer.Listener listener) {
    watcher = listener;
  }

  /** Takes in a replica that was started or restored elsewhere, before any record is applied. */
  void add(Replica replica) {
    IntentLedger intents = new IntentLedger();
    Order order = new Order();
    for (long id = 0; replica.outbox().next(id, order); id = order.id) {
      intents.onIntent(order);
    }
    members.put(replica.strategy(), new Member(replica, intents, new TreeMap<>()));
  }

  public void apply(DirectBuffer records, int length) {
    for (int record = 0; record < length; record += Records.length(records, record)) {
      long first = Records.position(records, record);
      probeUpTo(first - 1);
      int tag = Records.tag(records, record);
      if (tag == DEPLOY_TAG) {
        deploy(((Entry.Deploy) Records.entry(records, record)).deployment(), first);
      } else if (!members.isEmpty()) {
        if (replayer == null) {
          replayer = new Replayer(members().stream().map(Member::replica).toList(), this);
        }
        replayer.apply(records, record);
        if (tag == CHANGE_TAG) {
          members.replaceAll((strategy, member) -> revise(member, first));
        }
      }
      position = tag == Ticks.TAG ? first + tickCount(records, record) - 1 : first;
    }
  }

  public static int tickCount(DirectBuffer records, int record) {
    return Ticks.count(Records.bodyLength(records, record));
  }

  /** Ends the replay, and returns how many ticks it handed to strategies. */
  public long finish(long endPosition) {
    probeUpTo(endPosition);
    dropReplayer(endPosition);
    return deliveries;
  }

  private void deploy(Deployment deployment, long at) {
    int strategy = deployment.strategy();
    if (owns.test(strategy) && !members.containsKey(strategy)) {
      dropReplayer(at);
      Artifacts artifacts = code.apply(deployment);
      Replica replica = Replica.start(deployment, at, artifacts.code().get(), artifacts.data());
      members.put(strategy, new Member(replica, new IntentLedger(), new TreeMap<>()));
    }
  }

  private Member revise(Member member, long at) {
    Replica old = member.replica;
    Entry.Change change = old.stoppedBy().orElse(null);
    if (change == null) {
      return member;
    }
    dropReplayer(at);
    Replica next = revise(old, code.apply(change.deployment()));
    return new Member(next, member.intents, member.hashByPosition);
  }

  /** Makes the change that a replica is stopped by, and frees a memory that is left over. */
  static Replica revise(Replica old, Artifacts artifacts) {
    Memory memory = old.memory();
    Replica next = old.revise(artifacts);
    if (!memory.equals(next.memory())) {
      memory.free();
    }
    return next;
  }

  private void dropReplayer(long at) {
    if (replayer != null) {
      replayer.advanceTo(at);
      deliveries += replayer.deliveries();
      replayer = null;
    }
  }

  // A probe inside a run of ticks gets no hash: that replica had not settled.
  private void probeUpTo(long last) {
    while (!probes.isEmpty() && probes.getFirst().position() <= last) {
      Probe probe = probes.removeFirst();
      Member member = members.get(probe.strategy());
      if (member != null && probe.position() >= position) {
        member.hashByPosition.put(probe.position(), member.replica.hash());
      }
    }
  }

  @Override
  public void onIntent(Replica replica, Order order) {
    member(replica).intents.onIntent(order);
    watcher.onIntent(replica, order);
  }

  @Override
  public void onOutcome(Replica replica, Order order, Report.Type outcome) {
    member(replica).intents.onOutcome(order.id, outcome);
    watcher.onOutcome(replica, order, outcome);
  }

  @Override
  public void onCheckpoint(long at) {
    members().forEach(member -> member.hashByPosition.put(at, member.replica.hash()));
  }

  private Member member(Replica replica) {
    return Objects.requireNonNull(members.get(replica.strategy()));
  }
}
