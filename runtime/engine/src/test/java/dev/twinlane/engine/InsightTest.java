package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Gauge;
import dev.twinlane.api.LongArray;
import dev.twinlane.api.LongMap;
import dev.twinlane.api.OldState;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.insight.Gauges;
import dev.twinlane.engine.insight.StateDump;
import dev.twinlane.engine.insight.StrategyLog;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InsightTest {
  private final Rig rig = new Rig();

  private List<String> lines(Replica replica) {
    return replica.log().lines().stream().map(StrategyLog.Line::text).toList();
  }

  private static Replica start(Strategy code) {
    Deployment deployment = TestLog.deployment(0, Deployment.Limits.DEFAULTS, 1);
    return Replica.start(deployment.with(draft -> draft.stateBytes = 1 << 20), 1, code);
  }

  @Test
  void loggingLeavesTheHashAloneAndOutlastsAThrow() {
    Rig silent = new Rig();
    silent.tick(context -> {});
    rig.tick(context -> context.log("a {} b\n{}", 1, -2));
    assertThat(rig.replica.hash()).isEqualTo(silent.replica.hash());

    rig.tick(
        context -> {
          context.log("last", 3);
          throw new IllegalStateException("bug");
        });
    assertThat(lines(rig.replica)).containsExactly("a 1 b -2", "last 3");
    assertThat(rig.replica.faultTrace()).startsWith("java.lang.IllegalStateException: bug\n  at ");
  }

  @Test
  void theLatestLinesAreKeptThroughAChange() {
    rig.tick(context -> LongStream.range(0, 300).forEach(i -> context.log("n={}", i)));
    Deployment next = rig.replica.deployment().with(draft -> draft.className = "Next");
    rig.apply(rig.log.entry(new Entry.Change(Entry.Change.Action.REVISE, next, 1, "ann")));
    Strategy upgraded =
        new Strategy() {
          @Override
          public void onUpgrade(Context context, OldState old) {
            context.log("x".repeat(9_999));
          }
        };

    assertThat(lines(rig.replica.revise(new Artifacts(() -> upgraded, Map.of()))))
        .hasSize(256)
        .startsWith("n=45")
        .endsWith("n=299", "x".repeat(500));
  }

  @Test
  void aGaugeIsNoPartOfTheState() {
    List<Gauge> gauges = new ArrayList<>();
    Replica replica =
        start(
            new Strategy() {
              @Override
              public void declare(Setup setup) {
                gauges.addAll(List.of(setup.gauge("edge"), setup.gauge("unused")));
              }
            });
    gauges.get(0).set(1.5);

    assertThat(replica.hash()).isEqualTo(start(new Strategy() {}).hash());
    assertThat(replica.gauges().readings())
        .containsExactly(new Gauges.Reading("edge", 1.5), new Gauges.Reading("unused", Double.NaN));
  }

  @Test
  void pagesOfADumpGiveEveryValueOnce() {
    List<LongArray> arrays = new ArrayList<>();
    List<LongMap> maps = new ArrayList<>();
    Replica replica =
        start(
            new Strategy() {
              @Override
              public void declare(Setup setup) {
                arrays.add(setup.array("big", 100_000));
                maps.add(setup.map("map", 3_000));
              }
            });
    LongStream.range(1, 2_500).forEach(i -> arrays.get(0).set(i * 40, i));
    LongStream.range(1, 2_500).forEach(i -> maps.get(0).put(i * 40, i));

    assertThat(StateDump.of(replica.state(), "", 0).rest()).containsOnlyKeys("big", "map");
    for (String name : List.of("big", "map")) {
      List<StateDump.Value> all = new ArrayList<>();
      for (Long from = 0L; from != null; ) {
        StateDump page = StateDump.of(replica.state(), name, from);
        all.addAll(page.values());
        from = page.rest().get(name);
      }
      assertThat(all)
          .hasSize(2_499)
          .doesNotHaveDuplicates()
          .contains(new StateDump.Value(name + "[80]", "2"));
    }
  }
}
