package dev.twinlane.engine.orders;

import dev.twinlane.engine.Region;
import dev.twinlane.wire.AccountCode;
import java.util.List;

/** The accounts that a strategy's profiles trade in, as its latest flatten has named them. */
final class PresentAccounts {
  static final int WORDS = AccountCode.MOST_A_STRATEGY;
  static final int NONE = -1;

  private static final int VENUE_SHIFT = Integer.SIZE;

  /** Each has a venue above an {@link AccountKey}. A zero ends them. */
  private final Region words;

  PresentAccounts(Region words) {
    this.words = words;
  }

  void set(List<AccountCode> all) {
    for (int at = 0; at < WORDS; at++) {
      words.update(at, at < all.size() ? word(all.get(at)) : 0);
    }
  }

  /** Takes an order's own account for that of its profile, since the sites' settings may differ. */
  void correct(AccountCode seen) {
    int at = find(seen.venue(), seen.profile(), AccountCode.UNKNOWN);
    if (at != NONE) {
      words.update(at, word(seen));
    }
  }

  boolean areKnownAt(int venue) {
    return find(venue, NONE, AccountCode.UNKNOWN) != NONE;
  }

  /** Returns the code of a profile under which an account is closed, if that is known. */
  int codeOf(int venue, int profile) {
    int at = find(venue, profile, AccountCode.UNKNOWN);
    return at == NONE ? AccountCode.UNKNOWN : AccountKey.code((int) words.get(at));
  }

  /** Returns the profile under which an account is closed, or {@link #NONE}. */
  int profileOf(int venue, int code) {
    int at = find(venue, NONE, code);
    return at == NONE ? NONE : AccountKey.profile((int) words.get(at));
  }

  private int find(int venue, int profile, int code) {
    for (int at = 0; at < WORDS && words.get(at) != 0; at++) {
      int key = (int) words.get(at);
      if (words.get(at) >>> VENUE_SHIFT == venue
          && (profile == NONE || AccountKey.profile(key) == profile)
          && (code == AccountCode.UNKNOWN || AccountKey.code(key) == code)) {
        return at;
      }
    }
    return NONE;
  }

  private static long word(AccountCode one) {
    return (long) one.venue() << VENUE_SHIFT | AccountKey.of(one.profile(), one.code());
  }
}
