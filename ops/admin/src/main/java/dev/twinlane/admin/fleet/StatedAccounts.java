package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.OwnAccounts;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.ManualEntry.Held;
import dev.twinlane.wire.VenueSymbols;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Reads where an operator says that one strategy's positions lie.
 *
 * @param venues the strategy's accounts at each venue
 * @param symbols finds a symbol by its name
 */
record StatedAccounts(List<OwnAccounts> venues, ToIntFunction<String> symbols) {
  private static final Pattern PART = Pattern.compile("(.+)=([-+]?\\d{1,13})@(.+)");

  static boolean namesShares(String text) {
    return PART.matcher(text).matches();
  }

  /** Each text is an account, or a part such as {@code AAPL=-300@PAIRS}. */
  List<Held> read(List<String> texts) {
    List<Held> all = new ArrayList<>();
    Set<List<Integer>> subjects = new HashSet<>();
    for (String text : texts) {
      for (Held one : read(text)) {
        if (!subjects.add(List.of(one.venue(), one.symbol(), one.isRest() ? 0 : one.profile()))) {
          throw new BadInputException(
              one.isRest()
                  ? "only one account of a venue can hold the rest; give the others as SYMBOL=SHARES@NAME"
                  : "'" + text + "' names a symbol and account a second time");
        }
        all.add(one);
      }
    }
    return all;
  }

  private List<Held> read(String text) {
    Matcher part = PART.matcher(text);
    if (!part.matches()) {
      return having(text, venues).stream()
          .map(at -> Held.rest(at.venue(), at.profileOf(text).orElseThrow()))
          .toList();
    }
    int symbol = symbols.applyAsInt(part.group(1));
    int venue = VenueSymbols.venueOf(symbol);
    OwnAccounts at =
        having(part.group(3), venues.stream().filter(one -> one.venue() == venue).toList()).get(0);
    int profile = at.profileOf(part.group(3)).orElseThrow();
    return List.of(new Held(venue, symbol, profile, Long.parseLong(part.group(2))));
  }

  private static List<OwnAccounts> having(String account, List<OwnAccounts> some) {
    List<OwnAccounts> found =
        some.stream().filter(at -> at.profileOf(account).isPresent()).toList();
    if (found.isEmpty()) {
      String known =
          some.stream().flatMap(OwnAccounts::names).distinct().collect(Collectors.joining(", "));
      throw new BadInputException(
          "it has no account '" + account + "'" + (known.isEmpty() ? "" : ", only " + known));
    }
    return found;
  }
}
