package dev.twinlane.lab.scenario;

import dev.twinlane.io.Site;
import dev.twinlane.wire.Guards;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One {@code [[strategies]]} table.
 *
 * @param label what its strategies' names start with
 * @param jar the user's jar, or null for the examples
 * @param home null for half at each site
 */
public record StrategyGroup(
    String label,
    @Nullable Path jar,
    String className,
    Map<String, String> parameters,
    int count,
    int symbols,
    int hotSymbols,
    long stateBytes,
    long workNs,
    double orderWeight,
    long maxAgeNs,
    Guards guards,
    @Nullable Site home) {
  /** How many of the busiest symbols {@code hotSymbols} are drawn from. */
  static final int HOT = 10;
}
