package dev.twinlane.node.lane.limits;

import dev.twinlane.api.Side;
import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Measures;
import dev.twinlane.wire.NamePatterns;
import dev.twinlane.wire.RiskGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Says which groups of a policy a strategy is in, and what that means for it. One thread uses it.
 */
public final class Membership {
  /** A group, made ready to be looked up in. */
  private record Indexed(
      RiskGroup group,
      Set<String> names,
      List<String> patterns,
      List<Integer> values,
      BitSet limited,
      BitSet restricted) {
    static Indexed of(RiskGroup group) {
      BitSet restricted = new BitSet();
      group.restricted().forEach(restricted::set);
      BitSet limited = new BitSet();
      group.maxPosition().keySet().forEach(limited::set);
      return new Indexed(
          group,
          new HashSet<>(group.strategies()),
          group.strategies().stream().filter(Membership::isPattern).toList(),
          group.bounds().keySet().stream()
              .filter(measure -> !Measures.isPosition(measure))
              .toList(),
          limited,
          restricted);
    }

    boolean has(String strategy) {
      return names.contains(strategy)
          || patterns.stream().anyMatch(pattern -> NamePatterns.matches(strategy, pattern));
    }
  }

  public final LimitEntry.Policy policy;
  private final List<Indexed> groups;
  private final Map<String, List<Indexed>> byStrategy = new HashMap<>();

  public Membership(LimitEntry.Policy policy) {
    this.policy = policy;
    groups = policy.groups().stream().map(Indexed::of).toList();
  }

  static boolean isPattern(String text) {
    return text.contains("*") || text.contains("?");
  }

  /** Returns each group with its members among some strategies, in the policy's order. */
  public List<GroupBook> books(Collection<GroupStake> stakes) {
    Map<String, GroupBook> books = new LinkedHashMap<>();
    groups.forEach(one -> books.put(one.group.name(), new GroupBook(one.group, new ArrayList<>())));
    for (GroupStake stake : stakes) {
      groupsOf(stake.name())
          .forEach(one -> Objects.requireNonNull(books.get(one.group.name())).members().add(stake));
    }
    return List.copyOf(books.values());
  }

  boolean limits(String strategy) {
    return groupsOf(strategy).stream().anyMatch(one -> one.group.hasLimits());
  }

  List<RiskGroup> groups(String strategy) {
    return groupsOf(strategy).stream().map(Indexed::group).toList();
  }

  boolean stops(Deployment deployment, LimitEntry.Losses losses) {
    return (deployment.retired() && limits(deployment.name()))
        || groupsOf(deployment.name()).stream()
            .anyMatch(one -> one.group.lossStop().stopped() || losses.stops(one.group));
  }

  boolean holds(Deployment deployment, LimitEntry.Losses losses) {
    return groupsOf(deployment.name()).stream().anyMatch(one -> losses.holds(one.group));
  }

  LimitEntry.Binding binding(
      Deployment deployment,
      LimitEntry.Losses losses,
      boolean preventsSelfTrade,
      boolean startsFlat) {
    List<Indexed> own = groupsOf(deployment.name());
    boolean limited = limits(deployment.name());
    Set<Integer> values = new TreeSet<>();
    Set<RiskGroup.SelfTrade> said = new HashSet<>();
    for (Indexed one : own) {
      values.addAll(one.values);
      said.add(one.group.selfTrade());
    }
    List<Integer> measures = new ArrayList<>(values);
    limitedSymbols(deployment).stream()
        .forEach(
            symbol ->
                Arrays.stream(Side.values())
                    .forEach(side -> measures.add(Measures.position(symbol, side))));
    boolean marked =
        said.contains(RiskGroup.SelfTrade.DENY)
            || (preventsSelfTrade && !said.contains(RiskGroup.SelfTrade.ALLOW));
    return new LimitEntry.Binding(
        deployment.strategy(),
        policy.number(),
        marked ? LimitEntry.Binding.FIRM : 0,
        limited,
        stops(deployment, losses),
        among(deployment, Indexed::restricted).stream().boxed().toList(),
        List.copyOf(measures),
        startsFlat,
        holds(deployment, losses));
  }

  /** Returns those of a strategy's symbols in which one of its groups limits the position. */
  public BitSet limitedSymbols(Deployment deployment) {
    return among(deployment, Indexed::limited);
  }

  private BitSet among(Deployment deployment, Function<Indexed, BitSet> listed) {
    BitSet symbols = new BitSet();
    for (Indexed one : groupsOf(deployment.name())) {
      Arrays.stream(deployment.symbols()).filter(listed.apply(one)::get).forEach(symbols::set);
    }
    return symbols;
  }

  private List<Indexed> groupsOf(String strategy) {
    return byStrategy.computeIfAbsent(
        strategy, name -> groups.stream().filter(one -> one.has(name)).toList());
  }
}
