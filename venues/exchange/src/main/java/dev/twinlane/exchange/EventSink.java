package dev.twinlane.exchange;

import dev.twinlane.exchange.journal.Event;

/** Takes what the {@link Matcher} decides. */
interface EventSink {
  /** Stamps an event with its kind, time and report number, and keeps a copy. */
  void record(Event.Kind kind, Event event);
}
