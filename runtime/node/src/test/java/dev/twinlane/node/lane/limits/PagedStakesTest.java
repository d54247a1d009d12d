package dev.twinlane.node.lane.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.World;
import dev.twinlane.io.Link;
import dev.twinlane.io.Site;
import dev.twinlane.node.lane.limits.LimitMessage.Look;
import dev.twinlane.node.lane.limits.LimitMessage.Page;
import dev.twinlane.node.lane.limits.LimitMessage.View;
import dev.twinlane.node.lane.state.GroupStake;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A lane of 720 strategies, each of which has a share in 1,000 limits on positions. */
class PagedStakesTest {
  private static final LimitEntry.Policy POLICY = new LimitEntry.Policy(1, List.of(), "kim");
  private static final Map<Integer, Long> SHARES =
      IntStream.range(0, 2000).boxed().collect(Collectors.toMap(measure -> measure, any -> 5L));
  private static final List<GroupStake> STAKES =
      IntStream.range(0, 720).map(i -> 719 - i).mapToObj(PagedStakesTest::stake).toList();

  private static GroupStake stake(int strategy) {
    LimitEntry.Usage usage = LimitEntry.Usage.none(strategy);
    return new GroupStake("s" + strategy, 1, true, false, SHARES, Map.of(), 0, usage, 1, false);
  }

  private static View answer(Look look, long position) {
    Page page = Page.of(STAKES, look.from());
    List<GroupStake> shown = STAKES.stream().filter(page::has).toList();
    return new View(
        position,
        true,
        look.round(),
        1,
        1,
        Optional.empty(),
        true,
        STAKES.size(),
        shown,
        Optional.empty(),
        page,
        List.of());
  }

  private static LaneLine line() {
    List<LaneLine> made = new ArrayList<>();
    Topology topology = new Topology(7, 1, List.of(Site.SOUTH), Settings.DEFAULTS);
    new World(1)
        .start(
            "north.log",
            environment -> {
              made.add(new LaneLine(new LaneLinks(environment, topology, 0), 1));
              return nowNs -> Long.MAX_VALUE;
            });
    return made.get(0);
  }

  @Test
  void aMemberThatOwesAPageIsNotAskedForItAgainAtOnce() {
    LaneLine line = line();
    assertThat(line.mayLook("north", 0)).isTrue();
    assertThat(line.mayLook("north", 1)).as("while the round may not be committed").isTrue();
    line.onView(answer(line.look(), 10));

    assertThat(line.mayLook("north", 2)).isTrue();
    assertThat(line.mayLook("north", 20 * World.MILLISECOND_NS)).isFalse();
    assertThat(line.mayLook("south", 20 * World.MILLISECOND_NS)).isTrue();
    assertThat(line.mayLook("north", 1000 * World.MILLISECOND_NS)).isTrue();
  }

  @Test
  void theAllotterKnowsTheLaneOnceItHasEveryPageOfAMemberThatIsNotBehind() {
    LaneLine line = line();
    long bytes = 0;
    do {
      assertThat(line.isKnownUnder(POLICY)).isFalse();
      Look look = line.look();
      View page = answer(look, 10);
      int length = LimitMessage.CODEC.toBytes(page).length;
      assertThat(length).isLessThan(1 << 20);
      bytes += length;
      if (look.from() > 0) {
        line.onView(answer(look, 9));
        assertThat(line.look()).isEqualTo(look);
      }
      line.onView(page);
      line.onView(page);
    } while (line.look().from() > 0);

    assertThat(bytes).isGreaterThan(Link.MAX_FRAME_BYTES);
    assertThat(line.isKnownUnder(POLICY)).isTrue();
    assertThat(line.takeStock())
        .extracting(GroupStake::strategy)
        .hasSize(720)
        .doesNotHaveDuplicates();
    assertThat(line.look().after()).isEqualTo(10);
  }
}
