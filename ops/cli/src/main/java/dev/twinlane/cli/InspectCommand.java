package dev.twinlane.cli;

import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.io.PrintStream;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Looks into a running strategy. */
@Command(
    name = "inspect",
    sortOptions = false,
    description = "Shows a running strategy's log, gauges or state.")
final class InspectCommand extends DeskCommand {
  /** What there is to see. */
  enum Part {
    LOG,
    GAUGES,
    STATE
  }

  @Parameters(index = "0", paramLabel = "STRATEGY", description = "The strategy's name.")
  String strategy = "";

  @Parameters(index = "1", paramLabel = "PART", description = "log, gauges or state.")
  Part part = Part.LOG;

  @Option(names = "--name", paramLabel = "NAME", description = "Only this piece of state.")
  String name = "";

  @Option(names = "--from", paramLabel = "CELL", description = "Where in that piece to start.")
  @Nullable Long from;

  InspectCommand(PrintStream out) {
    super(out, 30);
  }

  @Override
  protected int run(ApiClients api) throws IOException {
    if (part != Part.STATE && (from != null || !name.isEmpty())) {
      throw new BadInputException("--name and --from go with state");
    }
    String path = "/api/" + part.name().toLowerCase(Locale.ROOT);
    return show(api, path, "strategy", strategy, "name", name, "from", Objects.toString(from, ""));
  }
}
