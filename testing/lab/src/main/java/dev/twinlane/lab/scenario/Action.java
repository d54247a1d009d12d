package dev.twinlane.lab.scenario;

import java.util.List;
import java.util.Locale;

/** What a fault does, with the keys that it takes besides the common ones. */
public enum Action {
  KILL("looks"),
  REBOOT,
  PAUSE,
  WIPE,
  ROLLBACK("copy_at"),
  CORRUPT,
  ISOLATE("keep"),
  CUT("peer", "one_way"),
  DELAY("peer", "add"),
  SLOW("factor"),
  SNAPSHOT,
  CLOCK_JUMP("by"),
  HANDOVER,
  PAUSE_AT_SEND,
  DISK_FULL,
  DISK_STALL,
  VOUCH,
  SITE_GONE,
  HALT,
  HALT_AND_CANCEL,
  HICCUP("peer", "add", "every", "one_way"),
  SLOW_DISK("add"),
  STUTTER("add", "every");

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable
  private final List<String> keys;

  Action(String... keys) {
    this.keys = List.of(keys);
  }

  /** Returns the word that a scenario's {@code do} has. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  List<String> keys() {
    return keys;
  }
}
