package dev.twinlane.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.twinlane.evidence.Fault;
import dev.twinlane.io.BadInputException;
import dev.twinlane.lab.scenario.Scenario;
import java.nio.file.Path;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

class OutsideFaultsTest {
  private static final long MS = 1_000_000;

  @Test
  void aSiteThatGoesAndComesTogetherIsOneFaultAtTheTimesSeen() {
    OutsideFaults faults = planned("do = 'reboot'\nfor = '5s'");
    watch(faults, (node, ms) -> node.startsWith("north") && ms > 33_000 && ms <= 41_000);

    assertThat(faults.pending()).isEmpty();
    assertThat(faults.happened())
        .extracting(Fault::action, Fault::target, Fault::startNs, Fault::endNs)
        .containsExactly(tuple("reboot", "north", 33_000 * MS, 41_000 * MS));
  }

  @Test
  void nodesThatGoApartAreRecordedOneByOne() {
    OutsideFaults faults = planned("do = 'kill'");
    watch(
        faults,
        (node, ms) -> node.startsWith("north") && ms > (node.endsWith("log") ? 29_000 : 35_000));

    assertThat(faults.happened())
        .extracting(Fault::target, Fault::startNs, Fault::endNs)
        .containsExactly(
            tuple("north.log", 29_000 * MS, Fault.NEVER),
            tuple("north.worker1", 35_000 * MS, Fault.NEVER));
  }

  @Test
  void aBriefOrDistantOrUnplannedSilenceIsNoFault() {
    OutsideFaults faults = planned("do = 'kill'");
    watch(
        faults,
        (node, ms) ->
            node.startsWith("north") ? (ms > 30_000 && ms <= 30_800) || ms > 51_000 : ms > 30_000);

    assertThat(faults.happened()).isEmpty();
    assertThat(faults.pending())
        .isEqualTo("the kill planned for north.log at 30 s was not seen to begin");
  }

  @Test
  void aNodeThatShouldComeBackIsWaitedFor() {
    OutsideFaults faults = planned("do = 'kill'\nfor = '5s'");
    watch(faults, (node, ms) -> node.startsWith("north") && ms > 30_000);

    assertThat(faults.pending()).endsWith("was not seen to end");
  }

  @Test
  void aFaultThatCannotBeSeenIsRefused() {
    assertThatThrownBy(() -> planned("do = 'isolate'"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("\"isolate\"");
  }

  private static void watch(OutsideFaults faults, BiPredicate<String, Long> silent) {
    for (long ms = 0; ms < 60_000; ms += 200) {
      long now = ms;
      faults.see(now * MS, node -> !silent.test(node, now));
    }
  }

  private static OutsideFaults planned(String fault) {
    String text =
        """
        duration = '60s'
        [market]
        symbols = 4
        rates = [{ from = '0s', ticks_per_second = 100, orders_per_second = 1 }]
        [[strategies]]
        kind = 'momentum'
        [[faults]]
        at = '30s'
        target = 'north'
        """;
    return new OutsideFaults(Scenario.parse(text + fault, Path.of("outside.toml")));
  }
}
