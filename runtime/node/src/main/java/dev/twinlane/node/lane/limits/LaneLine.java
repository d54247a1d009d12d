package dev.twinlane.node.lane.limits;

import dev.twinlane.io.Dialer;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.wire.LimitEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The allotter's dealings with one lane. A round must be seen committed before the next is sent.
 */
final class LaneLine implements LinkHandler {
  private static final long REPEAT_NS = 100_000_000;
  private static final long ANSWER_PATIENCE_NS = 500_000_000;

  /** So that a round holds the lane's ticks up for well under a millisecond. */
  private static final int MOST_SHARES_A_ROUND = 256;

  /** About a megabyte. Only a new limit on many positions moves so many. */
  private static final int MOST_AMOUNTS_A_ROUND = 100_000;

  private final LaneLinks links;

  private final Map<Integer, GroupStake> stakes = new HashMap<>();

  /** By member, when it got the look that it has yet to answer. */
  private final Map<Object, Long> unanswered = new HashMap<>();

  private LimitMessage.Allot sent;
  private boolean committed;

  /**
   * A lane may drop a round's shares, and a step down from one of those could then be a step up.
   */
  private boolean stockIsCertain;

  /** The pages so far of an answer that is not yet whole. */
  private LimitMessage.@Nullable View partial;

  private long repeatAtNs;
  private long position;
  private long policyNumber;
  private int strategies;

  /** Whether anything was heard that the last division did not know. */
  boolean hasNews;

  boolean judgesLosses;

  LaneLine(LaneLinks links, long term) {
    this.links = links;
    // The first round only shuts earlier allotters out.
    sent = new LimitMessage.Allot(new LimitEntry.Round(term, 1), Optional.empty(), 0, List.of());
    links.line = this;
  }

  /** Returns whether the lane has shown a policy in this term, and a stake for each strategy. */
  boolean isKnownUnder(LimitEntry.Policy policy) {
    return policyNumber == policy.number() && strategies == stakes.size();
  }

  /** Returns the stakes for a division. The shares that are on their way count as given. */
  Collection<GroupStake> takeStock() {
    hasNews = false;
    stockIsCertain = committed;
    Map<Integer, GroupStake> stock = new HashMap<>(stakes);
    if (!committed) {
      sent.shares()
          .forEach(
              share ->
                  stock.computeIfPresent(
                      share.strategy(), (any, stake) -> stake.with(share, position)));
    }
    return stock.values();
  }

  void close() {
    links.line = null;
  }

  /**
   * Begins a round, if the last was over when stock was taken and the lane lacks the policy or has
   * any of the shares. Returns whether it did.
   */
  boolean offer(LimitEntry.Policy policy, List<LimitEntry.Share> shares) {
    List<LimitEntry.Share> own = new ArrayList<>();
    int amounts = 0;
    for (LimitEntry.Share share : shares) {
      if (own.size() < MOST_SHARES_A_ROUND
          && amounts < MOST_AMOUNTS_A_ROUND
          && stakes.containsKey(share.strategy())) {
        own.add(share);
        amounts += share.amounts().size();
      }
    }
    Optional<LimitEntry.Policy> lacking =
        Optional.of(policy).filter(any -> policyNumber < policy.number());
    if (stockIsCertain
        && policyNumber <= policy.number()
        && (lacking.isPresent() || !own.isEmpty())) {
      LimitEntry.Round next = new LimitEntry.Round(sent.round().term(), sent.round().number() + 1);
      sent = new LimitMessage.Allot(next, lacking, policy.number(), own);
      committed = false;
      partial = null;
      repeatAtNs = 0;
      return true;
    }
    return false;
  }

  void poll(long nowNs) {
    boolean repeats = !committed && nowNs >= repeatAtNs;
    for (Dialer member : links.members) {
      Link link = member.link();
      if (link != null && link.backlogBytes() < LaneLinks.MAX_BACKLOG_BYTES) {
        if (repeats) {
          LimitMessage.CODEC.send(link, sent);
          repeatAtNs = nowNs + REPEAT_NS;
        }
        if (mayLook(link, nowNs)) {
          LimitMessage.CODEC.send(link, look());
        }
      }
    }
  }

  /**
   * Each look can cost a page, so a member that is slow to answer is not asked again at once. Until
   * the round is committed, no answer is to be expected.
   */
  boolean mayLook(Object member, long nowNs) {
    unanswered.values().removeIf(askedNs -> nowNs - askedNs >= ANSWER_PATIENCE_NS);
    boolean expectsAnswer = committed || partial != null;
    return !expectsAnswer || unanswered.putIfAbsent(member, nowNs) == null;
  }

  LimitMessage.Look look() {
    return new LimitMessage.Look(
        position, sent.round(), partial == null ? 0 : partial.page().next());
  }

  @Override
  public void onOpen(Link link) {
    repeatAtNs = 0;
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    if (LimitMessage.CODEC.decode(buffer, offset, length) instanceof LimitMessage.View view) {
      unanswered.remove(link);
      onView(view);
    }
  }

  /** Both members answer each look, so a page from a member that is behind the first is refused. */
  void onView(LimitMessage.View page) {
    if (page.round().equals(sent.round())
        && page.page().from() == look().from()
        && (partial == null ? page.position() > position : page.position() >= partial.position())) {
      LimitMessage.View view = partial == null ? page : partial.plus(page);
      partial = view.page().isLast() ? null : view;
      if (partial == null) {
        take(view);
      }
    }
  }

  private void take(LimitMessage.View view) {
    hasNews |= !committed || policyNumber != view.policyNumber();
    committed = true;
    position = view.position();
    policyNumber = view.policyNumber();
    strategies = view.strategies();
    judgesLosses = view.losses().isPresent();
    Set<Integer> sameShares = Set.copyOf(view.sameShares());
    for (GroupStake shown : view.stakes()) {
      GroupStake stake =
          sameShares.contains(shown.strategy())
              ? shown.withShares(Objects.requireNonNull(stakes.get(shown.strategy())).shares())
              : shown;
      hasNews |= !stake.equals(stakes.put(stake.strategy(), stake));
    }
  }
}
