package dev.twinlane.exchange;

import dev.twinlane.io.Codec;
import dev.twinlane.wire.StreamMessage;
import java.util.List;

/**
 * What the operator asks of the exchange, and the answers. Each request gets one answer, and a
 * client waits for it before it sends the next. Repeating a request is harmless.
 */
public sealed interface ExchangeControl {
  String SERVICE = "control";

  /** The file that {@link WriteCsv} leaves in the exchange's archive directory. */
  String CSV_FILE = "exchange.csv";

  Codec<ExchangeControl> CODEC =
      new Codec<>(
          ExchangeControl.class,
          16,
          List.of(Open.class, GetStatus.class, WriteCsv.class, Status.class, CsvWritten.class));

  /** Opens the market now, unless it has opened. A {@link Status} answers once that is durable. */
  record Open() implements ExchangeControl {}

  /** Answered by a {@link Status}. */
  record GetStatus(boolean withPositions) implements ExchangeControl {}

  /** Writes {@link #CSV_FILE} with all that was handled so far. A {@link CsvWritten} answers. */
  record WriteCsv(List<String> strategyNames) implements ExchangeControl {
    /** With no names, by number, the exchange uses those of its configuration. */
    public WriteCsv() {
      this(List.of());
    }
  }

  /**
   * The exchange's state. Times are on its clock, in nanoseconds since the Unix epoch.
   *
   * @param openTimeNs when the market opened, or 0
   * @param settled whether it has closed, nothing rests, and every report is published
   * @param ticksSent how many ticks are published
   * @param nextFeedSequence how many feed items are published
   * @param nextReportSequence how many reports are published
   * @param positions by strategy and symbol, counting fills not yet published; empty unless asked
   */
  record Status(
      StreamMessage.Source source,
      long timeNs,
      long openTimeNs,
      boolean closed,
      boolean settled,
      long ticksSent,
      long nextFeedSequence,
      long nextReportSequence,
      long restingOrders,
      List<Position> positions)
      implements ExchangeControl {}

  /** The net of a strategy's fills in one symbol. It is listed even when they add up to 0. */
  record Position(int strategy, int symbol, long quantity) {}

  record CsvWritten(long rows) implements ExchangeControl {}
}
