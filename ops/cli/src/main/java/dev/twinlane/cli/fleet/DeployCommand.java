package dev.twinlane.cli.fleet;

import dev.twinlane.admin.fleet.Spec;
import dev.twinlane.admin.setup.ClusterToml;
import dev.twinlane.cli.Ranges;
import dev.twinlane.desk.client.ApiClient;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Starts a strategy on a running cluster. */
@Command(
    name = "deploy",
    sortOptions = false,
    description = "Starts a strategy from a jar. Repeating the same command is harmless.")
public final class DeployCommand extends RolloutCommand {

  @Option(names = "--jar", required = true, paramLabel = "JAR", description = "The strategy's jar.")
  Path jarFile = Path.of("");

  @Option(
      names = "--class",
      required = true,
      paramLabel = "CLASS",
      description = "Its class, with the package.")
  String className = "";

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "A name, unique in the cluster.")
  String name = "";

  @Option(
      names = "--symbols",
      required = true,
      paramLabel = "SYMBOLS",
      description = "Its symbols, by name or number, with commas between.")
  List<String> symbols = new ArrayList<>();

  @Option(
      names = "--home",
      required = true,
      paramLabel = "SITE",
      description = "The site that normally sends its orders: north or south.")
  Site home = Site.NORTH;

  @Option(
      names = "--worker",
      paramLabel = "N",
      description = "Its worker at each site (default: chosen by memory and measured load).")
  @Nullable Integer worker;

  @Mixin Terms terms = new Terms();
  @Mixin DataOption data = new DataOption();

  public DeployCommand(PrintStream out) {
    super(out, "deploy");
  }

  @Override
  protected int run(ApiClients desks) throws IOException {

    try {
      Deployment.checkName(name);
    } catch (BadInputException e) {
      throw new BadInputException("--name: " + e.getMessage());
    }
    Ranges.check("--worker", worker == null ? 1 : worker, 1, ClusterToml.MAX_WORKERS);
    Map<String, Long> limits = terms.given();
    Spec spec =
        new Spec(
            "",
            name,
            data.uploads.jar(jarFile),
            className,
            symbols,
            List.of(),
            home.label(),
            worker == null ? 0 : worker,
            terms.parameters,
            limits,
            data.hashes(),
            null);
    ApiClient desk = desks.best();
    return carryOut(desk, prepare(desk, spec, data.uploads));
  }
}
