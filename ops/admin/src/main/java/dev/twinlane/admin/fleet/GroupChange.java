package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.lane.limits.GroupBook;
import dev.twinlane.node.lane.limits.PolicyCheck;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.NamePatterns;
import dev.twinlane.wire.RiskGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One request's change to the groups. Making it checks it whole, and only {@link #commit} changes
 * anything.
 */
final class GroupChange {
  private static final long LOOK_AGAIN_NS = 50_000_000;

  private final Roster roster;
  private final GroupStanding before;
  private final Map<String, RiskGroup> former = new TreeMap<>();
  private final Map<String, RiskGroup> next = new TreeMap<>();
  private final List<String> notes = new ArrayList<>();

  private GroupChange(Roster roster) throws IOException {
    this.roster = roster;
    before = roster.groups();
    before.policy().groups().forEach(group -> former.put(group.name(), group));
    next.putAll(former);
  }

  /** Makes the target's groups as it states them. A stop for loss stays. */
  static GroupChange toward(Roster roster, Fleet.Target target) throws IOException {
    GroupChange change = new GroupChange(roster);
    Set<String> listed = new HashSet<>();
    for (GroupSpec spec : Objects.requireNonNullElse(target.groups(), List.<GroupSpec>of())) {
      if (!listed.add(spec.name())) {
        throw Difference.refusal(spec.where(), "two groups are named " + spec.name());
      }
      String prefix = Tightening.standInPrefix(spec.name());
      change.next.keySet().removeIf(name -> name.startsWith(prefix) && !listed.contains(name));
      RiskGroup.LossStop stop =
          target.stoppedGroups().contains(spec.name())
              ? RiskGroup.LossStop.STOPPED
              : change.next.getOrDefault(spec.name(), spec.blank()).lossStop();
      change.put(spec, spec.blank().with(stop), List.of());
      change.keepConversions(spec.name());
    }
    if (!listed.containsAll(target.stoppedGroups())) {
      throw new BadInputException("stoppedGroups names a group that is not listed");
    }
    if (target.prune() && target.groups() != null) {
      change.next.keySet().retainAll(listed);
    }
    return change.checked();
  }

  /** Lays what a spec states over its group, which it makes if there is none. */
  static GroupChange editing(Roster roster, GroupSpec spec, List<String> unrestricted)
      throws IOException {
    GroupChange change = new GroupChange(roster);
    RiskGroup base =
        spec.strategies().isEmpty()
            ? change.before.book(spec.name()).group()
            : change.next.getOrDefault(spec.name(), spec.blank());
    change.put(spec, base, unrestricted);
    return change.checked();
  }

  /** Ends a group's stop for loss. Today's loss then counts from where it stands. */
  static GroupChange resuming(Roster roster, String name) throws IOException {
    GroupChange change = new GroupChange(roster);
    GroupBook book = change.before.book(name);
    if (book.group().lossStop().stopped()) {
      change.next.put(
          name,
          book.group().with(new RiskGroup.LossStop(false, book.day(), Math.min(0, book.dayPnl()))));
    }
    return change;
  }

  /** Only a stated "deny" is refused, so that a group that has one can still be restricted. */
  private void put(GroupSpec spec, RiskGroup base, List<String> unrestricted) {
    RiskGroup group = spec.over(base, unrestricted, roster.symbols);
    List<String> unmarked = roster.operator.config().venuesWithoutSelfTradeMarks();
    if (!spec.selfTrade().isEmpty()
        && group.selfTrade() == RiskGroup.SelfTrade.DENY
        && !unmarked.isEmpty()) {
      throw Difference.refusal(
          spec.where(),
          "group "
              + spec.name()
              + " cannot deny self-trades, since cluster.toml has no self_trade_tag for "
              + String.join(", ", unmarked));
    }
    next.put(
        spec.name(),
        former.containsKey(spec.name()) ? before.book(spec.name()).succeededBy(group) : group);
  }

  /** A file that was not changed for a split does not undo it. */
  private void keepConversions(String name) {
    RiskGroup old = former.get(name);
    RiskGroup stated = Objects.requireNonNull(next.get(name));
    RiskGroup group = old == null ? stated : stated.restating(old);
    next.put(name, group);
    group
        .maxPosition()
        .forEach(
            (symbol, most) -> {
              Long figure = stated.maxPosition().get(symbol);
              if (!most.equals(figure)) {
                notes.add(
                    "  group %s: max_position %s = %d is from before a split, and stays at %d; set-group gives it in today's shares"
                        .formatted(name, roster.symbols.name(symbol), figure, most));
              }
            });
  }

  /** Leaves out all that would loosen a limit, and returns whether there was any. */
  boolean keepLimits() {
    Map<String, RiskGroup> asked = Map.copyOf(next);
    for (RiskGroup old : former.values()) {
      RiskGroup wish = asked.get(old.name());
      (wish == null ? List.of(old) : Tightening.meanwhile(old, wish, before.policy().number()))
          .forEach(group -> next.put(group.name(), group));
    }
    try {
      PolicyCheck.check(policy(""));
    } catch (BadInputException tooMany) {
      throw new BadInputException(
          "the old and the new groups must stand together while strategies change, but "
              + tooMany.getMessage()
              + "; apply the groups by themselves");
    }
    return !next.equals(asked);
  }

  /** Returns whether it starts from the limits that an earlier change has left. */
  boolean follows(GroupChange earlier) {
    return former.keySet().equals(earlier.next.keySet())
        && earlier.next.values().stream()
            .allMatch(
                left ->
                    former.values().stream()
                        .anyMatch(now -> now.equals(left.with(now.lossStop()))));
  }

  private GroupChange checked() throws IOException {
    PolicyCheck.check(policy(""));
    ShareCount.checkPolicy(roster, before.policy(), policy(""));
    return this;
  }

  private LimitEntry.Policy policy(String who) {
    return new LimitEntry.Policy(before.policy().number() + 1, List.copyOf(next.values()), who);
  }

  /** Returns a line for each group that it changes. */
  List<String> lines() {
    List<String> lines = new ArrayList<>();
    next.forEach(
        (name, group) -> {
          RiskGroup old = former.get(name);
          if (!group.equals(old)) {
            lines.add(
                (old == null ? "+" : "~")
                    + " group "
                    + name
                    + ": "
                    + String.join("; ", differences(old, group)));
          }
        });
    former.keySet().stream()
        .filter(name -> !next.containsKey(name))
        .forEach(name -> lines.add("- group " + name + ": is removed, with its limits"));
    return lines;
  }

  /**
   * Warns of each name or pattern that fits none of some strategies, since a typo would limit
   * nothing. Also names the figures that splits have converted.
   */
  List<String> remarks(Collection<String> strategies) {
    return Stream.concat(misses(strategies).stream(), notes.stream()).toList();
  }

  private List<String> misses(Collection<String> strategies) {
    Set<String> names = new HashSet<>(strategies);
    return next.values().stream()
        .flatMap(
            group ->
                group.strategies().stream()
                    .filter(
                        wish ->
                            !wish.equals("*")
                                && !names.contains(wish)
                                && names.stream()
                                    .noneMatch(name -> NamePatterns.matches(name, wish)))
                    .map(
                        wish ->
                            "  group " + group.name() + ": no strategy matches " + wish + " yet"))
        .toList();
  }

  /**
   * Returns the {@link #lines}, or else one for an earlier change that is still to be waited for.
   */
  List<String> pending() {
    List<String> lines = lines();
    if (lines.isEmpty()) {
      before
          .anyObstacle()
          .ifPresent(
              what -> lines.add("~ groups: a limit is not in force yet, and waits for " + what));
    }
    return lines;
  }

  private List<String> differences(@Nullable RiskGroup old, RiskGroup group) {
    Map<String, String> was =
        old == null ? Map.of() : FleetFile.terms(GroupSpec.of(old, roster.symbols));
    Map<String, String> terms = FleetFile.terms(GroupSpec.of(group, roster.symbols));
    was.keySet().forEach(key -> terms.putIfAbsent(key, "none"));
    List<String> parts = new ArrayList<>();
    terms.forEach(
        (key, value) -> {
          if (!value.equals(was.get(key))) {
            parts.add(
                key + " " + (old == null ? "" : was.getOrDefault(key, "none") + " -> ") + value);
          }
        });
    if (parts.isEmpty() && old != null && !old.conversions().equals(group.conversions())) {
      parts.add("max_position is now stated in today's shares");
    }
    if (group.lossStop().stopped() != (old != null && old.lossStop().stopped())) {
      parts.add(group.lossStop().stopped() ? "is stopped for its loss" : "trades again");
    }
    return parts;
  }

  /** Logs the change, and waits until it is in force. */
  Outcome commit(LogSeen seen, String who) throws IOException {
    if (!lines().isEmpty()) {
      before.requireSeen(seen);
      roster.operator.command(LimitEntry.Policy.LANE, List.of(policy(who)), roster.timeout);
    }
    long endNs = System.nanoTime() + roster.timeout.toNanos() / 2;
    GroupStanding now = lookAgain();
    while (now.anyObstacle().isPresent() && System.nanoTime() < endNs) {
      LockSupport.parkNanos(LOOK_AGAIN_NS);
      now = lookAgain();
    }
    Optional<String> obstacle =
        now.anyObstacle()
            .map(
                what ->
                    "the groups are logged, but a limit is NOT IN FORCE YET: it waits for " + what);
    if (!now.bindsAll()) {
      throw new IOException(obstacle.orElseThrow());
    }
    String verdict =
        obstacle
            .map(text -> "INCOMPLETE: " + text)
            .orElse("The groups are as asked, and their limits are in force.");
    return new Outcome(List.of(verdict), obstacle.isEmpty());
  }

  private GroupStanding lookAgain() throws IOException {
    try {
      return roster.groups();
    } catch (IOException silent) {
      throw new IOException(
          "the groups are logged, but may not be in force yet: " + silent.getMessage(), silent);
    }
  }
}
