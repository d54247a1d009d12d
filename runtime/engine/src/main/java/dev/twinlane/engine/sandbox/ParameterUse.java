package dev.twinlane.engine.sandbox;

import dev.twinlane.api.Strategy;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the parameters that a strategy's code has no use for, such as misspelt ones, and the prices
 * that it would round.
 */
public final class ParameterUse {
  private final Set<String> read = new TreeSet<>();
  private final Set<String> rounded = new TreeSet<>();
  private boolean watching = true;

  /** Notes a name that the code asks for. */
  public void noteRead(String name) {
    if (watching) {
      read.add(name);
    }
  }

  /** Notes a name whose value the code took as a price, though no price equals it. */
  public void noteRounded(String name) {
    if (watching) {
      rounded.add(name);
    }
  }

  /**
   * Ends the callbacks in which code usually reads parameters, so that later reads cost nothing.
   */
  public void stopWatching() {
    watching = false;
  }

  /**
   * Names those of {@code given} that the code has not read and does not spell either, as it would
   * to read them in a later callback, or else one that it rounded. Returns empty if there are none.
   */
  public String problem(Strategy code, Collection<String> given) {
    List<String> unused =
        given.stream()
            .filter(name -> !read.contains(name) && !maySpell(code, name))
            .sorted()
            .toList();
    if (unused.isEmpty()) {
      return rounded.stream()
          .filter(given::contains)
          .findFirst()
          .map(name -> "parameter " + name + " must be a price, with at most 4 decimals")
          .orElse("");
    }
    String known = read.isEmpty() ? "" : "; it reads " + String.join(", ", read);
    return code.getClass().getName() + " has no parameter " + String.join(", ", unused) + known;
  }

  /** Code that came from no jar may hold any text. */
  private static boolean maySpell(Strategy code, String text) {
    return !(code.getClass().getClassLoader() instanceof JarLoader jar) || jar.program.spells(text);
  }
}
