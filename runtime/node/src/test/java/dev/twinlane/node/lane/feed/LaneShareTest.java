package dev.twinlane.node.lane.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.Settings;
import dev.twinlane.wire.SymbolRanges;
import dev.twinlane.wire.Symbols;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LaneShareTest {
  /** While a symbol moves between two feeds, the other site's handler of each may give it. */
  @Test
  void aSymbolIsTakenOnlyFromItsOwnFeed() {
    LaneShare share = new LaneShare(new RecentFeed(Settings.DEFAULTS), 0, () -> {}, 1);
    share.addNamed(SymbolRanges.of(IntStream.of(1, 2)), Settings.DEFAULTS);
    share.addNamed(SymbolRanges.of(IntStream.of(3, 4)), Settings.DEFAULTS);
    share.want(Symbols.of(2, 3));

    assertThat(share.of(1).symbols().toBytes()).isEqualTo(Symbols.of(2).toBytes());
    assertThat(share.of(2).symbols().toBytes()).isEqualTo(Symbols.of(3).toBytes());
  }
}
