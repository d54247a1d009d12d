package dev.twinlane.gateway.log;

import dev.twinlane.gateway.state.Input;
import dev.twinlane.io.Site;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;

/**
 * Gets a member's inputs logged once each and in order, for as long as its tenure lasts. When that
 * ends, some first part of them is logged, and the rest never will be.
 */
public final class Proposer {
  /** A member with this much on its way takes no more from outside. */
  private static final long BUSY_BYTES = 8 << 20;

  private static final int MOST_REPEATED = 2048;

  private final Site site;

  /** Sends a proposal, or returns false if the way has no room for it. */
  private final Predicate<DirectBuffer> toLeader;

  private final ArrayDeque<Pending> pending = new ArrayDeque<>();

  /** The last of those, which wait for room. The leader takes none behind a gap. */
  private final ArrayDeque<Pending> unsent = new ArrayDeque<>();

  /** How many of those may go now. */
  private int allowed;

  private long life;
  private long next;
  private long pendingBytes;
  private long progressNs;
  private long repeatedNs;
  private long nowNs;

  /** Hears how an input ended. */
  public interface Outcome {
    Outcome IGNORED = refusal -> {};

    /** It is committed and applied, and had no effect unless {@code refusal} is empty. */
    void onApplied(String refusal);

    /** The tenure has ended, and the input may or may not be in the log. */
    default void onLost() {}
  }

  private record Pending(DirectBuffer proposal, Outcome outcome) {}

  Proposer(Site site, Predicate<DirectBuffer> toLeader) {
    this.site = site;
    this.toLeader = toLeader;
  }

  /** Returns whether the member has a tenure, and so has applied all that was logged before it. */
  public boolean joined() {
    return life != 0;
  }

  public boolean busy() {
    return pendingBytes > BUSY_BYTES;
  }

  public void propose(Input input) {
    propose(input, Outcome.IGNORED);
  }

  /** Without a tenure the input is lost at once. */
  public void propose(Input input, Outcome outcome) {
    if (!joined()) {
      outcome.onLost();
      return;
    }
    DirectBuffer proposal = Proposal.of(site, life, next++, input);
    progressNs = pending.isEmpty() ? nowNs : progressNs;
    pending.add(new Pending(proposal, outcome));
    pendingBytes += proposal.capacity();
    allowed = unsent.isEmpty() ? MOST_REPEATED : allowed;
    unsent.add(pending.getLast());
    sendWhatFits();
  }

  long life() {
    return life;
  }

  /** Returns for how long something has waited and nothing was applied. */
  long stalledNs() {
    return pending.isEmpty() ? 0 : nowNs - progressNs;
  }

  void setTime(long newNowNs) {
    nowNs = newNowNs;
  }

  void begin(long newLife) {
    life = newLife;
    next = 1;
  }

  void end() {
    life = 0;
    pendingBytes = 0;
    unsent.clear();
    while (!pending.isEmpty()) {
      pending.remove().outcome.onLost();
    }
  }

  void onApplied(String refusal) {
    Pending done = pending.remove();
    pendingBytes -= done.proposal.capacity();
    progressNs = nowNs;
    // Two for one, so that it catches up.
    allowed += 2;
    sendWhatFits();
    done.outcome.onApplied(refusal);
  }

  /** Sends the oldest inputs again, unless there was progress or a repeat within a time. */
  void repeatAfter(long patienceNs) {
    if (!pending.isEmpty() && nowNs - Math.max(progressNs, repeatedNs) >= patienceNs) {
      repeatedNs = nowNs;
      unsent.clear();
      unsent.addAll(pending);
      allowed = MOST_REPEATED;
    }
    sendWhatFits();
  }

  private void sendWhatFits() {
    for (;
        allowed > 0 && !unsent.isEmpty() && toLeader.test(unsent.element().proposal);
        allowed--) {
      unsent.remove();
    }
  }
}
