package dev.twinlane.replay;

import dev.twinlane.api.Prices;
import dev.twinlane.engine.NamedState;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.output.TableWriter;
import dev.twinlane.wire.Instrument;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.IntFunction;

/** Writes what a replica holds as CSV files. */
final class ReplicaTables {
  static final String LOG_COLUMNS = "time,position,text";

  private ReplicaTables() {}

  /** Has each line that the strategy logs written. */
  static void follow(Replica replica, TableWriter log) {
    replica
        .log()
        .follow(
            line -> log.row(Instant.EPOCH.plusNanos(line.timeNs()), line.position(), line.text()));
  }

  /** Writes its state and its positions, into files whose names start with {@code prefix}. */
  static void write(Replica replica, IntFunction<String> symbols, Path directory, String prefix)
      throws IOException {
    try (TableWriter state = open(directory, prefix + "state", "name,value");
        TableWriter held =
            open(directory, prefix + "positions", "symbol,position,cost,realized_pnl")) {
      for (NamedState piece : replica.state()) {
        for (long cell = 0; cell < piece.cells(); cell++) {
          piece.visitUnlessZero(cell, (place, value) -> state.row(piece.name() + place, value));
        }
      }
      for (Holding in : replica.holdings()) {
        held.row(
            instrument(replica, in.symbolId(), symbols).name(),
            in.quantity(),
            fixed(in.paid()),
            fixed(in.realized()));
      }
    }
  }

  static Instrument instrument(Replica replica, int symbol, IntFunction<String> symbols) {
    return replica.deployment().instruments().isEmpty()
        ? Instrument.named(symbols.apply(symbol))
        : replica.subscription().instrument(replica.subscription().symbol(symbol));
  }

  /** Returns money as a strategy sees it. */
  private static BigDecimal fixed(BigDecimal money) {
    return money.multiply(BigDecimal.valueOf(Prices.UNIT)).setScale(0, RoundingMode.HALF_EVEN);
  }

  static TableWriter open(Path directory, String name, String columns) throws IOException {
    return new TableWriter(directory.resolve(name + ".csv"), List.of(columns.split(",")));
  }
}
