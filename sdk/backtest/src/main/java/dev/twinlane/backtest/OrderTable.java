package dev.twinlane.backtest;

import dev.twinlane.api.Reason;
import dev.twinlane.market.RecordedMarket;
import dev.twinlane.output.Spelling;
import dev.twinlane.output.TableWriter;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Report;
import java.io.Closeable;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/** Writes each intent with its outcome, under the headings that an export gives them. */
final class OrderTable implements Closeable {
  private static final String COLUMNS =
      "order_id,kind,root_order_id,symbol,side,quantity,price,terms,tag,cause,cause_time,outcome,"
          + "outcome_time,reason";

  private final List<String> symbols;
  private final List<Pricing> pricings;
  private final BigDecimal sizeUnit;
  private final TableWriter table;

  OrderTable(RecordedMarket market, List<Pricing> pricings, Path file) throws IOException {
    this.pricings = pricings;
    symbols = market.symbols();
    sizeUnit = market.sizeUnit();
    table = new TableWriter(file, List.of(COLUMNS.split(",")));
  }

  void write(Report outcome) {
    Order order = outcome.order;
    String terms = order.describeTerms();
    table.row(
        order.id,
        Spelling.of(order.kind),
        order.rootId,
        symbols.get(order.symbol),
        Spelling.of(order.side),
        Spelling.number(sizeUnit.multiply(BigDecimal.valueOf(order.quantity))),
        order.price == 0 ? null : Spelling.number(pricings.get(order.symbol).decimal(order.price)),
        terms,
        order.tag,
        Spelling.of(order.cause),
        Instant.EPOCH.plusNanos(order.causeTimeNs),
        Spelling.of(outcome.type),
        Instant.EPOCH.plusNanos(outcome.timeNs),
        outcome.reason == Reason.NONE ? null : Spelling.of(outcome.reason));
  }

  @Override
  public void close() throws IOException {
    table.close();
  }
}
