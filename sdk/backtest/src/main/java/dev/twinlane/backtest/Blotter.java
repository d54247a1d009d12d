package dev.twinlane.backtest;

import dev.twinlane.api.Prices;
import dev.twinlane.api.Reason;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.market.RecordedMarket;
import dev.twinlane.output.Spelling;
import dev.twinlane.output.TableWriter;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Report;
import java.io.Closeable;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** Writes down a backtest's orders, trades and profit. Quantities are in the data file's terms. */
final class Blotter implements Closeable {
  private static final BigDecimal MONEY_UNIT = BigDecimal.ONE.divide(new BigDecimal(Prices.UNIT));

  private final RecordedMarket market;
  private final List<Pricing> pricings;
  private final BigDecimal sizeUnit;
  private final Path directory;
  private final TableWriter trades;
  private final OrderTable orders;
  private final DayTable days;
  private final FeeLedger fees;
  private final Equity equity;
  private final ProfitPlot plot;
  private final long[] requests = new long[Order.Kind.values().length];
  private long nowNs;
  private long ticks;
  private long rejected;
  private long unsent;
  private long fills;
  private long traded;

  Blotter(RecordedMarket market, Deployment deployment, List<Fee> schedule, Path directory)
      throws IOException {
    pricings = new ArrayList<>(Collections.nCopies(market.symbolCount(), Pricing.USUAL));
    deployment.instrumentsBySymbol().forEach((symbol, one) -> pricings.set(symbol, one.pricing()));
    this.market = market;
    this.directory = Files.createDirectories(directory);
    sizeUnit = market.sizeUnit();
    equity = new Equity(pricings);
    plot = new ProfitPlot(market.openTimeNs(), market.timeNs(market.tickCount() - 1));
    fees = new FeeLedger(schedule, market.symbols());
    days = new DayTable(market);
    orders = new OrderTable(market, pricings, directory.resolve("orders.csv"));
    trades = open("trades", "time,symbol,side,quantity,price,position,order_id", ",liquidity,fee");
  }

  private TableWriter open(String name, String columns, String feeColumns) throws IOException {
    String all = fees.isEmpty() ? columns : columns + feeColumns;
    return new TableWriter(directory.resolve(name + ".csv"), List.of(all.split(",")));
  }

  /** Writes a row whose last two cells are there only if there are fees. */
  private void write(TableWriter table, Object... cells) {
    table.row(fees.isEmpty() ? Arrays.copyOf(cells, cells.length - 2) : cells);
  }

  void onTick(long timeNs, long firstWord, long size) {
    ticks++;
    advanceTo(timeNs);
    equity.onTick(firstWord, size);
  }

  /** {@code replica} has heard of all fills so far. */
  void onOpen(long timeNs, Replica replica) {
    days.endDay(fills, profit(replica), fees.total());
    days.onOpen(timeNs);
  }

  void onClose(long timeNs) {
    days.onClose(timeNs);
  }

  private BigDecimal profit(Replica replica) {
    return replica.holdings().stream().map(this::profit).reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  private BigDecimal profit(Holding holding) {
    BigDecimal open = holding.unrealized(equity.mark(holding.symbolId()));
    return holding.realized().add(open).multiply(sizeUnit);
  }

  private void advanceTo(long timeNs) {
    if (timeNs != nowNs && equity.settle()) {
      plot.add(nowNs, equity.value());
    }
    nowNs = timeNs;
  }

  void onReport(Report report, Fee.Liquidity liquidity) {
    if (report.type.isOutcome()) {
      onOutcome(report);
    } else if (report.type.isTrade()) {
      onTrade(
          report, report.order.auction == Order.Auction.NONE ? liquidity : Fee.Liquidity.AUCTION);
    }
    if (report.leavesQuantity == 0 && report.type != Report.Type.CANCELLED_UNSENT) {
      fees.onOrderEnded(report.order.rootId);
    }
  }

  void onOutcome(Report report) {
    orders.write(report);
    if (report.type == Report.Type.CANCELLED_UNSENT) {
      unsent++;
    } else {
      requests[report.order.kind.ordinal()]++;
      rejected += report.type == Report.Type.REJECTED ? 1 : 0;
    }
  }

  private void onTrade(Report report, Fee.Liquidity liquidity) {
    Order order = report.order;
    advanceTo(report.timeNs);
    int sign = report.type == Report.Type.BUSTED ? -1 : 1;
    fills += sign;
    traded += sign * report.fillQuantity;
    long position = equity.onFill(order.symbol, report.bought(), report.fillPrice);
    // A bust or a correction leaves the first fill's fee as it is.
    boolean charged = sign > 0 && report.reason != Reason.CORRECTION && !fees.isEmpty();
    write(
        trades,
        Instant.EPOCH.plusNanos(report.timeNs),
        market.symbols().get(order.symbol),
        Spelling.of(order.side),
        Spelling.number(quantity(sign * report.fillQuantity)),
        Spelling.number(pricings.get(order.symbol).decimal(report.fillPrice)),
        Spelling.number(quantity(position)),
        order.rootId,
        charged ? Spelling.of(liquidity) : "",
        charged ? Spelling.number(charge(report, liquidity)) : "0");
  }

  private BigDecimal charge(Report fill, Fee.Liquidity liquidity) {
    Pricing pricing = pricings.get(fill.order.symbol);
    BigDecimal quantity = quantity(fill.fillQuantity);
    BigDecimal each = pricing.money(BigInteger.valueOf(pricing.steps(fill.fillPrice))).abs();
    BigDecimal fee = fees.charge(fill.order, liquidity, quantity, each.multiply(quantity));
    equity.pay(fee.doubleValue() / MONEY_UNIT.multiply(sizeUnit).doubleValue());
    return fee;
  }

  /** Writes the files that need the whole run, and returns a summary. */
  List<String> finish(Replica replica) throws IOException {
    advanceTo(Long.MAX_VALUE);
    BigDecimal realized = BigDecimal.ZERO;
    BigDecimal total = profit(replica);
    try (TableWriter table =
        open("pnl", "symbol,position,mark,realized,unrealized,total", ",fees,net")) {
      for (Holding holding : replica.holdings()) {
        int symbol = holding.symbolId();
        BigDecimal closed = holding.realized().multiply(sizeUnit);
        BigDecimal all = profit(holding);
        write(
            table,
            market.symbols().get(symbol),
            Spelling.number(quantity(holding.quantity())),
            Spelling.number(holding.pricing().decimal(equity.mark(symbol))),
            Spelling.number(closed),
            Spelling.number(all.subtract(closed)),
            Spelling.number(all),
            Spelling.number(fees.of(symbol)),
            Spelling.number(all.subtract(fees.of(symbol))));
        realized = realized.add(closed);
      }
    }
    days.endDay(fills, total, fees.total());
    days.write(directory.resolve("days.csv"));
    double moneyUnit = MONEY_UNIT.multiply(sizeUnit).doubleValue();
    plot.draw("Profit and loss of " + replica.deployment().className(), moneyUnit, !fees.isEmpty())
        .write(directory.resolve("pnl.svg"));
    return List.of(
        line(
            "Ticks",
            "%,d; symbols %,d" + (days.count() == 1 ? "" : "; trading days %,d"),
            ticks,
            market.symbolCount(),
            days.count()),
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
        line("Fills", "%,d; quantity %s", fills, Spelling.number(quantity(traded))),
        line(
            "P&L",
            "%s; realized %s, unrealized %s,%s deepest drawdown %s",
            amount(total.subtract(fees.total())),
            amount(realized),
            amount(total.subtract(realized)),
            fees.isEmpty() ? "" : " less fees " + amount(fees.total()) + ",",
            amount(BigDecimal.valueOf(equity.deepestDrawdown() * moneyUnit))),
        line("Hash", "%d", replica.hash()));
  }

  /** Gives two decimals, or as many more as three significant digits need. */
  private static String amount(BigDecimal money) {
    int decimals = Math.max(2, money.round(new MathContext(3)).stripTrailingZeros().scale());
    return String.format(Locale.ROOT, "%,." + decimals + "f", money);
  }

  static String line(String label, String format, Object... values) {
    return "%-8s".formatted(label) + String.format(Locale.ROOT, format, values);
  }

  private BigDecimal quantity(long units) {
    return sizeUnit.multiply(BigDecimal.valueOf(units));
  }

  @Override
  public void close() throws IOException {
    try (orders) {
      trades.close();
    }
  }
}
