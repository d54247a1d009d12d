package dev.twinlane.admin.fleet;

import dev.twinlane.admin.placement.Layout;
import dev.twinlane.admin.placement.Planner;
import dev.twinlane.engine.SavedState;
import dev.twinlane.node.admin.DeployMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks that the workers have room for all that some steps add, taken together. */
final class GrowthCheck {
  private GrowthCheck() {}

  /** Returns whether a step makes a running strategy larger. */
  static boolean isIn(List<Step> steps) {
    return steps.stream().anyMatch(step -> bytes(step) > 0);
  }

  /**
   * Returns whether a step names a data set that is new to it. A saved state is left out, since it
   * goes again at once.
   */
  static boolean addsData(Step step) {
    DeployMessage.Description before = step.before();
    Collection<String> had = before == null ? Set.of() : before.deployment().data().values();
    return step.next().data().entrySet().stream()
        .anyMatch(
            set -> !had.contains(set.getValue()) && !set.getKey().equals(SavedState.DATA_SET));
  }

  /**
   * Throws {@link BadInputException} for the first strategy that does not fit. New data sets count
   * once the layout's workers have loaded them.
   */
  static void checkRoom(Layout layout, List<Step> steps) {
    List<Layout.Tenant> tenants = new ArrayList<>(layout.tenants());
    Set<String> running = tenants.stream().map(Layout.Tenant::name).collect(Collectors.toSet());
    Planner before = new Planner(layout);
    steps.stream()
        .filter(step -> !running.contains(step.name()))
        .map(Step::next)
        .forEach(
            first ->
                tenants.add(
                    before.newcomer(
                        first.name(), first.lane(), first.worker(), first.stateBytes())));
    Planner planner = new Planner(new Layout(layout.lanes(), layout.pairs(), tenants));
    for (Step step : steps) {
      if (bytes(step) > 0) {
        planner.grow(layout.tenant(step.name()), bytes(step));
      }
    }
    steps.stream()
        .filter(GrowthCheck::addsData)
        .forEach(step -> planner.checkData(step.worker(), step.name()));
  }

  /** Returns whether a step takes room on a worker. */
  static boolean takesRoom(Step step) {
    return step.before() == null || bytes(step) > 0;
  }

  /**
   * Throws {@link BadInputException} if the steps, which fitted a layout, no longer fit beside the
   * strategies that there are now.
   */
  static void checkAgain(Layout planned, List<Layout.Tenant> now, List<Step> steps) {
    Layout layout = new Layout(planned.lanes(), planned.pairs(), now);
    Set<String> running = now.stream().map(Layout.Tenant::name).collect(Collectors.toSet());
    Planner planner = new Planner(layout);
    for (Step step : steps) {
      if (!running.contains(step.name())) {
        long bytes = step.next().stateBytes();
        planner.grow(
            new Layout.Tenant(
                -1, step.name(), step.next().lane(), step.worker(), 0, bytes, 0, false),
            bytes);
      } else if (bytes(step) > 0) {
        planner.grow(layout.tenant(step.name()), bytes(step));
      }
    }
  }

  private static long bytes(Step step) {
    DeployMessage.Description before = step.before();
    return before == null ? 0 : step.next().stateBytes() - before.deployment().stateBytes();
  }
}
