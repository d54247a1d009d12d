package dev.twinlane.node.lane.command;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.OrderIds;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Keeps names and numbers unique while one command is checked. */
public final class NameClaims {
  private final Map<String, Entry.Claim> claims;
  private final Set<String> deployed = new HashSet<>();
  private int nextNumber;

  public NameClaims(LaneState state) {
    claims = new HashMap<>(state.claims);
    claims.values().forEach(claim -> passOver(claim.strategy()));
    for (StrategyRecord strategy : state.strategies()) {
      deployed.add(strategy.deployment.name());
      passOver(strategy.number());
    }
  }

  /**
   * Returns the claim to log, with a free number, or nothing if the name is claimed for that lane
   * already.
   */
  public Optional<Entry.Claim> grant(Entry.Claim wish) {
    Deployment.checkName(LaneChange.nameIn(wish.name()));
    Entry.Claim earlier = claims.get(wish.name());
    if (earlier != null && earlier.lane() == wish.lane()) {
      return Optional.empty();
    }
    refuseIf(deployed.contains(wish.name()), wish.name());
    int number = Math.max(nextNumber, wish.strategy());
    if (number >= OrderIds.MAX_STRATEGIES) {
      throw new BadInputException("all " + OrderIds.MAX_STRATEGIES + " strategy numbers are taken");
    }
    Entry.Claim claim = new Entry.Claim(wish.name(), number, wish.lane(), earlier != null);
    claims.put(claim.name(), claim);
    passOver(number);
    return Optional.of(claim);
  }

  /**
   * Returns the copy of a superseding claim for another lane to log, unless that has it. A
   * deployment under an earlier claim may still be on its way here. If it came first, the copy is
   * refused; if it comes later, {@link #take} refuses it.
   */
  public Optional<Entry.Claim> copy(Entry.Claim claim) {
    Deployment.checkName(LaneChange.nameIn(claim.name()));
    Entry.Claim known = claims.get(claim.name());
    if (known != null && known.strategy() == claim.strategy()) {
      return Optional.empty();
    }
    refuseIf(
        deployed.contains(claim.name()) || (known != null && known.strategy() > claim.strategy()),
        claim.name());
    claims.put(claim.name(), claim);
    return Optional.of(claim);
  }

  /** Refuses a new deployment whose name another strategy has, or has claimed. */
  public void take(Deployment deployment) {
    Deployment.checkName(deployment.name());
    Entry.Claim claim = claims.get(deployment.name());
    refuseIf(
        !deployed.add(deployment.name())
            || (claim != null && claim.strategy() != deployment.strategy()),
        deployment.name());
  }

  private void passOver(int number) {
    nextNumber = Math.max(nextNumber, number + 1);
  }

  private static void refuseIf(boolean taken, String name) {
    if (taken) {
      throw new BadInputException("another strategy is named " + name);
    }
  }
}
