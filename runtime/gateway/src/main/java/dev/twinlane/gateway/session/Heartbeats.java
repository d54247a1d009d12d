package dev.twinlane.gateway.session;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.state.login.Login;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Finds the shortest heartbeat that a venue takes, unless the settings fix one. A venue that does
 * not evict keeps a silent holder's login for about three of them.
 *
 * <p>FIX has no code for the refusal of a heartbeat. If the venue's words do not name it, the next
 * Logon at that address tries the longest, whose success shows that it was the cause. Once either
 * site has had a heartbeat taken, a Logon that fails far more likely found its login busy.
 */
final class Heartbeats {
  private static final List<Integer> USUAL_SECONDS = List.of(5, 10, 15, 20);
  private static final Pattern NAMED = Pattern.compile("(?i)heart ?b(ea)?t|\\b108\\b");
  private static final Pattern NUMBER = Pattern.compile("(?<![\\d.:])\\d{1,3}(?![\\d:])");

  /** A heartbeat that has been taken is doubted only after so many failures at one address. */
  private static final int FAILURES_AGAINST_A_PROOF = 30;

  private final int longest;
  private int shortest;
  private boolean taken;

  /** When the last session opened whose heartbeat it has heard of. */
  private long watchedNs;

  /** The longest that the last session of any order login has had, or 0 if one is unknown. */
  private int inUse;

  /** One address of one login. A standby's refusal says nothing of the main address. */
  static final class Door {
    private int failures;
  }

  Heartbeats(FixSettings venue) {
    longest = venue.heartbeatSeconds();
    shortest = venue.session().failover().seeksHeartbeat() ? 1 : longest;
  }

  /** Returns what the next Logon asks for. */
  int secondsAt(Door door) {
    return door.failures >= (taken ? FAILURES_AGAINST_A_PROOF : 1) ? longest : shortest;
  }

  /** Returns the longest that a login of the venue may have. */
  int atMostSeconds() {
    return inUse > 0 ? inUse : taken ? shortest : longest;
  }

  /** Learns from the log what the venue has taken from either site. */
  void watch(List<Login> logins) {
    boolean allKnown = true;
    inUse = 0;
    for (Login login : logins) {
      int asked = login.heartbeat.askedSeconds();
      if (login.openedNs() > watchedNs && asked == shortest) {
        watchedNs = login.openedNs();
        taken = true;
      }
      if (login.listed && login.openedNs() != 0) {
        allKnown &= asked > 0;
        inUse = Math.max(inUse, login.heartbeat.seconds());
      }
    }
    inUse = allKnown ? inUse : 0;
  }

  void onTaken(Door door, int asked) {
    shortest = !taken && door.failures > 0 && asked > shortest ? next() : shortest;
    taken |= asked == shortest;
    door.failures = 0;
  }

  /** Hears of a Logon that got no session, or one that ended at once. */
  void onFailed(Door door, int asked, String words) {
    if (asked != shortest) {
      door.failures = 0;
    } else if (NAMED.matcher(words).find()) {
      taken = false;
      door.failures = 0;
      shortest =
          NUMBER
              .matcher(words)
              .results()
              .mapToInt(found -> Integer.parseInt(found.group()))
              .filter(named -> named > asked && named <= longest)
              .min()
              .orElse(next());
    } else {
      door.failures++;
    }
  }

  private int next() {
    return USUAL_SECONDS.stream()
        .filter(usual -> usual > shortest && usual < longest)
        .findFirst()
        .orElse(longest);
  }
}
