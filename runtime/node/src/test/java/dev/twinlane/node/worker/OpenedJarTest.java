package dev.twinlane.node.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.artifact.LoadedData;
import dev.twinlane.io.Site;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.wire.Deployment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class OpenedJarTest implements WorkerHooks {
  private final List<String> warmed = new ArrayList<>();

  @Override
  public Function<String, Strategy> load(byte[] jar) {
    return name -> new Strategy() {};
  }

  @Override
  public void warm(Deployment deployment, Artifacts artifacts) {
    warmed.add(deployment.className());
  }

  @Test
  void aClassThatManyShareIsWarmedAFewTimesMore() {
    OpenedJar jar = new OpenedJar(this);
    jar.supply(LoadedData.of(new byte[8]));
    for (int i = 0; i < 100; i++) {
      String name = i < 3 ? "Rare" : "Common";
      jar.createWarm(
          new Deployment(
              i,
              "s" + i,
              0,
              Site.NORTH,
              1,
              "",
              name,
              Map.of(),
              new int[] {1},
              8,
              Deployment.Limits.DEFAULTS),
          Map.of());
    }
    jar.close();
    assertThat(warmed).containsExactly("Rare", "Common", "Common", "Common", "Common");
  }
}
