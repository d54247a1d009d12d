package dev.twinlane.host;

import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one {@link Host} is.
 *
 * @param listen where it accepts links, or null if it only dials
 * @param addresses where it reaches each endpoint, or null for one that it has not heard of
 * @param spin whether its thread spins instead of blocking when idle
 * @param alarms takes alarms about links, on the host's thread
 * @param onFailure takes the first exception from the agent or a job, on any thread
 */
public record HostConfig(
    String endpoint,
    Identity identity,
    @Nullable Address listen,
    Function<String, @Nullable Address> addresses,
    boolean spin,
    Consumer<String> alarms,
    Consumer<Throwable> onFailure) {}
