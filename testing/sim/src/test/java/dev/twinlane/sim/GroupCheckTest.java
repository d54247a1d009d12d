package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.api.Prices;
import dev.twinlane.api.Side;
import dev.twinlane.fakes.World;
import dev.twinlane.sim.check.LogFacts;
import dev.twinlane.sim.check.OrderCheck;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Measures;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.RiskGroup;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each excuse of the checks of group limits stands beside a breach that it must not cover. */
class GroupCheckTest {
  private static final int LONG = Measures.position(0, Side.BUY);

  private final Events events = new Events(new World(1), null);
  private final LogFacts facts = new LogFacts(Setting.northTrades(1).plan(), events);
  private final RiskGroup firm = firm(0, Map.of(0, 1000L));
  private long position;

  GroupCheckTest() {
    log(new LimitEntry.Policy(1, List.of(firm), "kim"));
    for (int strategy = 0; strategy < 2; strategy++) {
      log(new LimitEntry.Binding(strategy, 1, 0, true, false, List.of(), List.of(LONG), true));
    }
  }

  @Test
  void loweredShareThatIsNotReleasedCanGoBackOnlyToItsHolder() {
    share(0, 1000);
    share(0, 100);
    share(0, 500);

    assertThatThrownBy(() -> share(1, 1)).hasMessageContaining("1001 of measure");
  }

  @Test
  void groupThatIsOverMayOnlyGetBackToWhereAnOrderFoundIt() {
    long old = buy(0, 300, ++position);
    buy(1, 1200, ++position);
    long savedAt = ++position;
    report(Report.Type.CANCELLED, 0, old, 0);
    buy(0, 300, savedAt);
    require(firm, savedAt);

    buy(0, 1, ++position);
    assertThatThrownBy(() -> require(firm, savedAt)).hasMessageContaining("to 1501");
  }

  @Test
  void orderBeyondANetLimitIsCaught() {
    facts.groups().onPrice(0, 10 * Prices.UNIT);
    buy(0, 60, ++position);
    buy(1, 40, ++position);
    require(firm(1000, Map.of()), 0);

    buy(1, 1, ++position);
    assertThatThrownBy(() -> require(firm(1000, Map.of()), 0))
        .hasMessageContaining("takes measure " + Measures.net(Side.BUY));
  }

  private static RiskGroup firm(long maxNet, Map<Integer, Long> positions) {
    return new RiskGroup(
        "firm",
        List.of("*"),
        0,
        maxNet,
        positions,
        0,
        List.of(),
        RiskGroup.SelfTrade.values()[0],
        RiskGroup.LossStop.NONE);
  }

  private void require(RiskGroup group, long sinceNs) {
    facts.groups().require(group, sinceNs, new OrderCheck(events, facts));
  }

  private void share(int strategy, long amount) {
    log(new LimitEntry.Share(strategy, Map.of(LONG, amount)));
  }

  private void log(Entry entry) {
    facts.readEntry(0, "south.log/0", ++position, entry);
  }

  private long buy(int strategy, long quantity, long savedAt) {
    long id = OrderIds.of(savedAt, 0);
    report(Report.Type.ACCEPTED, strategy, id, quantity);
    return id;
  }

  /** A report's time is its position. */
  private void report(Report.Type type, int strategy, long id, long leaves) {
    Report report = new Report();
    report.type = type;
    report.sequence = ++position;
    report.timeNs = position;
    report.leavesQuantity = leaves;
    report.order.strategy = strategy;
    report.order.id = id;
    report.order.rootId = id;
    report.order.side = Side.BUY;
    facts.groups().logged(position, report);
  }
}
