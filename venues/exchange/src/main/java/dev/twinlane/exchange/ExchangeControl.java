package dev.twinlane.exchange;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Tag;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.SymbolTable;
import java.util.List;

/**
 * What the operator asks of the exchange, and the answers. Each request gets one answer, and a
 * client waits for it before it sends the next. Repeating a request is harmless.
 */
public sealed interface ExchangeControl {
  String SERVICE = "control";

  /** The file that {@link WriteCsv} leaves in the exchange's archive directory. */
  String CSV_FILE = "exchange.csv";

  /** Beside it: each change to a strategy's resting orders and positions. */
  String BOOK_FILE = "book.csv";

  List<String> CSV_FILES = List.of(CSV_FILE, BOOK_FILE);

  Codec<ExchangeControl> CODEC = Codec.of(ExchangeControl.class);

  /**
   * Opens a trading day now, if it is the next one and the market is not open. A {@link Status}
   * answers once that is durable.
   */
  @Tag(16)
  record Open(int day) implements ExchangeControl {
    /** Opens the first day. */
    public Open() {
      this(1);
    }
  }

  /** Closes the market now, if this day is open. A {@link Status} answers once that is durable. */
  @Tag(21)
  record Close(int day) implements ExchangeControl {}

  /** Answered by a {@link Status}. */
  @Tag(17)
  record GetStatus(boolean withPositions) implements ExchangeControl {}

  /** Writes {@link #CSV_FILES} with all that was handled so far. A {@link CsvWritten} answers. */
  @Tag(18)
  record WriteCsv(List<String> strategyNames) implements ExchangeControl {
    /** With no names, by number, the exchange uses those of its configuration. */
    public WriteCsv() {
      this(List.of());
    }
  }

  /**
   * The exchange's state. Times are on its clock, in nanoseconds since the Unix epoch.
   *
   * @param openTimeNs when the first day opened, or 0
   * @param settled whether it has closed, no day is to open by itself, nothing rests, and every
   *     report is published
   * @param ticksSent how many ticks are published, over all days
   * @param nextFeedSequence every feed item below this is published
   * @param nextReportSequence every report below this is published
   * @param positions by strategy and symbol, counting fills not yet published; empty unless asked
   */
  @Tag(19)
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
      implements ExchangeControl {
    /** Returns the day that opened last, or 0. */
    public int day() {
      return openTimeNs == 0 ? 0 : Sequences.day(nextFeedSequence);
    }
  }

  /** The net of a strategy's fills in one symbol. It is listed even when they add up to 0. */
  record Position(int strategy, int symbol, long quantity) {}

  @Tag(20)
  record CsvWritten(long rows) implements ExchangeControl {}

  /** Asks for the changes after a revision. {@link Symbols} answers at once. */
  @Tag(30)
  record GetSymbols(long after) implements ExchangeControl {}

  /** Lists a symbol, or changes it. See {@link SymbolTable#refusal}. */
  @Tag(31)
  record Relist(int symbol, Instrument instrument) implements ExchangeControl {}

  @Tag(32)
  record Symbols(SymbolTable.News news) implements ExchangeControl {}

  /** Answers a {@link Relist} once it is durable, or says why it is refused. */
  @Tag(33)
  record Relisted(String refusal) implements ExchangeControl {}
}
