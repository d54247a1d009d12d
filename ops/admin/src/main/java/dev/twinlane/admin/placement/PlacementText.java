package dev.twinlane.admin.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A {@link Layout} and planned moves, for people. */
public final class PlacementText {
  private static final String WORKER_ROW = "%-6s %10s %10s %10s  %-18s %s";
  private static final String STRATEGY_ROW = "%-24s %6s %4s %10s %7s  %s";

  private PlacementText() {}

  public static List<String> lines(Layout layout) {
    List<String> lines = new ArrayList<>();
    lines.add(row(WORKER_ROW, "worker", "strategies", "state", "room", "load of each lane", ""));
    for (Layout.Pair pair : layout.pairs()) {
      List<Layout.Tenant> tenants = layout.on(pair.number());
      lines.add(
          row(
              WORKER_ROW,
              pair.number(),
              tenants.size(),
              Planner.size(tenants.stream().mapToLong(Layout.Tenant::bytes).sum()),
              pair.roomBytes() == Long.MAX_VALUE ? "unknown" : Planner.size(pair.roomBytes()),
              IntStream.range(0, layout.lanes())
                  .mapToObj(lane -> load(tenants, lane))
                  .collect(Collectors.joining(" ")),
              remark(pair)));
    }
    lines.add("");
    lines.add(row(STRATEGY_ROW, "strategy", "worker", "lane", "state", "load", ""));
    for (Layout.Tenant t : layout.tenants()) {
      String remark = t.movingTo() != 0 ? "moving to " + t.movingTo() : t.slow() ? "slow" : "";
      lines.add(
          row(
              STRATEGY_ROW,
              t.name(),
              t.worker(),
              t.lane(),
              Planner.size(t.bytes()),
              percent(t.load()),
              remark));
    }
    return lines;
  }

  public static String line(Planner.Move move) {
    Layout.Tenant tenant = move.tenant();
    return move.to() == tenant.worker()
        ? tenant.name() + ": stays on worker " + move.to()
        : "%s: worker %d -> %d (%s, %d%% of a core)"
            .formatted(
                tenant.name(),
                tenant.worker(),
                move.to(),
                Planner.size(tenant.bytes()),
                Math.round(100 * tenant.load()));
  }

  private static String remark(Layout.Pair pair) {
    if (pair.retired()) {
      return "retired";
    }
    return pair.silent().isEmpty() ? "" : pair.silent() + " does not answer";
  }

  private static String load(List<Layout.Tenant> tenants, int lane) {
    return percent(
        tenants.stream().filter(t -> t.lane() == lane).mapToDouble(Layout.Tenant::load).sum());
  }

  private static String percent(double load) {
    return Math.round(1000 * load) / 10.0 + "%";
  }

  private static String row(String pattern, Object... cells) {
    return String.format(Locale.ROOT, pattern, cells).stripTrailing();
  }
}
