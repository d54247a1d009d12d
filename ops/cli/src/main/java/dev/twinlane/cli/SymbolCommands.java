package dev.twinlane.cli;

import dev.twinlane.desk.SymbolRoutes;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists and changes instruments in a running cluster. */
@Command(name = "symbol", description = "Lists, changes, renames, splits or delists a symbol.")
final class SymbolCommands {
  private static final int TIMEOUT_SECONDS = 30;

  private SymbolCommands() {}

  static CommandLine family(PrintStream out) {
    return new CommandLine(new SymbolCommands())
        .addSubcommand(new Add(out))
        .addSubcommand(new SetTerms(out))
        .addSubcommand(new Rename(out))
        .addSubcommand(new Split(out))
        .addSubcommand(new Delist(out));
  }

  @Command(name = "symbols", description = "Shows each symbol's venue, sizes and multiplier.")
  static final class Show extends DeskCommand {
    @Parameters(
        arity = "0..1",
        paramLabel = "SYMBOLS",
        description = "Only these, with commas between.")
    String symbols = "";

    Show(PrintStream out) {
      super(out, TIMEOUT_SECONDS);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return show(api, "/api/symbols", "symbol", symbols, "fresh", true);
    }
  }

  private abstract static class OfSymbol extends DeskAction {
    @Parameters(index = "0", paramLabel = "SYMBOL", description = "Its ticker, or TICKER@VENUE.")
    String symbol = "";

    OfSymbol(PrintStream out) {
      super(out, TIMEOUT_SECONDS);
    }
  }

  private abstract static class WithTerms extends OfSymbol {
    @Option(
        names = "--tick-size",
        paramLabel = "X",
        description = "The step between its prices (initially 0.01).")
    @Nullable BigDecimal tickSize;

    @Option(
        names = "--lot-size",
        paramLabel = "N",
        description = "The step between its quantities (initially 1).")
    @Nullable Long lotSize;

    @Option(
        names = "--multiplier",
        paramLabel = "X",
        description = "What one contract gains when its price rises by 1 (initially 1).")
    @Nullable Double multiplier;

    WithTerms(PrintStream out) {
      super(out);
    }
  }

  @Command(name = "add", description = "Lists a symbol, to which strategies can then subscribe.")
  private static final class Add extends WithTerms {
    @Option(
        names = "--decimals",
        paramLabel = "N",
        description = "Of its prices, for life (default: 4, or as many as the tick size has).")
    @Nullable Integer decimals;

    @Option(
        names = "--negative-prices",
        description = "Its prices can be zero or negative, for life.")
    @Nullable Boolean negativePrices;

    Add(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(
          api,
          "/api/symbol/add",
          new SymbolRoutes.Terms(
              symbol,
              tickSize,
              lotSize,
              multiplier,
              decimals,
              negativePrices,
              timeoutSeconds,
              null));
    }
  }

  @Command(name = "set", description = "Changes a symbol's terms, and tells all its strategies.")
  private static final class SetTerms extends WithTerms {
    SetTerms(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(
          api,
          "/api/symbol/set",
          new SymbolRoutes.Terms(
              symbol, tickSize, lotSize, multiplier, null, null, timeoutSeconds, null));
    }
  }

  @Command(name = "rename", description = "Gives a symbol another ticker. Its positions stay.")
  private static final class Rename extends OfSymbol {
    @Parameters(index = "1", paramLabel = "TICKER", description = "What the venue calls it now.")
    String ticker = "";

    Rename(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(
          api, "/api/symbol/rename", new SymbolRoutes.Rename(symbol, ticker, timeoutSeconds, null));
    }
  }

  @Command(
      name = "split",
      description = {
        "Turns every position in a symbol into new shares, while the market is closed.",
        "A ticker that names no venue is split at every venue.",
        "A second split in the same night takes the place of the first."
      })
  private static final class Split extends OfSymbol {
    private static final Pattern RATIO = Pattern.compile("(\\d{1,9}):(\\d{1,9})");

    @Parameters(
        index = "1",
        paramLabel = "NEW:OLD",
        description = "Such as 2:1, or 1:10 for a reverse split.")
    String ratio = "";

    Split(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      Matcher parts = RATIO.matcher(ratio);
      if (!parts.matches()) {
        throw new BadInputException(
            "give the new and the old shares as whole numbers, such as 3:2");
      }
      return act(
          api,
          "/api/symbol/split",
          new SymbolRoutes.Split(
              symbol,
              Long.parseLong(parts.group(1)),
              Long.parseLong(parts.group(2)),
              timeoutSeconds,
              null));
    }
  }

  @Command(
      name = "delist",
      description = "Stops asking a FIX venue for a symbol's prices, as when it has expired.")
  private static final class Delist extends OfSymbol {
    Delist(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(ApiClients api) throws IOException {
      return act(api, "/api/symbol/delist", new SymbolRoutes.Delist(symbol, timeoutSeconds, null));
    }
  }
}
