package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Names;
import dev.twinlane.wire.Entry;
import java.util.ArrayList;
import java.util.List;

/** A large cluster's workers each use few of the lanes, so an empty lane must cost little. */
class EmptyWorkerTest {
  private static final String SPARE = "north.worker2";

  @Seeds
  void emptyLaneIsNearlySilentUntilItGetsAStrategy(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.workers = 2;
    setting.marketNs = 12 * SECOND_NS;
    Script script = new Script(setting);
    assertThat(peersInThreeSeconds(script))
        .anyMatch(peer -> peer.startsWith(Script.NORTH_LOG))
        .contains(Names.EXCHANGE)
        .hasSizeLessThan(15);

    script.command(new Entry.Move(0, 2));
    script.runUntil(() -> script.count("entry Moved") == 1);
    assertThat(peersInThreeSeconds(script)).hasSizeGreaterThan(200);
    script.finish();
    assertThat(script.count("cancelled")).isZero();
  }

  /** Returns the receiver of each frame that the spare worker sends. */
  private static List<String> peersInThreeSeconds(Script script) {
    List<String> peers = new ArrayList<>();
    long endNs = script.nowNs() + 3 * SECOND_NS;
    script.tap.strikeAt(
        frame -> {
          if (frame.from(SPARE) && !frame.arriving()) {
            peers.add(frame.route().to());
          }
          return script.nowNs() >= endNs;
        },
        last -> {});
    return peers;
  }
}
