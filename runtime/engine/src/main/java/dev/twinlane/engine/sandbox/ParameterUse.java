package dev.twinlane.engine.sandbox;

import dev.twinlane.api.Parameters;
import dev.twinlane.api.Strategy;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * Finds the parameters that a strategy's code has no use for, such as misspelt ones, and the values
 * of which it would drop a part.
 */
public final class ParameterUse {
  private final Set<String> read = new TreeSet<>();
  private final Map<String, String> inexact = new TreeMap<>();
  private final Map<String, String> values;
  private BooleanSupplier refusesLateReads = () -> false;
  private boolean watching = true;

  public ParameterUse(Map<String, String> values) {
    this.values = values;
  }

  /** Says under which rules a callback that reads an inexact value throws. */
  public void refuseLateReadsWhile(BooleanSupplier condition) {
    refusesLateReads = condition;
  }

  /** Notes a name that the code asks for. */
  public void noteRead(String name) {
    if (watching) {
      read.add(name);
    }
  }

  /**
   * Notes a value that the code can read only in part. At its start that must not throw, since it
   * starts again from each snapshot, and earlier releases admitted such values.
   */
  public void noteInexact(String name, String problem) {
    if (watching) {
      inexact.putIfAbsent(name, problem);
    } else if (refusesLateReads.getAsBoolean()) {
      throw new IllegalArgumentException(problem);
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
   * to read them in a later callback, or else one that is inexact. Returns empty if there are none.
   */
  public String problem(Strategy code, Collection<String> given) {
    List<String> unused =
        given.stream()
            .filter(name -> !read.contains(name) && !maySpell(code, name))
            .sorted()
            .toList();
    if (unused.isEmpty()) {
      tryLateReads(code);
      return given.stream()
          .sorted()
          .filter(inexact::containsKey)
          .findFirst()
          .map(inexact::get)
          .orElse("");
    }
    String known = read.isEmpty() ? "" : "; it reads " + String.join(", ", read);
    return code.getClass().getName() + " has no parameter " + String.join(", ", unused) + known;
  }

  /** Reads the numbers that a later callback would, but for those that it looks at as text too. */
  private void tryLateReads(Strategy code) {
    if (code.getClass().getClassLoader() instanceof JarLoader jar) {
      Parameters trial = new Parameters(values, name -> {}, inexact::putIfAbsent);
      Set<String> texts = ParameterCalls.names(jar.program, "text");
      Set<String> prices = ParameterCalls.names(jar.program, "price");
      Set<String> numbers = ParameterCalls.names(jar.program, "decimal");
      numbers.addAll(prices);
      numbers.removeAll(texts);
      for (String name : numbers) {
        try {
          double unused =
              prices.contains(name) ? (double) trial.price(name, 0) : trial.decimal(name, 0);
        } catch (IllegalArgumentException malformed) {
          inexact.putIfAbsent(name, String.valueOf(malformed.getMessage()));
        }
      }
    }
  }

  /** Code that came from no jar may hold any text. */
  private static boolean maySpell(Strategy code, String text) {
    return !(code.getClass().getClassLoader() instanceof JarLoader jar) || jar.program.spells(text);
  }
}
