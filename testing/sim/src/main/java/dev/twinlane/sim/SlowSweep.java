package dev.twinlane.sim;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import dev.twinlane.sim.slow.Ailment;
import java.io.PrintStream;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes each link, disk and process slow in turn, and judges P9 while it is. */
public final class SlowSweep {
  private SlowSweep() {}

  private record Verdict(boolean held, String line) {}

  /**
   * Prints a line for each ailment and seed, and returns whether all held. Even seeds strike North
   * and odd ones South.
   *
   * @param words what an ailment's name must contain, separated by spaces
   */
  public static boolean run(
      long first, long last, Sim.Venue venue, String words, boolean trace, PrintStream out) {
    long held = 0;
    long all = 0;
    for (long seed = first; seed <= last; seed++) {
      for (Verdict verdict : run(seed, venue, words, trace ? out : null)) {
        out.println(verdict.line);
        held += verdict.held ? 1 : 0;
        all++;
      }
    }
    if (all == 0) {
      throw new BadInputException("--slow: no ailment of these seeds is named '" + words + "'");
    }
    out.printf("%d of %d held%n", held, all);
    return held == all;
  }

  private static List<Verdict> run(
      long seed, Sim.Venue venue, String words, @Nullable PrintStream trace) {
    Site site = seed % 2 == 0 ? Site.NORTH : Site.SOUTH;
    List<Ailment> named = new TimedTrial(seed, venue, null).ailments(site);
    IntStream chosen =
        IntStream.range(0, named.size()).filter(i -> matches(named.get(i).name(), words));
    return (trace == null ? chosen.parallel() : chosen)
        .mapToObj(i -> judge(seed, venue, site, i, trace))
        .toList();
  }

  private static boolean matches(String name, String words) {
    return words.isBlank() || List.of(name.split(" ")).containsAll(List.of(words.split(" +")));
  }

  private static Verdict judge(
      long seed, Sim.Venue venue, Site site, int index, @Nullable PrintStream trace) {
    TimedTrial trial = new TimedTrial(seed, venue, trace);
    Ailment ailment = trial.ailments(site).get(index);
    String label = String.format("seed %d  %-52s ", seed, ailment.name());
    try {
      TimedTrial.Figures figures = trial.suffer(ailment);
      boolean held = figures.within(ailment, venue);
      return new Verdict(held, label + figures + (held ? "" : "  BROKE"));
    } catch (AssertionError broken) {
      return new Verdict(false, label + broken.getMessage() + "  BROKE");
    }
  }
}
