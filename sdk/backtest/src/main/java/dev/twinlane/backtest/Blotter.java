package dev.twinlane.backtest;

import dev.twinlane.api.Prices;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.market.RecordedMarket;
import dev.twinlane.output.TableWriter;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Report;
import java.io.Closeable;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.CharBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** Writes down a backtest's trades and profit. Quantities are in the data file's terms. */
final class Blotter implements Closeable {
  private static final BigDecimal MONEY_UNIT = BigDecimal.ONE.divide(new BigDecimal(Prices.UNIT));

  private final RecordedMarket market;
  private final List<Pricing> pricings;
  private final BigDecimal sizeUnit;
  private final Path directory;
  private final TableWriter trades;
  private final Equity equity;
  private final ProfitPlot plot;
  private final long[] requests = new long[Order.Kind.values().length];
  private long nowNs;
  private int days;
  private long ticks;
  private long rejected;
  private long unsent;
  private long fills;
  private long traded;

  Blotter(RecordedMarket market, Deployment deployment, Path directory) throws IOException {
    pricings = new ArrayList<>(Collections.nCopies(market.symbolCount(), Pricing.USUAL));
    deployment.instrumentsBySymbol().forEach((symbol, one) -> pricings.set(symbol, one.pricing()));
    this.market = market;
    this.directory = Files.createDirectories(directory);
    sizeUnit = market.sizeUnit();
    equity = new Equity(pricings);
    plot = new ProfitPlot(market.openTimeNs(), market.timeNs(market.tickCount() - 1));
    trades =
        new TableWriter(
            directory.resolve("trades.csv"),
            List.of("time", "symbol", "side", "quantity", "price", "position", "order_id"));
  }

  void onTick(long timeNs, long firstWord, long size) {
    ticks++;
    advanceTo(timeNs);
    equity.onTick(firstWord, size);
  }

  void onOpen() {
    days++;
  }

  private void advanceTo(long timeNs) {
    if (timeNs != nowNs && equity.settle()) {
      plot.add(nowNs, equity.value());
    }
    nowNs = timeNs;
  }

  void onCancelledUnsent() {
    unsent++;
  }

  void onReport(Report report) {
    Order order = report.order;
    if (report.type == Report.Type.ACCEPTED || report.type == Report.Type.REJECTED) {
      requests[order.kind.ordinal()]++;
      rejected += report.type == Report.Type.REJECTED ? 1 : 0;
    } else if (report.type.isTrade()) {
      advanceTo(report.timeNs);
      int sign = report.type == Report.Type.BUSTED ? -1 : 1;
      fills += sign;
      traded += sign * report.fillQuantity;
      long position = equity.onFill(order.symbol, report.bought(), report.fillPrice);
      trades.row(
          Instant.EPOCH.plusNanos(report.timeNs),
          market.symbols().get(order.symbol),
          order.side.name().toLowerCase(Locale.ROOT),
          plain(quantity(sign * report.fillQuantity)),
          plain(pricings.get(order.symbol).decimal(report.fillPrice)),
          plain(quantity(position)),
          order.rootId);
    }
  }

  /** Writes the files that need the whole run, and returns a summary. */
  List<String> finish(Replica replica) throws IOException {
    advanceTo(Long.MAX_VALUE);
    BigDecimal realized = BigDecimal.ZERO;
    BigDecimal total = BigDecimal.ZERO;
    List<String> columns = List.of("symbol", "position", "mark", "realized", "unrealized", "total");
    try (TableWriter table = new TableWriter(directory.resolve("pnl.csv"), columns)) {
      for (Holding holding : replica.holdings()) {
        long mark = equity.mark(holding.symbolId());
        BigDecimal closed = holding.realized().multiply(sizeUnit);
        BigDecimal all = closed.add(holding.unrealized(mark).multiply(sizeUnit));
        table.row(
            market.symbols().get(holding.symbolId()),
            plain(quantity(holding.quantity())),
            plain(holding.pricing().decimal(mark)),
            plain(closed),
            plain(all.subtract(closed)),
            plain(all));
        realized = realized.add(closed);
        total = total.add(all);
      }
    }
    double moneyUnit = MONEY_UNIT.multiply(sizeUnit).doubleValue();
    plot.draw("Profit and loss of " + replica.deployment().className(), moneyUnit)
        .write(directory.resolve("pnl.svg"));
    return List.of(
        line(
            "Ticks",
            "%,d; symbols %,d" + (days == 1 ? "" : "; trading days %,d"),
            ticks,
            market.symbolCount(),
            days),
        line(
            "Orders",
            "%,d; cancels %,d, replaces %,d, rejected %,d"
                + (unsent == 0 ? "" : ", cancelled unsent %,d"),
            requests[Order.Kind.NEW.ordinal()],
            requests[Order.Kind.CANCEL.ordinal()],
            requests[Order.Kind.REPLACE.ordinal()],
            rejected,
            unsent),
        line("Denied", "%s", replica.denials().describe()),
        line("Fills", "%,d; quantity %s", fills, plain(quantity(traded))),
        line(
            "P&L",
            "%s; realized %s, unrealized %s, deepest drawdown %s",
            amount(total),
            amount(realized),
            amount(total.subtract(realized)),
            amount(BigDecimal.valueOf(equity.deepestDrawdown() * moneyUnit))),
        line("Hash", "%d", replica.hash()));
  }

  /** Gives two decimals, or as many more as three significant digits need. */
  private static String amount(BigDecimal money) {
    int decimals = Math.max(2, money.round(new MathContext(3)).stripTrailingZeros().scale());
    return String.format(Locale.ROOT, "%,." + decimals + "f", money);
  }

  private static String line(String label, String format, Object... values) {
    return "%-8s".formatted(label) + String.format(Locale.ROOT, format, values);
  }

  private BigDecimal quantity(long units) {
    return sizeUnit.multiply(BigDecimal.valueOf(units));
  }

  /** Not a string, which the table would guard as text if it began with a minus. */
  private static CharSequence plain(BigDecimal number) {
    return CharBuffer.wrap(number.stripTrailingZeros().toPlainString());
  }

  @Override
  public void close() throws IOException {
    trades.close();
  }
}
