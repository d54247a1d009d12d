package dev.twinlane.lab.faults;

import dev.twinlane.lab.scenario.PlannedFault;

/** Says in plain words what a fault does. */
final class Narration {
  private Narration() {}

  static String begun(PlannedFault fault) {
    String phrase =
        switch (fault.action()) {
          case KILL -> "%s dies: killed with no warning, its links silent";
          case REBOOT -> "%s dies and loses all that was only in memory";
          case PAUSE -> "%s freezes";
          case WIPE -> "%s dies and loses its disk";
          case ROLLBACK -> "%s dies and gets an old copy of its disk";
          case CORRUPT -> "%s dies and bits flip on its disk";
          case ISOLATE -> "%s is cut off";
          case CUT -> fault.oneWay() ? "%s can no longer reach %s" : "%s and %s are cut apart";
          case DELAY -> "the link from %s to %s slows down";
          case HICCUP -> "the link from %s to %s begins to hiccup";
          case SLOW_DISK -> "the disk of %s slows down";
          case STUTTER -> "%s begins to freeze again and again";
          case SLOW -> "the strategies on %s slow down";
          case SNAPSHOT -> "the strategies on %s are told to take snapshots";
          case CLOCK_JUMP -> "the wall clock of %s jumps";
          case HANDOVER -> "the operator moves trading off %s";
          case PAUSE_AT_SEND -> "%s freezes between its lease check and its send";
          case DISK_FULL -> "the disk of %s is full";
          case DISK_STALL -> "the disk of %s hangs";
          case VOUCH -> "the operator vouches for the disk of %s";
          case HALT -> "the operator halts trading, reaching %s";
          case HALT_AND_CANCEL -> "the operator halts trading and cancels orders, reaching %s";
          case SITE_GONE -> "the operator declares %s gone";
        };
    return phrase.formatted(fault.target(), fault.peer());
  }

  static String undone(PlannedFault fault) {
    return fault.effect().kills()
        ? fault.target() + " starts again"
        : "the " + fault.action().label() + " on " + fault.target() + " ends";
  }
}
