package dev.twinlane.backtest;

import dev.twinlane.api.Reason;
import dev.twinlane.market.RecordedMarket;
import dev.twinlane.output.CsvWriter;
import dev.twinlane.output.Spelling;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Report;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes each intent with its outcome, under the headings that an export gives them. Spelling a row
 * takes nearly as long as deciding its order, so another thread does that, a block at a time.
 */
final class OrderTable implements Closeable {
  private static final String COLUMNS =
      "order_id,kind,root_order_id,symbol,side,quantity,price,terms,tag,cause,cause_time,outcome,"
          + "outcome_time,reason";
  private static final int BLOCK_BYTES = 8192 * Report.BYTES;

  private final List<String> symbols;
  private final List<Pricing> pricings;
  private final BigDecimal sizeUnit;
  private final OutputStream out;
  private final CsvWriter csv;
  private final ExecutorService writer = Executors.newSingleThreadExecutor();
  private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);
  private ExpandableArrayBuffer block = new ExpandableArrayBuffer();
  private ExpandableArrayBuffer handedOver = new ExpandableArrayBuffer();
  private int filled;

  OrderTable(RecordedMarket market, List<Pricing> pricings, Path file) throws IOException {
    this.pricings = pricings;
    symbols = market.symbols();
    sizeUnit = market.sizeUnit();
    out = Files.newOutputStream(file);
    csv = new CsvWriter(out);
    csv.write(COLUMNS.split(","));
  }

  /** Takes an outcome that has no details. */
  void write(Report outcome) {
    filled += outcome.write(block, filled);
    if (filled >= BLOCK_BYTES) {
      handOver();
    }
  }

  private void handOver() {
    awaitWritten();
    ExpandableArrayBuffer full = block;
    int length = filled;
    written = CompletableFuture.runAsync(() -> writeRows(full, length), writer);
    block = handedOver;
    handedOver = full;
    filled = 0;
  }

  private void awaitWritten() {
    try {
      written.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof UncheckedIOException failure
          ? new UncheckedIOException(failure.getCause())
          : e;
    }
  }

  private void writeRows(ExpandableArrayBuffer outcomes, int length) {
    Report outcome = new Report();
    try {
      for (int at = 0; at < length; at += Report.BYTES) {
        outcome.read(outcomes, at, Report.BYTES);
        csv.write(cells(outcome));
      }
      csv.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable Object[] cells(Report outcome) {
    Order order = outcome.order;
    String terms = order.describeTerms();
    return new @Nullable Object[] {
      order.id,
      Spelling.of(order.kind),
      order.rootId,
      symbols.get(order.symbol),
      Spelling.of(order.side),
      sizeUnit.multiply(BigDecimal.valueOf(order.quantity)).stripTrailingZeros(),
      order.price == 0
          ? null
          : pricings.get(order.symbol).decimal(order.price).stripTrailingZeros(),
      terms.isEmpty() ? null : terms,
      order.tag,
      Spelling.of(order.cause),
      Spelling.shortTime(order.causeTimeNs),
      Spelling.of(outcome.type),
      Spelling.shortTime(outcome.timeNs),
      outcome.reason == Reason.NONE ? null : Spelling.of(outcome.reason)
    };
  }

  @Override
  public void close() throws IOException {
    try (out) {
      handOver();
      awaitWritten();
    } finally {
      writer.shutdown();
    }
  }
}
