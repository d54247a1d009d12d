package dev.twinlane.cli.fleet;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.StrategyClient;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.cli.OperatorCommand;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Shows one strategy. */
@Command(
    name = "show",
    description = "Shows a strategy's code, settings, last change, positions and profit.")
public final class ShowCommand extends OperatorCommand {
  @Parameters(paramLabel = "STRATEGY", description = "The strategy's name.")
  String name = "";

  public ShowCommand(PrintStream out) {
    super(out, 30);
  }

  @Override
  protected int run(Operator operator) throws IOException {
    StrategyClient client = StrategyClient.named(operator, survey(operator), name, timeout());
    AdminMessage.Description now = client.describe();
    Deployment deployment = now.deployment();
    SymbolNames symbols = new SymbolNames(operator);
    String what = now.changes() == 0 ? "deployed" : "change " + now.changes();
    String who = now.operator().isEmpty() ? "" : " by " + now.operator();
    String active = now.halt().isEmpty() ? "active" : "halted";
    line(out, name, deployment.retired() ? "retired" : now.paused() ? "paused" : active);
    if (!now.halt().isEmpty()) {
      line(out, "HALTED", now.halt());
    }
    line(out, "last", what + who + " at position " + now.position());
    if (!deployment.retired()) {
      line(out, "code", deployment.className() + " in jar " + deployment.jarHash());
      line(
          out,
          "symbols",
          Arrays.stream(deployment.subscribed())
              .mapToObj(symbols::name)
              .collect(Collectors.joining(",")));
      line(out, "limits", limits(deployment));
      deployment.parameters().forEach((key, value) -> line(out, "parameter", key + "=" + value));
      deployment.data().forEach((key, hash) -> line(out, "data", key + " " + hash));
    }
    AdminMessage.Books books = client.await(now, any -> true);
    if (!books.problem().isEmpty()) {
      line(out, "FAULTED", books.problem());
      books.trace().lines().forEach(frame -> line(out, "", frame));
    }
    line(out, "denied", books.denials().describe());
    line(out, "orders", books.openOrders() + " open at position " + books.position());
    printHoldings(out, books.holdings(), symbols);
    return 0;
  }

  private static String limits(Deployment deployment) {
    Deployment.Limits limits = deployment.limits();
    return String.format(
        Locale.ROOT,
        "state %d bytes, age %d ms, quantity %d, position %d, steps %d, notional %d, band %d bps, rate %d/s, runaway %d/s",
        deployment.stateBytes(),
        limits.maxAgeNs() / 1_000_000,
        limits.maxOrderQuantity(),
        limits.maxPosition(),
        limits.steps(),
        limits.guards().maxNotional(),
        limits.guards().priceBandBps(),
        limits.guards().ordersPerSecond(),
        limits.guards().runawayDenials());
  }

  static void printHoldings(PrintStream out, List<Holding> holdings, SymbolNames symbols) {
    for (Holding held : holdings) {
      if (held.quantity() != 0 || held.realizedPnl() != 0) {
        line(
            out,
            "position",
            String.format(
                Locale.ROOT,
                "%s %d, cost %.2f, realized %.2f",
                symbols.name(held.symbolId()),
                held.quantity(),
                BigDecimal.valueOf(held.cost(), 4),
                BigDecimal.valueOf(held.realizedPnl(), 4)));
      }
    }
  }

  private static void line(PrintStream out, String label, String text) {
    out.printf("%-10s %s%n", label, text);
  }
}
