package dev.twinlane.admin.fleet;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.lane.limits.PolicyCheck;
import dev.twinlane.wire.RiskGroup;
import dev.twinlane.wire.RiskGroup.Conversion;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A group as people state it. A part that is null or empty sets no limit.
 *
 * @param where its file and line, or empty
 * @param selfTrade {@code deny}, {@code allow} or empty
 * @param beforeSplits from a backup, the figures that splits have converted into {@code
 *     maxPosition}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record GroupSpec(
    String where,
    String name,
    List<String> strategies,
    @Nullable Long maxGross,
    @Nullable Long maxNet,
    @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL) Map<String, Long> maxPosition,
    @Nullable Long maxDayLoss,
    List<String> restricted,
    String selfTrade,
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
        @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
        Map<String, Long> beforeSplits) {
  static final List<String> SELF_TRADE_WORDS = List.of("deny", "allow");

  public GroupSpec(
      String where,
      String name,
      List<String> strategies,
      @Nullable Long maxGross,
      @Nullable Long maxNet,
      Map<String, Long> maxPosition,
      @Nullable Long maxDayLoss,
      List<String> restricted,
      String selfTrade) {
    this(
        where,
        name,
        strategies,
        maxGross,
        maxNet,
        maxPosition,
        maxDayLoss,
        restricted,
        selfTrade,
        Map.of());
  }

  public static GroupSpec of(RiskGroup group, SymbolNames symbols) {
    Map<String, Long> positions = new TreeMap<>();
    group.maxPosition().forEach((symbol, most) -> positions.put(symbols.spelling(symbol), most));
    return new GroupSpec(
        "",
        group.name(),
        group.strategies(),
        ifSet(group.maxGross()),
        ifSet(group.maxNet()),
        positions,
        ifSet(group.maxDayLoss()),
        symbols.spellingEverywhere(group.restricted()),
        group.selfTrade() == RiskGroup.SelfTrade.UNSAID
            ? ""
            : group.selfTrade().name().toLowerCase(Locale.ROOT));
  }

  /** Returns it with its symbols spelled otherwise. */
  public GroupSpec withSymbols(
      Map<String, Long> positions, Map<String, Long> stated, List<String> listed) {
    return new GroupSpec(
        where,
        name,
        strategies,
        maxGross,
        maxNet,
        positions,
        maxDayLoss,
        listed,
        selfTrade,
        stated);
  }

  private static @Nullable Long ifSet(long limit) {
    return limit == 0 ? null : limit;
  }

  /** Returns the group that it states, or throws {@link BadInputException}. */
  public RiskGroup resolve(SymbolNames symbols) {
    return over(blank(), List.of(), symbols);
  }

  /** Returns a group of this name that has no members and no limits. */
  RiskGroup blank() {
    return new RiskGroup(
        name,
        List.of(),
        0,
        0,
        Map.of(),
        0,
        List.of(),
        RiskGroup.SelfTrade.UNSAID,
        RiskGroup.LossStop.NONE);
  }

  /**
   * Returns a group with what this states laid over it, or throws {@link BadInputException}.
   *
   * @param unrestricted symbols to take off its restricted list
   */
  RiskGroup over(RiskGroup base, List<String> unrestricted, SymbolNames symbols) {
    try {
      if (!selfTrade.isEmpty() && !SELF_TRADE_WORDS.contains(selfTrade)) {
        throw new BadInputException("self-trades can be set to deny or allow, not " + selfTrade);
      }
      RiskGroup group =
          new RiskGroup(
              name,
              strategies.isEmpty() ? base.strategies() : strategies,
              limit(maxGross, base.maxGross()),
              limit(maxNet, base.maxNet()),
              positionsOver(base, symbols),
              limit(maxDayLoss, base.maxDayLoss()),
              restrictedOver(base, unrestricted, symbols),
              selfTrade.isEmpty()
                  ? base.selfTrade()
                  : RiskGroup.SelfTrade.valueOf(selfTrade.toUpperCase(Locale.ROOT)),
              base.lossStop(),
              conversionsOver(base, symbols));
      PolicyCheck.check(group);
      return group;
    } catch (BadInputException refused) {
      throw Difference.refusal(where, String.valueOf(refused.getMessage()));
    }
  }

  private Map<Integer, Long> positionsOver(RiskGroup base, SymbolNames symbols) {
    Map<Integer, Long> positions = new TreeMap<>();
    maxPosition.forEach(
        (symbol, most) -> {
          if (positions.put(symbols.number("max_position", symbol), most) != null) {
            throw new BadInputException(
                "group " + name + " has two limits on the position in " + symbol);
          }
        });
    base.maxPosition().forEach(positions::putIfAbsent);
    return positions;
  }

  /** A limit that is stated counts today's shares. */
  private Map<Integer, Conversion> conversionsOver(RiskGroup base, SymbolNames symbols) {
    Map<Integer, Conversion> conversions = new TreeMap<>(base.conversions());
    for (String name : maxPosition.keySet()) {
      int symbol = symbols.number("max_position", name);
      Long stated = beforeSplits.get(name);
      conversions.remove(symbol);
      if (stated != null) {
        conversions.put(symbol, new Conversion(stated, Conversion.NO_NIGHT, 0));
      }
    }
    return conversions;
  }

  private List<Integer> restrictedOver(
      RiskGroup base, List<String> unrestricted, SymbolNames symbols) {
    Set<Integer> listed = new TreeSet<>(base.restricted());
    symbols.everywhere("unrestricted", unrestricted).forEach(listed::remove);
    symbols.everywhere("restricted", restricted).forEach(listed::add);
    return List.copyOf(listed);
  }

  /** A limit of 0 must not pass for none. */
  private long limit(@Nullable Long given, long otherwise) {
    if (given != null && given == 0) {
      throw new BadInputException("group " + name + " needs limits from 1 to " + RiskGroup.MOST);
    }
    return given == null ? otherwise : given;
  }
}
