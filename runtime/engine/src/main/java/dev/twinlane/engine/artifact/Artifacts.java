package dev.twinlane.engine.artifact;

import dev.twinlane.api.DataSet;
import dev.twinlane.api.Strategy;
import java.util.Map;
import java.util.function.Supplier;

/**
 * What a deployment names, loaded.
 *
 * @param code makes a new instance each time, or throws {@link BadInputException}
 * @param data its data sets by name
 */
public record Artifacts(Supplier<Strategy> code, Map<String, DataSet> data) {
  /** Those of a retired strategy. */
  public static final Artifacts NONE = new Artifacts(() -> new Strategy() {}, Map.of());
}
