package dev.twinlane.desk.monitor;

import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.admin.health.WitnessRoom;
import dev.twinlane.io.Names;
import java.util.ArrayDeque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How long the witness can go on storing at its present pace. */
public final class WitnessForecast {
  private static final long WINDOW_NS = 10_000_000_000L;
  private static final long NOTICE_SECONDS = 3600;

  /**
   * The witness's store.
   *
   * @param fullInSeconds until it reaches its quota or fills its disk; null while it does not grow
   */
  public record Outlook(long storedBytes, long quotaBytes, @Nullable Long fullInSeconds) {
    Optional<Alert> alert() {
      if (fullInSeconds == null || fullInSeconds == 0 || fullInSeconds > NOTICE_SECONDS) {
        return Optional.empty();
      }
      String left = WitnessRoom.roughly(fullInSeconds);
      return Optional.of(
          Alert.of(
              AlertKind.WITNESS_FILLING,
              Names.WITNESS,
              "at this pace it is full in " + left + ", and trading stops"));
    }
  }

  private record Sample(long atNs, long bytes) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  Outlook add(long storedBytes, long roomBytes, long nowNs) {
    // Only unbroken growth counts: a site that is away never lets up, and one that stumbled has.
    if (!samples.isEmpty() && storedBytes <= samples.getLast().bytes) {
      samples.clear();
    }

    while (!samples.isEmpty() && nowNs - samples.getFirst().atNs > WINDOW_NS) {
      samples.remove();
    }
    samples.add(new Sample(nowNs, storedBytes));
    Sample oldest = samples.getFirst();
    Long seconds = null;
    if (roomBytes <= 0) {
      seconds = 0L;
    } else if (storedBytes > oldest.bytes) {
      double bytesPerSecond = 1e9 * (storedBytes - oldest.bytes) / (nowNs - oldest.atNs);
      seconds = (long) Math.ceil(roomBytes / bytesPerSecond);
    }
    return new Outlook(storedBytes, storedBytes + roomBytes, seconds);
  }
}
