package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Side;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Logs of earlier rules must replay to the hashes that their releases gave. */
class FormerGroupsTest {
  @ParameterizedTest
  @CsvSource({"1, 1562979647820670094", "2, 3856869094113965989"})
  void legsAndHedgesThatEndInAnyOrderGiveTheSameHashes(int rules, long expected) {
    Rig rig =
        new Rig(
            Deployment.Limits.DEFAULTS,
            Guards.DEFAULTS.withBand(Guards.MOST_BPS),
            Rig.SYMBOL_IDS,
            rules);
    rig.priceSecond(100);
    Random random = new Random(13);
    List<Order> resting = new ArrayList<>();
    long hashes = 0;
    for (int step = 0; step < 5000; step++) {
      rig.log.timeNs += 10_000_000;
      Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
      long size = 1L + random.nextInt(10);
      int choice = random.nextInt(resting.isEmpty() ? 2 : 8);
      if (choice == 0) {
        rig.tick(c -> c.order(side, 0, size, 100).linkedWith(side.opposite(), 1, 15, 100).send());
      } else if (choice == 1) {
        rig.tick(c -> c.order(side, (int) size % 2, size, 100).mustSend().send());
      } else {
        Order order = resting.remove(random.nextInt(resting.size()));
        long filled = Math.min(size, order.quantity);
        rig.fill(order, filled, order.quantity - filled);
        if (filled < order.quantity) {
          rig.report(Report.Type.CANCELLED, order);
        }
      }
      resting.addAll(rig.outbox());
      rig.outbox().forEach(order -> rig.report(Report.Type.ACCEPTED, order));
      hashes = 31 * hashes + rig.replica.hash();
    }
    assertThat(hashes).isEqualTo(expected);
  }
}
