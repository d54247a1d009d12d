package dev.twinlane.sim.command;

import dev.twinlane.io.BadInputException;
import dev.twinlane.sim.Sim;
import dev.twinlane.sim.SlowSweep;
import java.io.PrintStream;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the seeded simulator. */
@Command(
    name = "sim",
    description = "Runs whole clusters under seeded faults, in a simulated world.")
public final class SimCommand implements Callable<Integer> {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");

  @Option(
      names = "--seeds",
      required = true,
      paramLabel = "A..B",
      description = "The seeds from A to B inclusive, or one seed.")
  String seeds = "";

  @Option(names = "--trace", description = "Prints each seed's events.")
  boolean trace;

  @Option(
      names = "--fix",
      description = "Trades through the gateway, at a FIX venue that never deduplicates.")
  boolean fix;

  @Option(
      names = "--slow",
      arity = "0..1",
      paramLabel = "WORDS",
      description =
          "Makes each link, disk and process slow in turn, and times the orders."
              + " WORDS, such as 'disk steady', choose among the cases.")
  @Nullable String slow;

  private final PrintStream out;

  public SimCommand(PrintStream out) {
    this.out = out;
  }

  @Override
  public Integer call() {
    Matcher range = RANGE.matcher(seeds);
    if (!range.matches()) {
      throw new BadInputException(
          "--seeds: '" + seeds + "' is not a range of seeds such as 1..100");
    }
    Sim.Venue venue = fix ? Sim.Venue.FIX : Sim.Venue.EXCHANGE;
    long first = Long.parseLong(range.group(1));
    long last = range.group(2) == null ? first : Long.parseLong(range.group(2));
    boolean held =
        slow == null
            ? Sim.run(first, last, venue, trace, out)
            : SlowSweep.run(first, last, venue, slow, trace, out);
    return held ? 0 : 1;
  }
}
