package dev.twinlane.node.lane.limits;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.lane.sequence.Appender;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.RiskGroup;
import dev.twinlane.wire.Ticks;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Refuses groups that make no sense, or are too large to be shared out quickly. */
public final class PolicyCheck {
  private static final int MAX_GROUPS = 256;
  private static final int MAX_PATTERNS = 1024;
  private static final int MAX_POSITION_LIMITS = 1000;
  private static final int MAX_RESTRICTED = 50_000;

  private PolicyCheck() {}

  /** Throws {@link BadInputException} with the cause. */
  public static void check(LimitEntry.Policy policy) {
    List<RiskGroup> groups = policy.groups();
    requireAtMost(MAX_GROUPS, "groups", groups, group -> 1);
    requireAtMost(
        MAX_PATTERNS,
        "patterns with * or ?",
        groups,
        group -> group.strategies().stream().filter(Membership::isPattern).count());
    requireAtMost(
        MAX_POSITION_LIMITS, "limits on positions", groups, group -> group.maxPosition().size());
    requireAtMost(MAX_RESTRICTED, "restricted symbols", groups, group -> group.restricted().size());
    require(
        Entry.CODEC.toBytes(policy).length <= Appender.MAX_BODY_BYTES,
        "the groups' names and symbols may take 500 KB in all; name strategies by patterns");
    Set<String> names = new HashSet<>();
    for (RiskGroup group : groups) {
      check(group);
      require(names.add(group.name()), "two groups are named " + group.name());
    }
  }

  /** Throws {@link BadInputException} unless an operator has {@code seen} the present policy. */
  public static void requireSeen(LimitEntry.Policy present, boolean seen) {
    String by = present.operator().isEmpty() ? "a stop for the day's loss" : present.operator();
    require(seen, "the groups were changed meanwhile by " + by + AdminMessage.Command.LOOK_AGAIN);
  }

  public static void check(RiskGroup group) {
    require(
        group.name().matches("[\\w.-]{1,64}"),
        "a group's name has 1 to 64 letters, digits, '.', '_' or '-'");
    String name = "group " + group.name();
    require(!group.strategies().isEmpty(), name + " needs strategies; [\"*\"] is the whole firm");
    for (String pattern : group.strategies()) {
      require(
          pattern.matches("[\\w.*?-]{1,64}"),
          name + ": '" + pattern + "' is neither a strategy's name nor a pattern with * or ?");
    }
    require(
        Stream.of(group.maxGross(), group.maxNet(), group.maxDayLoss())
                .allMatch(limit -> limit >= 0 && limit <= RiskGroup.MOST)
            && group.maxPosition().values().stream()
                .allMatch(limit -> limit > 0 && limit <= RiskGroup.MOST),
        name + " needs limits from 1 to " + RiskGroup.MOST);
    require(
        Stream.concat(group.maxPosition().keySet().stream(), group.restricted().stream())
            .allMatch(symbol -> symbol >= 0 && symbol < Ticks.MAX_SYMBOLS),
        name + " needs symbols from 0 to " + (Ticks.MAX_SYMBOLS - 1));
    require(
        !group.lossStop().stopped() || group.maxDayLoss() != 0,
        name + " is stopped for its loss, so resume it before you take that limit away");
  }

  private static void requireAtMost(
      int most, String what, List<RiskGroup> groups, ToLongFunction<RiskGroup> count) {
    long all = groups.stream().mapToLong(count).sum();
    require(all <= most, "a cluster can have " + most + " " + what + ", and this makes " + all);
  }

  private static void require(boolean condition, String refusal) {
    if (!condition) {
      throw new BadInputException(refusal);
    }
  }
}
