package dev.twinlane.sim.check;

import dev.twinlane.sim.Events;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.SignalBatch;
import dev.twinlane.wire.SignalEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * No signal is logged twice, and each that was confirmed is logged under the number that its
 * publisher was told. The simulator gives every signal values of its own.
 */
public final class SignalCheck {
  private final Map<Integer, Long> counts = new HashMap<>();
  private final Map<Map<String, String>, SignalEntry.Signal> byValues = new HashMap<>();
  private final List<SignalEntry.Signal> confirmed = new ArrayList<>();

  void logged(long position, Entry entry) {
    if (entry instanceof SignalEntry.Signal signal) {
      if (byValues.put(signal.values(), signal) != null) {
        throw Events.violation("a signal is logged twice:", signal, "at", position);
      } else if (counts.merge(signal.strategy(), 1L, Long::sum) != signal.number()) {
        throw Events.violation("a signal is numbered out of turn:", signal, "at", position);
      }
    }
  }

  public void onConfirmed(SignalBatch batch, long through) {
    for (int i = 0; i < batch.signals().size(); i++) {
      confirmed.add(batch.entry(i, through - batch.signals().size()));
    }
  }

  public void requireConfirmedAreLogged() {
    for (SignalEntry.Signal signal : confirmed) {
      if (!signal.equals(byValues.get(signal.values()))) {
        throw Events.violation("a confirmed signal is not in the log:", signal);
      }
    }
  }
}
