package dev.twinlane.desk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import java.util.List;
import org.assertj.core.util.Lists;
import org.junit.jupiter.api.Test;

class ShadowRoutesTest {
  private long nowNs;
  private final ShadowRoutes routes = new ShadowRoutes(() -> nowNs);

  @Test
  void aShadowThatFallsSilentDoesNotPassForRunning() {
    hear("killed", false);
    hear("done", true);
    hear("done", false);
    nowNs += ShadowRoutes.SILENT_AFTER.toNanos();
    hear("well", false);

    assertThat(rows())
        .satisfiesExactly(
            row -> assertThat(row).containsPattern("done +new.jar +ended "),
            row -> assertThat(row).containsPattern("killed +new.jar +silent for 10 s "),
            row -> assertThat(row).containsPattern("well +new.jar +running "));
    nowNs += ShadowRoutes.FORGOTTEN_AFTER.toNanos();
    assertThat(rows()).singleElement().asString().startsWith("well");
  }

  @Test
  void theLongestSilentMakesRoom() {
    for (int i = 0; i < ShadowRoutes.MOST_SHADOWS; i++) {
      hear("old" + i, true);
      hear("well", false);
    }

    assertThat(rows())
        .hasSize(ShadowRoutes.MOST_SHADOWS)
        .anyMatch(row -> row.startsWith("well "))
        .noneMatch(row -> row.startsWith("old0 "));
  }

  @Test
  void aReportWithNoNameIsRefused() {
    assertThatThrownBy(() -> hear("", false)).isInstanceOf(BadInputException.class);
    assertThat(rows()).isEmpty();
  }

  private void hear(String name, boolean ended) {
    String state = ended ? "ended" : "running";
    routes.hear(
        new ShadowRoutes.Standing(
            name, name, "new.jar", ended, state, 1, 5, 0, 0, 0, 0, "", "/out"),
        "ann");
  }

  private List<String> rows() {
    return Lists.newArrayList(routes.list().lines().get()).stream().skip(1).toList();
  }
}
