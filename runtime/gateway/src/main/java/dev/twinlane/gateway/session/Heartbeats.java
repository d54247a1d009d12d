package dev.twinlane.gateway.session;

import dev.twinlane.gateway.FixSettings;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Finds the shortest heartbeat that a venue takes, unless the settings fix one. A venue that does
 * not evict keeps a silent holder's login for about three of them.
 *
 * <p>FIX has no code for the refusal of a heartbeat. If the venue's words do not name it, the next
 * Logon tries the longest, whose success shows that it was the cause.
 */
final class Heartbeats {
  private static final List<Integer> USUAL_SECONDS = List.of(5, 10, 15, 20);
  private static final Pattern NAMED = Pattern.compile("(?i)heart ?b(ea)?t|\\b108\\b");
  private static final Pattern NUMBER = Pattern.compile("(?<![\\d.:])\\d{1,3}(?![\\d:])");

  private final int longest;
  private int shortest;
  private boolean taken;
  private boolean inDoubt;

  Heartbeats(FixSettings venue) {
    longest = venue.heartbeatSeconds();
    shortest = venue.session().failover().seeksHeartbeat() ? 1 : longest;
  }

  /** Returns what the next Logon asks for. */
  int seconds() {
    return inDoubt ? longest : shortest;
  }

  /** Returns the longest that a login of the venue may have. */
  int atMostSeconds() {
    return taken ? shortest : longest;
  }

  void onTaken(int asked) {
    taken |= asked == shortest;
    shortest = inDoubt && asked > shortest ? next() : shortest;
    inDoubt = false;
  }

  /** Hears of a Logon that got no session, or one that ended at once. */
  void onFailed(int asked, String words) {
    if (asked != shortest) {
      inDoubt = false;
    } else if (NAMED.matcher(words).find()) {
      taken = false;
      shortest =
          NUMBER
              .matcher(words)
              .results()
              .mapToInt(found -> Integer.parseInt(found.group()))
              .filter(named -> named > asked && named <= longest)
              .min()
              .orElse(next());
    } else {
      inDoubt = !taken;
    }
  }

  private int next() {
    return USUAL_SECONDS.stream()
        .filter(usual -> usual > shortest && usual < longest)
        .findFirst()
        .orElse(longest);
  }
}
