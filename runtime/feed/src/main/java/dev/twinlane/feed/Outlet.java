package dev.twinlane.feed;

import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** How a handler's ticks appear to the lanes: under which symbols, and in whose numbering. */
final class Outlet {
  /** Which days begin with every bid and ask. */
  enum Restating {
    NEVER,
    /** Before the first day, no lane has a quote to replace. */
    FROM_THE_SECOND_DAY,
    EACH_DAY
  }

  /** That of feed 0, whose symbols are the first venue's and whose numbering counts as its. */
  static final Outlet OF_THE_VENUE = new Outlet("", new int[0], 0, Restating.FROM_THE_SECOND_DAY);

  /** That of a named feed, or empty. */
  final String name;

  /** For each of the handler's symbols, the cluster's number. It is empty if they are the same. */
  private final int[] symbols;

  private final StreamMessage.@Nullable Source numbering;
  private final Restating restating;

  private Outlet(String name, int[] symbols, long id, Restating restating) {
    this.name = name;
    this.restating = restating;
    this.symbols = symbols;
    numbering = id == 0 ? null : new StreamMessage.Source(id);
  }

  /** Handlers share a numbering only if they give the same {@code fingerprint}. */
  static Outlet of(NamedFeed feed, int fingerprint) {
    return new Outlet(
        feed.name(),
        feed.symbols().stream().toArray(),
        positive(31 * feed.key() + fingerprint),
        Restating.FROM_THE_SECOND_DAY);
  }

  /** Makes that of a handler which shares its numbering with no other. */
  static Outlet alone(NamedFeed feed, long random, Restating restating) {
    return new Outlet(feed.name(), feed.symbols().stream().toArray(), positive(random), restating);
  }

  int symbols() {
    return symbols.length;
  }

  /** Returns the handler's own number for one of the cluster's symbols, or a negative one. */
  int own(int symbol) {
    return symbols.length == 0 ? symbol : Arrays.binarySearch(symbols, symbol);
  }

  /** Returns whether its source keeps books, and so takes back each order that has ended. */
  boolean hasBooks() {
    return restating == Restating.FROM_THE_SECOND_DAY;
  }

  /** A feed of FIX data has a number for every symbol that its venue may ever list. */
  boolean hasOnlyListedSymbols() {
    return restating != Restating.NEVER;
  }

  boolean restatesAtTheOpenOf(int day) {
    return restating == Restating.EACH_DAY
        || (restating == Restating.FROM_THE_SECOND_DAY && day > 1);
  }

  /** Keeps clear of the values that {@link FeedPlaces.Place} has a use for. */
  private static long positive(long id) {
    return (id & Long.MAX_VALUE) | 1;
  }

  StreamMessage.Source numbering(VenueDays days) {
    return numbering == null ? days.source() : numbering;
  }

  /** Gives the ticks of a run the cluster's numbers for their symbols, in place. */
  void renumber(MutableDirectBuffer run, int count) {
    for (int i = 0; i < count && symbols.length > 0; i++) {
      long word = run.getLong(Ticks.at(0, i));
      int symbol = symbols[Ticks.symbol(word)];
      run.putLong(
          Ticks.at(0, i), Ticks.firstWord(Ticks.kindOrdinal(word), symbol, Ticks.price(word)));
    }
  }
}
