package dev.twinlane.admin.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * How far a halt got.
 *
 * @param reached the log nodes and workers that answered in every lane
 * @param unreachable by node, why it has not confirmed the halt
 * @param logged whether the log holds it, so that it binds every node whatever happens next
 * @param cancelAsked whether workers have asked the exchange to cancel each strategy's orders
 * @param nameUnchecked whether no node could tell yet that there is a strategy of that name
 * @param liftedSince whether someone saw it and lifted it before this answer
 * @param gatewayUnconfirmed whether a FIX gateway may still write orders that workers gave it
 * @param stillResting for each strategy, the orders whose cancels a FIX venue has not confirmed, or
 *     for which nobody has asked the simulated exchange. JSON leaves it out if there are none, as
 *     the former release does
 * @param ids by which it can be lifted alone. Copies that took several ways may have one each
 */
public record HaltOutcome(
    List<String> reached,
    Map<String, String> unreachable,
    boolean logged,
    boolean cancelAsked,
    boolean nameUnchecked,
    boolean liftedSince,
    boolean gatewayUnconfirmed,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> stillResting,
    List<String> ids) {
  /** Returns whether no node can go on sending, though some may be out of reach. */
  public boolean complete() {
    return bindsWorkers() && !gatewayUnconfirmed;
  }

  /** Returns whether no worker can go on sending. */
  public boolean bindsWorkers() {
    return !liftedSince && (logged || unreachable.isEmpty());
  }

  /** Returns lines for people. */
  public List<String> describe() {
    List<String> lines = new ArrayList<>();
    lines.add("Halted at " + String.join(", ", reached) + ".");
    unreachable.forEach((node, why) -> lines.add("NOT REACHED: " + node + " (" + why + ")"));
    if (gatewayUnconfirmed) {
      lines.add(
          "NOT CONFIRMED BY THE GATEWAY: orders that it already has may still go to the venue."
              + " Give the halt again to confirm it.");
    }
    if (nameUnchecked) {
      lines.add("No node in reach knows that name yet. If it is misspelt, nothing is halted.");
    }
    if (liftedSince) {
      lines.add("ALREADY LIFTED: an operator has ended this halt since it took effect.");
    }
    if (cancelAsked) {
      lines.add("The exchange was asked to cancel resting orders.");
    }
    stillResting.forEach(
        what -> lines.add("STILL RESTING: " + what + ". The cluster goes on cancelling."));
    if (logged && !liftedSince) {
      lines.add(
          "The log holds the halt, so it binds every "
              + (gatewayUnconfirmed ? "worker." : "node."));
    } else if (!logged) {
      lines.add("The log does not hold the halt yet. It will once these nodes reach a majority.");
    }
    if (!logged && !bindsWorkers()) {
      lines.add(
          "Until then the nodes not reached may be trading: give the halt from their side too.");
    }
    lines.add("Unsent orders are cancelled, hedges and the later legs of pairs too.");
    lines.add("Check for unhedged positions with twinlane unhedged and twinlane cancelled.");
    return lines;
  }
}
