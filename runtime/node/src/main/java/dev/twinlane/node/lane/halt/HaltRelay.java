package dev.twinlane.node.lane.halt;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Names;
import dev.twinlane.node.admin.HaltMessage;
import dev.twinlane.node.admin.HaltMessage.HaltStage;
import dev.twinlane.node.admin.HaltMessage.Latched;
import dev.twinlane.node.admin.PendingHalts;
import dev.twinlane.node.lane.state.Halts;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.node.link.Control;
import dev.twinlane.node.link.HaltCourier;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Entry.Halt;
import dev.twinlane.wire.LaneChange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/**
 * Keeps a halt at a log node until it is logged, and hands it to the site's workers, so that it
 * holds for one that was down or has lost its disk. It also sends it round by the witness.
 */
public final class HaltRelay implements LinkHandler {
  private static final int MOST_A_ROUND = 64;

  /** Workers hear of so many of the latest halts unasked. */
  private static final int MOST_TOLD = 1024;

  private static final int HALT_TAG = Entry.CODEC.tagOf(Halt.class);

  private final int lane;
  private final Dialer witness;
  private final PendingHalts latches;
  private final Supplier<LaneState> state;
  private final Consumer<Control> workers;
  private final Consumer<Halt> proposer;
  private final long repeatNs;

  /** Halts that the other site has logged. They stay latched until this one reads them. */
  private final Set<Halt> loggedElsewhere = new HashSet<>();

  private List<Long> logged = List.of();
  private long repeatAtNs;

  public HaltRelay(
      Environment environment,
      int lane,
      long repeatNs,
      Supplier<LaneState> state,
      Consumer<Control> workers,
      Consumer<Halt> proposer) {
    latches = new PendingHalts(environment);
    this.lane = lane;
    witness = new Dialer(environment, Names.WITNESS, HaltCourier.SERVICE, this);
    this.repeatNs = repeatNs;
    this.state = state;
    this.workers = workers;
    this.proposer = proposer;
  }

  public void onRequest(HaltMessage.Latch request, boolean leads, Consumer<Latched> answer) {
    Halt halt = request.halt();
    PendingHalts.check(halt);
    if (!knows(halt) && !request.anyName()) {
      answer.accept(new Latched(HaltStage.IGNORED, false, leads, false, ""));
    } else if (isLogged(halt)) {
      answer.accept(latched(halt, leads, ""));
    } else {
      latch(halt);
      latches.save(problem -> answer.accept(latched(halt, leads, problem)));
    }
  }

  private Latched latched(Halt halt, boolean leads, String problem) {
    boolean leaving =
        state.get().version() >= LaneChange.FOLLOWED_SINCE && knows(halt) && hasLeft(halt);
    return new Latched(stage(halt), knows(halt), leads, false, problem, 0, leaving);
  }

  private boolean knows(Halt halt) {
    return halt.strategy().equals(Halt.ALL) || named(halt.strategy()).findAny().isPresent();
  }

  /** Returns whether the one strategy that a halt names has gone on to another lane. */
  private boolean hasLeft(Halt halt) {
    return state.get().strategies().stream()
        .filter(strategy -> strategy.deployment.name().equals(halt.strategy()))
        .map(strategy -> strategy.crossing.hasLeft())
        .reduce(Boolean::logicalAnd)
        .orElse(false);
  }

  public HaltMessage.Freed freed(String name) {
    return new HaltMessage.Freed(
        named(name)
            .filter(strategy -> !strategy.hold.stands())
            .mapToLong(strategy -> strategy.hold.position())
            .min()
            .orElse(HaltMessage.Freed.NONE));
  }

  /**
   * Takes up a halt that a worker proposes, since it may have reached nobody else. A worker that
   * was away may not have heard that the log holds it.
   */
  public void onProposal(DirectBuffer buffer, int offset, int length) {
    if (Codec.tag(buffer, offset) != HALT_TAG) {
      return;
    }
    Halt halt = (Halt) Entry.CODEC.decode(buffer, offset, length);
    if (latches.isLogged(halt)) {
      workers.accept(new Control.HaltsLogged(List.of(halt.id())));
    } else if (!latches.full() && latch(halt)) {
      latches.save(problem -> {});
    }
  }

  /** Call it once the workers have been sent the standings that go with {@code halts}. */
  public void onLogged(Halts halts) {
    List<Long> ids = halts.ids();
    int known = ids.size();
    while (known > 0 && !latches.isLogged(ids.get(known - 1))) {
      known--;
    }
    latches.onLogged(ids.subList(known, ids.size()));
    logged = ids.subList(Math.max(0, ids.size() - MOST_TOLD), ids.size());
    loggedElsewhere.removeIf(latches::isLogged);
    workers.accept(new Control.HaltsLogged(logged));
  }

  /** Returns what a worker must hear after its standings, and before any renewal. */
  public List<Control> briefing() {
    List<Control> messages = new ArrayList<>(List.of(new Control.HaltsLogged(logged)));
    latches.pending().forEach(halt -> messages.add(new Control.Latch(halt)));
    return messages;
  }

  public long poll(long nowNs) {
    long dialAtNs = witness.poll(nowNs);
    if (latches.pending().isEmpty()) {
      return dialAtNs;
    }
    if (nowNs >= repeatAtNs) {
      repeatAtNs = nowNs + repeatNs;
      latches.pending().stream()
          .filter(halt -> !isLogged(halt))
          .limit(MOST_A_ROUND)
          .forEach(this::offer);
    }
    return Math.min(repeatAtNs, dialAtNs);
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    HaltCourier.Parcel parcel = HaltCourier.CODEC.decode(buffer, offset, length);
    Halt halt = parcel.halt();
    if (parcel.lane() != lane) {
      return;
    }
    if (parcel.logged()) {
      if (latches.pending().contains(halt)) {
        loggedElsewhere.add(halt);
      }
    } else if (!latches.isLogged(halt)) {
      proposer.accept(halt);
    } else if (stands(halt) && !hasLeft(halt)) {
      HaltCourier.send(link, new HaltCourier.Parcel(lane, halt, true));
    }
  }

  private boolean latch(Halt halt) {
    boolean fresh = latches.add(halt);
    if (fresh) {
      workers.accept(new Control.Latch(halt));
      offer(halt);
    }
    return fresh;
  }

  private void offer(Halt halt) {
    proposer.accept(halt);
    HaltCourier.send(witness.link(), new HaltCourier.Parcel(lane, halt, false));
  }

  private boolean isLogged(Halt halt) {
    return latches.isLogged(halt) || loggedElsewhere.contains(halt);
  }

  private HaltStage stage(Halt halt) {
    if (latches.isLogged(halt)) {
      return stands(halt) ? HaltStage.LOGGED : HaltStage.LIFTED;
    }
    return loggedElsewhere.contains(halt) ? HaltStage.LOGGED : HaltStage.LATCHED;
  }

  /** Returns whether the log has all that a halt names halted, by it or by a later one. */
  private boolean stands(Halt halt) {
    return (!halt.strategy().equals(Halt.ALL) || state.get().halts.all().stands())
        && named(halt.strategy()).allMatch(strategy -> strategy.hold.stands());
  }

  private Stream<StrategyRecord> named(String scope) {
    return state.get().strategies().stream()
        .filter(
            strategy -> Entry.names(scope, strategy.deployment.name()) && !strategy.hasVacated());
  }
}
