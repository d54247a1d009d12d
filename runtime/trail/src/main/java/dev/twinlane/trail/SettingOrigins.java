package dev.twinlane.trail;

import dev.twinlane.wire.Deployment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Follows one strategy's versions, oldest first, and keeps only the last, and since when each of
 * its settings has held. Its memory does not grow with the number of changes.
 */
public final class SettingOrigins {
  public static final String CODE = "code";
  public static final String PARAMETER = "parameter ";
  public static final String DATA = "data ";
  public static final String LIMITS = "limits";

  private Map<String, Object> settings = Map.of();
  private Map<String, Trail.Since> origins = Map.of();
  private long position;

  /** Returns what can be set of a deployment, under the names that {@link Trail.Since} uses. */
  public static Map<String, Object> settingsOf(Deployment deployment) {
    Map<String, Object> all = new TreeMap<>();
    all.put(CODE, List.of(deployment.jarHash(), deployment.className()));
    all.put(LIMITS, List.of(deployment.limits(), deployment.maxPositionValue()));
    deployment.parameters().forEach((name, value) -> all.put(PARAMETER + name, value));
    deployment.data().forEach((name, hash) -> all.put(DATA + name, hash));
    return all;
  }

  void add(StrategyHistory.Version version, Deployment deployment) {
    Map<String, Object> next = settingsOf(deployment);
    Map<String, Trail.Since> since = new TreeMap<>();
    next.forEach(
        (name, value) ->
            since.put(
                name,
                value.equals(settings.get(name))
                    ? Objects.requireNonNull(origins.get(name))
                    : new Trail.Since(
                        name,
                        version.position(),
                        version.timeNs(),
                        version.number(),
                        version.operator(),
                        position)));
    settings = next;
    origins = since;
    position = version.position();
  }

  List<Trail.Since> all() {
    return List.copyOf(origins.values());
  }
}
