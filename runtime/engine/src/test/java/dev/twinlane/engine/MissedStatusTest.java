package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.TradingStatus;
import dev.twinlane.api.TradingStatuses;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MissedStatusTest {
  private static final long SECOND_NS = 1_000_000_000;

  private static final class Listener implements Strategy {
    final List<TradingStatus> heard = new ArrayList<>();
    TradingStatuses statuses;

    @Override
    public void declare(Setup setup) {
      statuses = setup.tradingStatuses();
    }

    @Override
    public void onStatus(Context context, int symbol, TradingStatus status) {
      heard.add(status);
    }
  }

  @Test
  void aHaltThatCameWhileItWaitedForPricesIsToldOnceAtTheNextRepeat() {
    Listener code = new Listener();
    Replica replica = Replica.start(TestLog.deployment(0, Deployment.Limits.DEFAULTS, 5), 0, code);
    LocalLane lane = new LocalLane(replica, new Replayer.Listener() {}, 1);
    long halted = BookNews.STATUS.firstWord(5, TradingStatus.HALTED.ordinal());
    lane.append(new Entry.LateStart(0, SECOND_NS));
    lane.append(new Entry.Session(0, 1, true));
    lane.appendTick(2, halted, 0);
    lane.append(new Entry.Clock(SECOND_NS, 0, 0));
    assertThat(code.statuses.of(0)).isEqualTo(TradingStatus.HALTED);

    lane.appendTick(2 * SECOND_NS, halted, 0);
    lane.appendTick(4 * SECOND_NS, halted, 0);
    assertThat(code.heard).containsExactly(TradingStatus.HALTED);
  }
}
