package dev.twinlane.market;

import dev.twinlane.io.BadInputException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** What a column of a quote or trade file can hold, and the headings that it goes by. */
enum Column {
  TIME(
      "timestamp|datetime|time|ts|tsevent|(event|exchange|trade|transact|transaction|sip|quote)time(stamp)?",
      "(time|timestamp|datetime|ts)(utc|gmt|s|ms|us|ns)|(utc|gmt|unix|epoch)(time|timestamp)?|timem",
      "(local|receive|recv)time(stamp)?|tsrecv"),
  DATE("date|day|tradedate"),
  // A heading does not say whether these three are to be added to the time, so only a user does.
  MS,
  US,
  NS,
  VENUE("ex|exch|exchange|venue|mic|marketcenter|(exchange|venue|participant)(id|code)"),
  SYMBOL("symbol|ticker|sym|symroot|ric|instrument|pair|security", "(instrument|product|symbol)id"),
  SUFFIX("(sym|symbol|ticker)?suffix|shareclass"),
  KIND("kind|type|eventtype|ticktype|event|action"),
  SIDE("side|bookside"),
  BID("(best)?bid(price|px)?(0|00|1)?|bids0price"),
  BID_SIZE("(best)?bid(size|siz|sz|amount|qty|quantity|volume|vol)(0|00|1)?|bids0amount"),
  ASK("(best)?(ask|offer|ofr)(price|px)?(0|00|1)?|asks0price"),
  ASK_SIZE(
      "(best)?(ask|offer|ofr)(size|siz|sz|amount|qty|quantity|volume|vol)(0|00|1)?|asks0amount"),
  PRICE("(trade|last)?(price|px)|last"),
  /** A user's word that the price is that of the last trade, which the rows repeat. */
  LAST,
  /** A user's word that each price is a trade of its own. */
  TRADE,
  SIZE("(trade|last)?(size|sz|qty|quantity|shares)", "(trade|last)?(volume|vol)", "amount"),
  TOTAL("(total|cum|cumulative|acc|accumulated|day|daily)(volume|vol|qty|quantity)|acvol");

  private static final Pattern DECORATION = Pattern.compile("\\([^()]*\\)|[^\\p{L}\\p{N}]");

  /** The most telling first. */
  @SuppressWarnings("ImmutableEnumChecker") // the list is unmodifiable
  private final List<Pattern> tiers;

  private final String key = name().toLowerCase(Locale.ROOT);

  Column(String... tiers) {
    this.tiers = Arrays.stream(tiers).map(Pattern::compile).toList();
  }

  static Column named(String key) {
    List<String> keys = Arrays.stream(values()).map(Column::key).toList();
    int index = keys.indexOf(key.replace('-', '_'));
    if (index < 0) {
      throw new BadInputException(
          "there is no column role '" + key + "'; choose from " + String.join(", ", keys));
    }
    return values()[index];
  }

  /** Drops case, punctuation and a unit in brackets, so that "Bid Price ($)" is "bidprice". */
  static String plain(String heading) {
    return DECORATION.matcher(heading.toLowerCase(Locale.ROOT)).replaceAll("");
  }

  String key() {
    return key;
  }

  /** Returns the places of the headings that fit this column best. */
  List<Integer> candidates(List<String> headings) {
    List<String> plain = headings.stream().map(Column::plain).toList();
    return tiers.stream()
        .map(
            tier ->
                IntStream.range(0, headings.size())
                    .filter(i -> !plain.get(i).isEmpty() && tier.matcher(plain.get(i)).matches())
                    .boxed()
                    .toList())
        .filter(places -> !places.isEmpty())
        .findFirst()
        .orElse(List.of());
  }
}
