package dev.twinlane.cli.fleet;

import dev.twinlane.admin.client.DataFile;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.StrategyClient;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.admin.placement.Layout;
import dev.twinlane.api.DataSet;
import dev.twinlane.cli.ActionCommand;
import dev.twinlane.cli.Ranges;
import dev.twinlane.engine.LoadedData;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Starts a strategy on a running cluster. */
@Command(
    name = "deploy",
    sortOptions = false,
    description = "Starts a strategy from a jar. Repeating the same command is harmless.")
public final class DeployCommand extends ActionCommand {

  @Option(names = "--jar", required = true, paramLabel = "JAR", description = "The strategy's jar.")
  Path jarFile = Path.of("");

  @Option(names = "--class", required = true, paramLabel = "CLASS", description = "Its class.")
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
      split = ",",
      paramLabel = "SYMBOL",
      description = "Its symbols, by name or number.")
  List<String> symbols = new ArrayList<>();

  @Option(
      names = "--home",
      required = true,
      paramLabel = "SITE",
      description = "The site that normally emits: north or south.")
  Site home = Site.NORTH;

  @Option(
      names = "--worker",
      paramLabel = "N",
      description = "Its worker at each site (default: chosen by memory and measured load).")
  @Nullable Integer worker;

  @Mixin Terms terms = new Terms();
  @Mixin Uploads uploads = new Uploads();

  public DeployCommand(PrintStream out) {
    super(out, 30);
  }

  @Override
  protected int run(Operator operator) throws IOException {
    Deployment.checkName(name);
    Ranges.check(
        "--worker", worker == null ? 1 : worker, 1, operator.config().topology().workersPerSite());
    long stateBytes = terms.stateBytes(Terms.USUAL_STATE_MB << 20);
    Deployment.Limits limits = terms.limits(Deployment.Limits.DEFAULTS);
    byte[] jar = Uploads.readJar(jarFile);
    int[] symbolNumbers = new SymbolNames(operator).numbers("--symbols", symbols);
    Map<String, DataFile> data = uploads.dataFiles();
    Survey survey = operator.surveyWhenLed(timeout());
    Layout layout = Layout.of(operator.config(), survey);
    PlacementOptions seat = PlacementOptions.choose(layout, name, home, stateBytes, worker);
    Function<PlacementOptions, Deployment> at =
        place ->
            new Deployment(
                    place.number(),
                    name,
                    place.lane(),
                    home,
                    place.worker(),
                    Operator.jarHash(jar),
                    className,
                    terms.parameters,
                    symbolNumbers,
                    stateBytes,
                    limits)
                .with(draft -> data.forEach((key, file) -> draft.data.put(key, file.hash())));
    checkStarts(at.apply(seat), jar);
    if (layout.tenants().stream().noneMatch(tenant -> tenant.name().equals(name))) {
      seat = seat.claim(operator, name, timeout());
    }
    Deployment deployment = at.apply(seat);
    StrategyClient client =
        new StrategyClient(operator, survey, seat.number(), seat.lane(), seat.worker(), timeout());
    client.store(List.of(jar), data.values(), uploads.oneSite);
    client.prepare(deployment);
    client.commit(new Entry.Deploy(deployment, author.name));
    out.printf(
        "%s is deployed as strategy %s, in lane %s on worker %s.%n",
        name, seat.number(), seat.lane(), seat.worker());
    return 0;
  }

  /**
   * A name and a number are taken for good, so one that would fault at its start is stopped here.
   */
  private void checkStarts(Deployment deployment, byte[] jar) throws IOException {
    Map<String, DataSet> data = new TreeMap<>();
    for (Map.Entry<String, Path> file : uploads.data.entrySet()) {
      data.put(file.getKey(), LoadedData.read(file.getValue()));
    }
    try {
      new StrategyCode(jar).checkStarts(deployment, data);
    } catch (BadInputException e) {
      throw new BadInputException(jarFile + ": " + e.getMessage());
    }
  }
}
