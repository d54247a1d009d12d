package dev.twinlane.evidence;

import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The halts in the log, whoever gave them, from {@code halts.csv}. */
public final class LoggedHalts {
  private record Halt(long lane, String strategy, long position, long timeNs) {
    boolean catches(Replayed.Intent intent) {
      Replayed.Deployed owner = intent.strategy();
      boolean covers = strategy.equals(Entry.Halt.ALL) || strategy.equals(owner.name());
      return covers && lane == owner.lane() && position > intent.position();
    }
  }

  private final List<Halt> halts = new ArrayList<>();

  LoggedHalts(Path directory) throws IOException {
    Row.read(
        directory,
        Table.HALTS,
        row ->
            halts.add(
                new Halt(
                    row.number("lane"),
                    row.text("strategy"),
                    row.number("position"),
                    row.number("time_ns"))));
  }

  /** Returns when a halt first followed an intent, or {@code Long.MAX_VALUE} if none did. */
  public long catchesNs(Replayed.Intent intent) {
    return halts.stream()
        .filter(halt -> halt.catches(intent))
        .mapToLong(Halt::timeNs)
        .reduce(Long.MAX_VALUE, Math::min);
  }
}
