package dev.twinlane.sim.check;

import dev.twinlane.sim.Events;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.SignalBatch;
import dev.twinlane.wire.SignalEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * No signal is logged twice, and each that was confirmed is logged under the number that its
 * publisher was told. What a worker says a juggler has heard or missed, its code has. The simulator
 * gives every signal values of its own.
 */
public final class SignalCheck {
  private final Map<Integer, Long> counts = new HashMap<>();
  private final Map<Map<String, String>, SignalEntry.Signal> byValues = new HashMap<>();
  private final List<SignalEntry.Signal> confirmed = new ArrayList<>();

  private final Set<String> heard = new HashSet<>();

  /** Only a juggler says what it hears. */
  private final Set<Integer> unobserved = new HashSet<>();

  void onHeard(String id) {
    heard.add(id);
  }

  /** Judges a worker's word on a batch. */
  public void onAnswered(SignalBatch batch, long through, List<Long> missed) {
    for (int i = 0; i < batch.signals().size(); i++) {
      SignalEntry.Signal signal = batch.entry(i, through - batch.signals().size());
      boolean wasHeard = heard.contains(signal.values().get("id"));
      if (missed.contains(signal.number()) && wasHeard) {
        throw Events.violation("a signal that was heard is said to be missed:", signal);
      } else if (!missed.contains(signal.number())
          && !wasHeard
          && !unobserved.contains(signal.strategy())) {
        throw Events.violation("a confirmed signal was never heard:", signal);
      }
    }
  }

  private void noteCode(Deployment deployment) {
    if (!deployment.retired() && !deployment.className().equals("juggler")) {
      unobserved.add(deployment.strategy());
    }
  }

  void logged(long position, Entry entry) {
    if (entry instanceof Entry.Deploy deploy) {
      noteCode(deploy.deployment());
    } else if (entry instanceof Entry.Change change) {
      noteCode(change.deployment());
    } else if (entry instanceof SignalEntry.Signal signal) {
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
