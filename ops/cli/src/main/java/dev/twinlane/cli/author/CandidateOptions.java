package dev.twinlane.cli.author;

import dev.twinlane.admin.fleet.Limit;
import dev.twinlane.api.DataSet;
import dev.twinlane.cli.fleet.Terms;
import dev.twinlane.cli.fleet.Uploads;
import dev.twinlane.engine.artifact.LoadedData;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.replay.Candidate;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code upgrade}, for a new jar that is only compared with the live one. */
final class CandidateOptions {
  @Option(
      names = "--class",
      paramLabel = "CLASS",
      description = "The new jar's class (default: the live strategy's).")
  String className = "";

  @Option(names = "--attach", paramLabel = "NAME=FILE", description = "A data set for the new jar.")
  Map<String, Path> attached = new TreeMap<>();

  @Mixin Terms terms = new Terms();

  boolean areGiven() {
    return !className.isEmpty()
        || attached.size() + terms.parameters.size() + terms.given().size() > 0;
  }

  Candidate load(Path jarFile) throws IOException {
    byte[] jar = Uploads.readJar(jarFile);
    Map<String, DataSet> data = new TreeMap<>();
    for (Map.Entry<String, Path> file : attached.entrySet()) {
      data.put(file.getKey(), LoadedData.read(file.getValue()));
    }
    return new Candidate(
        new StrategyCode(jar),
        StrategyCode.hash(jar),
        className,
        data,
        live ->
            Limit.apply(terms.given(), live)
                .with(draft -> draft.parameters.putAll(terms.parameters)));
  }
}
