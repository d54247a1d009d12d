package dev.twinlane.feed;

import dev.twinlane.feed.book.ItchDecoder;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Site;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;

/**
 * A feed of ITCH 5.0 over MoldUDP64.
 *
 * @param timeZone from whose midnight the messages count their time
 * @param symbols the venue's, by number
 * @param depth those whose price levels are given
 */
public record FeedSettings(
    ZoneId timeZone, List<String> symbols, List<String> depth, Access north, Access south) {
  /**
   * How one site gets the feed.
   *
   * @param lines where line A arrives, and then any other
   * @param networkInterface on which groups are joined, or one for each line with spaces between
   *     them, or empty if no line is a group
   * @param rerequest the servers that repeat lost messages
   */
  public record Access(
      List<Datagrams.Place> lines,
      String networkInterface,
      List<Datagrams.Place> rerequest,
      Glimpse glimpse) {
    public Access(
        List<Datagrams.Place> lines, String networkInterface, List<Datagrams.Place> rerequest) {
      this(lines, networkInterface, rerequest, Glimpse.NONE);
    }

    public String interfaceOf(Datagrams.Place line) {
      String[] names = networkInterface.split(" ", -1);
      return names[Math.min(names.length - 1, Math.max(0, lines.indexOf(line)))];
    }
  }

  /** The servers that give snapshots of the books, and the name under which a site logs in. */
  public record Glimpse(List<Datagrams.Place> servers, String login) {
    public static final Glimpse NONE = new Glimpse(List.of(), "");
  }

  public FeedSettings {
    for (String symbol : symbols) {
      if (!canCarry(symbol)) {
        throw new BadInputException(
            "the symbol "
                + symbol
                + " cannot be in an ITCH feed, where it has at most 8 ASCII characters");
      }
    }
  }

  public static boolean canCarry(String symbol) {
    return symbol.length() <= ItchDecoder.SYMBOL_BYTES
        && symbol.chars().allMatch(c -> c >= ' ' && c <= '~');
  }

  public Access at(Site site) {
    return site == Site.NORTH ? north : south;
  }

  /** Returns a hash of all that ticks depend on, besides the messages. */
  int fingerprint() {
    return Objects.hash(timeZone.getId(), symbols, depth);
  }
}
