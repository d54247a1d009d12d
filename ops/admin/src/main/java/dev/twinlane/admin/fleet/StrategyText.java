package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.AgedAnswer;
import dev.twinlane.admin.client.Parallel;
import dev.twinlane.admin.client.StrategyClient;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.LoneState;
import dev.twinlane.admin.health.RiskHealth;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** One strategy's code, settings and books, for a person. */
public final class StrategyText {
  private StrategyText() {}

  /** It needs no majority. */
  public static Outcome show(Roster roster, String selection) throws IOException {
    return Outcome.join(
        Parallel.map(
            roster.select(selection), one -> show(roster.client(one), one, roster.symbols)));
  }

  private static Outcome show(
      StrategyClient client, Health.StrategyHealth health, SymbolNames symbols) throws IOException {
    RiskHealth risk = health.risk();
    DeployMessage.Description now = client.describeSoon();
    AgedAnswer<BooksMessage.Books> freshest = client.freshest(now);
    BooksMessage.Books books = freshest.value();

    Deployment deployment = now.deployment();
    List<String> lines = new ArrayList<>();
    String what = now.changes() == 0 ? "deployed" : "change " + now.changes();
    String who = now.operator().isEmpty() ? "" : " by " + now.operator();
    String state = risk.restraints().isEmpty() ? "active" : String.join(", ", risk.restraints());
    lines.add(line(deployment.name(), deployment.retired() ? "retired" : state));
    risk.describeHalts().forEach(halt -> lines.add(line("HALTED", halt)));
    String doubt = LoneState.doubt(health);
    if (!doubt.isEmpty()) {
      lines.add(line(LoneState.HASHES, doubt));
    }
    lines.add(
        line(
            "last",
            what
                + who
                + " at position "
                + now.position()
                + (now.failedAt() == now.position() ? ", which failed" : "")));
    if (!deployment.retired()) {
      lines.add(line("code", deployment.className() + " in jar " + deployment.jarHash()));
      now.formerCode()
          .filter(code -> !code.equals(deployment.code()))
          .ifPresent(
              code -> lines.add(line("before", code.className() + " in jar " + code.jarHash())));
      Spec spec = Spec.of(deployment, symbols);
      lines.add(line("symbols", String.join(",", spec.symbols())));
      if (!spec.dropped().isEmpty()) {
        lines.add(line("dropped", String.join(",", spec.dropped())));
      }
      lines.add(line("limits", limits(deployment)));
      deployment
          .parameters()
          .forEach((key, value) -> lines.add(line("parameter", key + "=" + value)));
      deployment.data().forEach((key, hash) -> lines.add(line("data", key + " " + hash)));
    }
    if (!books.problem().isEmpty()) {
      lines.add(line("FAULTED", books.problem()));
      books.trace().lines().forEach(frame -> lines.add(line("", frame.replace("\t", "    "))));
    }
    lines.add(line("denied", books.denials().describe()));
    lines.add(line("orders", books.openOrders() + " open at position " + books.position()));
    return new Outcome(lines, true)
        .followedBy(books.holdings(), symbols)
        .lacking(client.gaps(freshest, deployment.name()))
        .lacking(
            now.pending() ? List.of(StrategyClient.pendingChange(deployment.name())) : List.of());
  }

  private static String limits(Deployment deployment) {
    Deployment.Limits limits = deployment.limits();
    return String.format(
        Locale.ROOT,
        "state %d bytes, age %d ms, quantity %d, position %d, steps %d, notional %d, band %d bps, rate %d/s, runaway %d/s, position value %s, open orders %d",
        deployment.stateBytes(),
        limits.maxAgeNs() / 1_000_000,
        limits.maxOrderQuantity(),
        limits.maxPosition(),
        limits.steps(),
        limits.guards().maxNotional(),
        limits.guards().priceBandBps(),
        limits.guards().ordersPerSecond(),
        limits.guards().runawayDenials(),
        deployment.maxPositionValue() == 0 ? "any" : Long.toString(deployment.maxPositionValue()),
        limits.openOrders());
  }

  static List<String> holdings(List<Holding> holdings, SymbolNames symbols) {
    return holdings.stream()
        .filter(held -> held.quantity() != 0 || held.realizedPnl() != 0)
        .map(
            held ->
                String.format(
                    Locale.ROOT,
                    "%s %d, cost %.2f, realized %.2f",
                    symbols.name(held.symbolId()),
                    held.quantity(),
                    held.paid(),
                    held.realized()))
        .map(text -> line("position", text))
        .toList();
  }

  private static String line(String label, String text) {
    return "%-10s %s".formatted(label, text);
  }
}
