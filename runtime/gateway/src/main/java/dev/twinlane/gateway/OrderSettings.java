package dev.twinlane.gateway;

import dev.twinlane.adapter.Adapters;
import dev.twinlane.adapter.FixDialect;
import dev.twinlane.adapter.FixField;
import dev.twinlane.adapter.StandardDialect;
import dev.twinlane.io.BadInputException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * What a venue wants in orders beside their terms, and what is kept of its reports.
 *
 * @param dialectJar where the dialect's adapter is, or empty if it is built in
 * @param profiles of those that fit an order, later ones override earlier ones
 * @param selfTradeTag the field that holds an order's self-trade group, or 0 if none does
 * @param selfTradeIds the venue's names for those groups, from the first on. Others go by number.
 * @param reportTags the fields of reports that are kept with them
 * @param replacesWhatRests whether a replace's quantity leaves out the order's fills
 */
public record OrderSettings(
    String dialect,
    String dialectJar,
    Map<String, String> dialectOptions,
    List<Profile> profiles,
    int selfTradeTag,
    List<String> selfTradeIds,
    List<Integer> reportTags,
    boolean replacesWhatRests) {
  public static final OrderSettings STANDARD = standard(0);

  /** Makes those of a venue that reads a replace as FIX 4.4 does. */
  public OrderSettings(
      String dialect,
      String dialectJar,
      Map<String, String> dialectOptions,
      List<Profile> profiles,
      int selfTradeTag,
      List<String> selfTradeIds,
      List<Integer> reportTags) {
    this(
        dialect,
        dialectJar,
        dialectOptions,
        profiles,
        selfTradeTag,
        selfTradeIds,
        reportTags,
        false);
  }

  /**
   * An account and tags for some orders.
   *
   * @param strategies their names, in which {@code *} stands for any text; or none, for all
   * @param number what their ticket must name, or 0 for every order
   * @param account or empty
   */
  public record Profile(List<String> strategies, int number, String account, List<FixField> tags) {
    boolean covers(String strategy) {
      return strategies.isEmpty()
          || strategies.stream()
              .anyMatch(name -> strategy.matches(Pattern.quote(name).replace("*", "\\E.*\\Q")));
    }
  }

  public static OrderSettings standard(int selfTradeTag) {
    return new OrderSettings(
        StandardDialect.Adapter.NAME, "", Map.of(), List.of(), selfTradeTag, List.of(), List.of());
  }

  /** Throws {@link BadInputException} if the dialect is not there, or refuses its options. */
  public FixDialect loadDialect() {
    try {
      return Adapters.find(dialect, dialectJar).dialect(dialectOptions);
    } catch (IllegalArgumentException e) {
      throw new BadInputException(String.valueOf(e.getMessage()));
    }
  }

  /** Returns the profiles that apply to a strategy's orders that name a number, or none by 0. */
  public List<Profile> profilesOf(String strategy, int number) {
    return profiles.stream()
        .filter(
            profile ->
                profile.covers(strategy) && (profile.number == 0 || profile.number == number))
        .toList();
  }

  /** Returns the numbers that a strategy may name, as the bits of a word. */
  public long profileNumbersOf(String strategy) {
    return profiles.stream()
        .filter(profile -> profile.covers(strategy))
        .mapToLong(profile -> 1L << profile.number)
        .reduce(1, (all, one) -> all | one);
  }

  public String selfTradeId(int group) {
    return group <= selfTradeIds.size() ? selfTradeIds.get(group - 1) : Integer.toString(group);
  }
}
