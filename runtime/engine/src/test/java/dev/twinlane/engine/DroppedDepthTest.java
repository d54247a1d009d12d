package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Depth;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DroppedDepthTest {
  private static final class Reader implements Strategy {
    Depth depth;

    @Override
    public void declare(Setup setup) {
      depth = setup.depth();
    }
  }

  @Test
  void aChangeKeepsTheDepthOfAllButTheSymbolsThatItDrops() {
    Deployment both =
        LocalLane.deployment(
            "Reader", Map.of(), new int[] {0, 1}, 1024, Deployment.Limits.DEFAULTS);
    Replica replica = Replica.start(both, 1, new Reader(), Map.of());
    LocalLane lane = new LocalLane(replica, new Replayer.Listener() {}, 1);
    for (int symbol : both.symbols()) {
      lane.appendTick(1, BookNews.LEVELS_BEGIN.firstWord(symbol, 0), 0);
      lane.appendTick(1, BookNews.LEVELS_END.firstWord(symbol, 0), 0);
    }
    Deployment one = both.with(draft -> draft.unsubscribe(1));
    lane.append(new Entry.Change(Entry.Change.Action.REVISE, one, 1, ""));
    Reader changed = new Reader();

    Replica revised = replica.revise(new Artifacts(() -> changed, Map.of()));

    assertThat(revised.fault()).isEmpty();
    assertThat(changed.depth.isKnown(0)).isTrue();
    assertThat(changed.depth.isKnown(1)).isFalse();
  }
}
