package dev.twinlane.server;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Event;
import dev.twinlane.io.Since;
import dev.twinlane.io.Tag;
import dev.twinlane.io.Versions;
import java.util.List;
import java.util.Map;

/**
 * What a monitor asks of any real endpoint beside its status. Counts start with the process, so any
 * number of monitors can ask without disturbing each other.
 */
public sealed interface Telemetry {
  String SERVICE = "telemetry";

  Codec<Telemetry> CODEC = Codec.of(Telemetry.class);

  /** Asks for a reading, without the first {@code events} events of this {@code life}. */
  @Tag(1)
  record Ask(long life, long events) implements Telemetry {}

  /**
   * One endpoint's answer.
   *
   * @param life differs in every run of the process
   * @param eventCount how many events it has had
   * @param tickToOrderUs an encoded HdrHistogram of the orders that it has sent
   * @param diskFreeBytes of the file system that holds its data
   * @param certificateEndMs when its certificate or the authority's runs out
   * @param desks those that have asked it in the last 5 s
   * @param versions what its release speaks
   * @param deskVersions the highest cluster version that each of those desks knows
   */
  @Tag(2)
  record Reading(
      long life,
      long eventCount,
      List<Event> events,
      byte[] tickToOrderUs,
      long diskFreeBytes,
      long diskBytes,
      long certificateEndMs,
      List<String> desks,
      Versions versions,
      @Since(6) Map<String, Integer> deskVersions)
      implements Telemetry {}
}
