package dev.twinlane.fakes.fix;

import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Draws when a venue shows the quirks that it has. */
public final class Quirks {
  private final RandomGenerator random;
  private Set<Quirk> own = Set.of();
  private Consumer<Quirk> shown = quirk -> {};

  Quirks(RandomGenerator random) {
    this.random = random;
  }

  /** Gives the venue its quirks. The listener hears each time that one shows. */
  public void set(Set<Quirk> quirks, Consumer<Quirk> listener) {
    own = quirks;
    shown = listener;
  }

  boolean any() {
    return !own.isEmpty();
  }

  boolean shows(Quirk quirk, int oneIn) {
    boolean shows = own.contains(quirk) && random.nextInt(oneIn) == 0;
    if (shows) {
      shown.accept(quirk);
    }
    return shows;
  }
}
