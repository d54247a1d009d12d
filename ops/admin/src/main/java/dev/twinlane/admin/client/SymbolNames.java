package dev.twinlane.admin.client;

import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Ticks;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The market's symbols, by name and by number. */
public final class SymbolNames {
  private final List<String> listed;
  private final int count;

  public SymbolNames(Operator operator) {
    this(operator.config().exchange());
  }

  public SymbolNames(@Nullable ExchangeConfig exchange) {
    listed = exchange == null ? List.of() : exchange.loadMarket().symbols();
    count = exchange == null ? Ticks.MAX_SYMBOLS : listed.size();
  }

  /** Symbols go by their numbers if the market's file is only on the exchange's host. */
  public static SymbolNames orNumbers(@Nullable ExchangeConfig exchange) {
    try {
      return new SymbolNames(exchange);
    } catch (BadInputException elsewhere) {
      return new SymbolNames((ExchangeConfig) null);
    }
  }

  /** Returns the numbers, in the order given and without repeats. */
  public int[] numbers(String option, List<String> symbols) {
    return symbols.stream().mapToInt(symbol -> number(option, symbol)).distinct().toArray();
  }

  public int number(String option, String given) {
    String symbol = given.strip();
    int number = listed.indexOf(symbol);
    if (number < 0 && symbol.matches("\\d{1,9}")) {
      number = Integer.parseInt(symbol);
    }
    if (number < 0 || number >= count) {
      throw new BadInputException(
          option
              + ": '"
              + symbol
              + "' is neither a symbol of the market nor a number below "
              + count);
    }
    return number;
  }

  public String name(int number) {
    return number < listed.size() ? listed.get(number) : Integer.toString(number);
  }
}
