package dev.twinlane.node.lane.grant;

import dev.twinlane.io.Since;
import java.util.HashMap;
import java.util.Map;

/**
 * Says whether a site's own workers trade, or its guests, while the other site's log nodes are out
 * of touch. That may be a split, so never both. All lanes of a node share one, and {@link
 * SideLinks} brings it the counts of the site's other nodes.
 *
 * <p>The sides take numbered turns, of which the guests have the odd ones. Any node may begin the
 * next, and the highest number holds, so all come to agree.
 */
public final class TradingSide {
  /**
   * One lane's word.
   *
   * @param own the weight of the strategies that only the site's own workers can run
   * @param guests the same for the guests
   * @param turn the last turn that it knows of
   * @param cleared whether nobody can send in it for the side that must rest in that turn
   * @param inTouch whether it hears the other site, and so takes no part in the choice
   */
  record Count(
      int lane, long own, long guests, long turn, boolean cleared, @Since(8) boolean inTouch) {
    /** The first cluster version in which a lane says that it is in touch. */
    static final int IN_TOUCH_SINCE = 5;

    static Count inTouch(int lane) {
      return new Count(lane, 0, 0, 0, false, true);
    }

    private boolean isClearedFor(long wanted) {
      return turn == wanted && cleared;
    }
  }

  /** How a count has come. */
  enum Way {
    LOCAL,
    DIRECT,
    BY_WITNESS
  }

  private record Heard(Count count, Way way, long atNs, long staleAtNs) {}

  private final Map<Integer, Heard> byLane = new HashMap<>();

  /** Each lane's last word, however old. A lane that falls silent may have given long leases. */
  private final Map<Integer, Heard> lastWords = new HashMap<>();

  private volatile long turn;

  static boolean guestsTradeIn(long turn) {
    return turn % 2 != 0;
  }

  long turn() {
    return turn;
  }

  /** A change moves every emitter, so it must free far more strategies than it pauses. */
  synchronized void report(Count count, Way way, long nowNs, long staleAtNs) {
    byLane.values().removeIf(heard -> heard.way != Way.LOCAL && nowNs >= heard.staleAtNs);
    Heard last = byLane.get(count.lane);
    // The witness's copy is the older, so it counts only once the direct ones have ceased.
    if (way == Way.BY_WITNESS
        && last != null
        && last.way == Way.DIRECT
        && nowNs - last.atNs < (last.staleAtNs - last.atNs) / 2) {
      return;
    }
    lastWords.put(count.lane, new Heard(count, way, nowNs, staleAtNs));
    if (count.inTouch) {
      byLane.remove(count.lane);
      return;
    }
    // Each parting begins with the site's own workers.
    boolean begins = way == Way.LOCAL && byLane.isEmpty() && guestsTradeIn(turn);
    long present = Math.max(begins ? turn + 1 : turn, count.turn);
    byLane.put(count.lane, new Heard(count, way, nowNs, staleAtNs));
    long own = 0;
    long guests = 0;
    for (Heard heard : byLane.values()) {
      own += nowNs < heard.staleAtNs ? heard.count.own : 0;
      guests += nowNs < heard.staleAtNs ? heard.count.guests : 0;
    }
    boolean passes = guestsTradeIn(present) ? own > 2 * guests : guests > 2 * own;
    turn = passes ? present + 1 : present;
  }

  /**
   * Returns whether the resting side has stopped in every lane. A silent lane gives no new leases,
   * so it has stopped once the longest possible lease has run out.
   */
  synchronized boolean isClearFor(long wanted, long longestLeaseNs, long nowNs) {
    return lastWords.values().stream()
        .filter(heard -> nowNs < heard.staleAtNs + longestLeaseNs)
        .allMatch(
            heard ->
                heard.count.isClearedFor(wanted)
                    || (heard.count.inTouch && nowNs < heard.staleAtNs));
  }
}
