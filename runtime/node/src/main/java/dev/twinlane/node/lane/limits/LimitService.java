package dev.twinlane.node.lane.limits;

import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Names;
import dev.twinlane.node.lane.state.GroupStakes;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One lane's part in group limits at a log node: it answers {@link LimitMessage}s, and may allot.
 */
public final class LimitService implements LinkHandler {
  private final Environment environment;
  private final List<LaneLinks> links = new ArrayList<>();
  private final int lane;
  private final Supplier<LaneState> state;
  private @Nullable Background background;
  private @Nullable LimitAppender limitAppender;
  private @Nullable Allotter allotter;

  public LimitService(
      Environment environment, Topology topology, int lane, Supplier<LaneState> state) {
    this.environment = environment;
    this.lane = lane;
    this.state = state;
    for (int each = 0; lane == LimitEntry.Policy.LANE && each < topology.lanes(); each++) {
      links.add(new LaneLinks(environment, topology, each));
    }
    environment
        .network()
        .listen(
            LimitMessage.SERVICE, node -> Names.isLogNode(node) || Names.mayOperate(node), this);
  }

  public void onLeading(LimitAppender ofTerm, long term) {
    limitAppender = ofTerm;
    if (lane == LimitEntry.Policy.LANE) {
      allotter = new Allotter(environment, this::background, links, state.get(), ofTerm, term);
    }
  }

  public void onTermEnded() {
    if (allotter != null) {
      allotter.end();
    }
    allotter = null;
    limitAppender = null;
  }

  /** Call it on a follower too. The lane's own work comes often enough for the links. */
  public long poll(long nowNs) {
    for (int i = 0; i < links.size() && state.get().stakes.policy.number() > 0; i++) {
      links.get(i).poll(nowNs);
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
    } else if (message instanceof LimitMessage.Look look
        && !look.round().isAfter(state.get().stakes.round)) {
      LimitMessage.CODEC.send(link, view(state.get(), limitAppender != null, look.after()));
    }
  }

  /** A cluster that has no groups needs no thread for them. */
  private Background background() {
    if (background == null) {
      background = environment.background("allot");
    }
    return background;
  }

  private static LimitMessage.View view(LaneState state, boolean leads, long after) {
    GroupStakes stakes = state.stakes;
    return new LimitMessage.View(
        state.position,
        leads,
        stakes.round,
        stakes.policy.number(),
        stakes.policyAt,
        Optional.of(stakes.policy).filter(any -> after == 0),
        state.preventsSelfTrade(),
        state.strategies().size(),
        stakes.changedAfter(after));
  }
}
