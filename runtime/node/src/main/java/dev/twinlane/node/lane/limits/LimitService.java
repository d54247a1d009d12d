package dev.twinlane.node.lane.limits;

import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Names;
import dev.twinlane.log.Batch;
import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.node.lane.state.GroupStakes;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One lane's part in group limits at a log node. It answers {@link LimitMessage}s and values the
 * lane's strategies. While it leads it judges losses, and may allot.
 */
public final class LimitService implements LinkHandler {
  private static final long CHORES_EVERY_NS = 250_000_000;

  private final Environment environment;
  private final Topology topology;
  private final List<LaneLinks> links = new ArrayList<>();
  private final Tallies tallies = new Tallies();
  private final LateStakes late = new LateStakes();
  private final SingleJob division = new SingleJob(this::background);
  private final SingleJob judgement = new SingleJob(this::background);
  private final int lane;
  private final Supplier<LaneState> state;
  private final Consumer<BitSet> heldSymbols;
  private @Nullable Background background;
  private @Nullable LiveProfits profits;
  private @Nullable LimitAppender limitAppender;
  private @Nullable LossWatch lossWatch;
  private @Nullable Allotter allotter;
  private boolean limitsLosses;
  private long choresAtNs;

  /** {@code heldSymbols} is told whose ticks the lane must log so that positions can be valued. */
  public LimitService(
      Environment environment,
      Topology topology,
      int lane,
      Supplier<LaneState> state,
      Consumer<BitSet> heldSymbols) {
    this.environment = environment;
    this.topology = topology;
    this.lane = lane;
    this.state = state;
    this.heldSymbols = heldSymbols;
    for (int each = 0; each < topology.lanes(); each++) {
      links.add(new LaneLinks(environment, topology, each));
    }
    environment
        .network()
        .listen(
            LimitMessage.SERVICE, node -> Names.isLogNode(node) || Names.mayOperate(node), this);
  }

  public void onLeading(LimitAppender ofTerm, long term) {
    limitAppender = ofTerm;
    ofTerm.alsoLog(usage -> profits != null && profits.lacks(usage));
    lossWatch = new LossWatch(topology, lane, state.get(), ofTerm, judgement);
    if (lane == LimitEntry.Policy.LANE) {
      allotter = new Allotter(environment, division, links, state.get(), ofTerm, term);
    }
  }

  public void onTermEnded() {
    if (allotter != null) {
      allotter.end();
    }
    allotter = null;
    lossWatch = null;
    limitAppender = null;
  }

  /** Reads a committed batch, before the lane's state does. */
  @SuppressWarnings("ReferenceEquality") // a state that was loaded anew has skipped entries
  public void onCommitted(Batch batch) {
    LaneState now = state.get();
    if (now.stakes.policy.number() > 0 && now.version() >= LimitEntry.TALLIES_SINCE) {
      if (profits == null || profits.state != now) {
        profits = new LiveProfits(now, this::onCut);
      }
      profits.read(batch);
    }
  }

  /** Call it on a follower too. The lane's own work comes often enough for the links. */
  public long poll(long nowNs) {
    boolean allots = lane == LimitEntry.Policy.LANE && state.get().stakes.policy.number() > 0;
    for (int i = 0; i < links.size(); i++) {
      if (allots || (profits != null && i != lane)) {
        links.get(i).poll(nowNs);
      }
    }
    if (profits != null && nowNs >= choresAtNs) {
      choresAtNs = nowNs + CHORES_EVERY_NS;
      doChores(profits);
    }
    if (lossWatch != null && profits != null) {
      lossWatch.poll(tallies, nowNs);
    }
    return allotter == null ? Long.MAX_VALUE : allotter.poll(nowNs);
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    LimitMessage message = LimitMessage.CODEC.decode(buffer, offset, length);
    if (message instanceof LimitMessage.Allot round
        && limitAppender != null
        && Names.isLogNode(link.peer())) {
      limitAppender.take(round);
    } else if (message instanceof LimitMessage.Tally tally && Names.isLogNode(link.peer())) {
      tallies.add(tally);
    } else if (message instanceof LimitMessage.Look look
        && !look.round().isAfter(state.get().stakes.round)) {
      LimitMessage.CODEC.send(link, view(state.get(), limitAppender != null, look));
    }
  }

  private void doChores(LiveProfits live) {
    LaneState now = live.state;
    limitsLosses = now.stakes.policy.groups().stream().anyMatch(group -> group.maxDayLoss() != 0);
    heldSymbols.accept(live.heldSymbols());
    late.review(live);
    if (!limitsLosses) {
      tallies.clear();
    }
    tallies.touch();
    if (limitAppender == null) {
      tell(live, 0, List.of());
      return;
    }
    for (StrategyRecord strategy : now.strategies()) {
      limitAppender.mark(
          new LimitEntry.Marks(
              strategy.number(), live.day(), now.timeNs, live.missedPrices(strategy)));
    }
  }

  private void onCut(long timeNs) {
    if (limitAppender != null && profits != null && limitsLosses) {
      tell(profits, timeNs, profits.state.strategies().stream().map(profits::dayPnl).toList());
    }
  }

  private void tell(LiveProfits live, long timeNs, List<Long> figures) {
    if (!limitsLosses) {
      return;
    }
    List<StrategyRecord> all = live.state.strategies();
    var tally =
        new LimitMessage.Tally(
            lane,
            timeNs,
            live.day(),
            all.stream().map(StrategyRecord::number).toList(),
            all.stream()
                .map(one -> LimitAppender.hasBooks(one) ? one.deployment.name() : "")
                .toList(),
            figures,
            live.state.stakes.policy.number(),
            live.state.stakes.losses);
    tallies.add(tally);
    for (int i = 0; i < links.size(); i++) {
      if (i != lane) {
        links.get(i).tell(tally);
      }
    }
  }

  /** A cluster that has no groups needs no thread for them. */
  private Background background() {
    if (background == null) {
      background = environment.background("allot");
    }
    return background;
  }

  private LimitMessage.View view(LaneState state, boolean leads, LimitMessage.Look look) {
    GroupStakes stakes = state.stakes;
    boolean fromStart = look.after() == 0;
    boolean pages = state.version() >= LimitMessage.Page.SINCE;
    List<GroupStake> changed = new ArrayList<>();
    List<GroupStake> same = new ArrayList<>();
    for (GroupStake stake : late.changedAfter(state, look.after())) {
      if (state.version() >= LimitMessage.View.SAME_SHARES_SINCE
          && !stake.shares().isEmpty()
          && stakes.hasSameSharesAs(stake, look.after())) {
        same.add(stake);
        changed.add(stake.withShares(Map.of()));
      } else {
        changed.add(stake);
      }
    }
    LimitMessage.Page page =
        pages ? LimitMessage.Page.of(changed, look.from()) : new LimitMessage.Page(0, 0);
    return new LimitMessage.View(
        state.position,
        leads,
        stakes.round,
        stakes.policy.number(),
        stakes.policyAt,
        Optional.of(stakes.policy).filter(any -> fromStart && look.from() == 0),
        state.preventsSelfTrade(),
        state.strategies().size(),
        changed.stream()
            .filter(page::has)
            .map(stake -> fromStart ? current(stake) : stake)
            .toList(),
        Optional.of(stakes.losses).filter(any -> state.version() >= LimitEntry.TALLIES_SINCE),
        page,
        same.stream().filter(page::has).map(GroupStake::strategy).toList());
  }

  /** Returns a stake with the profit that it has now, if that is known. */
  private GroupStake current(GroupStake stake) {
    StrategyRecord strategy = state.get().find(stake.strategy());
    if (profits == null || strategy == null) {
      return stake;
    }
    long dayPnl = profits.dayPnl(strategy);
    return dayPnl < LimitMessage.Tally.LEAST ? stake : stake.withProfit(profits.day(), dayPnl);
  }
}
