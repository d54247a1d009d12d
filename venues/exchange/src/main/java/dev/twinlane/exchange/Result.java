package dev.twinlane.exchange;

import dev.twinlane.exchange.journal.Event;
import org.jspecify.annotations.Nullable;

/** What became of a fence or an intent that reached the exchange. */
public enum Result {
  ACCEPTED("accepted"),
  REJECTED("rejected"),
  DUPLICATE("duplicate"),
  STALE_EPOCH("stale-epoch"),
  TOO_LATE("too-late");

  private final String label;

  Result(String label) {
    this.label = label;
  }

  /** Returns what became of a fence or an intent, or null if the event is neither. */
  static @Nullable Result of(Event event) {
    return switch (event.kind) {
      case START, LIFE, CLOCK, OPEN, CLOSE, ACCOUNT, POSITION -> null;
      case DUPLICATE_ORDER -> DUPLICATE;
      case LATE_ORDER -> TOO_LATE;
      case STALE_ORDER, STALE_FENCE -> STALE_EPOCH;
      case REPORT ->
          switch (event.report.type) {
            case ACCEPTED, FENCED -> ACCEPTED;
            case REJECTED -> REJECTED;
            case FILL, CANCELLED, CANCELLED_UNSENT, BUSTED, RESTATED -> null;
          };
    };
  }

  /** Returns the spelling in {@code exchange.csv}. */
  public String label() {
    return label;
  }
}
