package dev.twinlane.engine.orders;

import static dev.twinlane.engine.orders.ProfileShares.PROFILE_BITS;
import static dev.twinlane.engine.orders.ProfileShares.PROFILE_MASK;

import dev.twinlane.wire.AccountCode;

/**
 * Says in one number where some shares lie: under which profile they were traded, in which {@link
 * AccountCode account}, and whether an operator has cast doubt on that. With no account and no
 * doubt, it is the profile.
 */
final class AccountKey {
  private static final int DOUBTED = 1 << PROFILE_BITS;
  private static final int CODE_SHIFT = PROFILE_BITS + 1;

  private AccountKey() {}

  static int of(int profile, int code) {
    return code << CODE_SHIFT | profile;
  }

  static int profile(int key) {
    return key & PROFILE_MASK;
  }

  static int code(int key) {
    return key >>> CODE_SHIFT;
  }

  static int doubted(int key) {
    return key | DOUBTED;
  }

  static boolean isDoubted(int key) {
    return (key & DOUBTED) != 0;
  }
}
