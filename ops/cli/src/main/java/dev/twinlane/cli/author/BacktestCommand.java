package dev.twinlane.cli.author;

import dev.twinlane.admin.fleet.Limit;
import dev.twinlane.api.DataSet;
import dev.twinlane.api.Strategy;
import dev.twinlane.backtest.Backtest;
import dev.twinlane.backtest.Conditions;
import dev.twinlane.backtest.Fee;
import dev.twinlane.backtest.FeedOutage;
import dev.twinlane.cli.Ranges;
import dev.twinlane.cli.fleet.Terms;
import dev.twinlane.cli.fleet.Uploads;
import dev.twinlane.engine.LocalLane;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.artifact.LoadedData;
import dev.twinlane.engine.sandbox.JarCheck;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.gateway.TradingCalendar;
import dev.twinlane.io.BadInputException;
import dev.twinlane.market.FileOptions;
import dev.twinlane.market.MarketFiles;
import dev.twinlane.market.RecordedMarket;
import dev.twinlane.market.SignalFile;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.InstrumentTerms;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.TradingHours;
import java.io.IOException;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a strategy over market data files. */
@Command(
    name = "backtest",
    sortOptions = false,
    description = "Runs a jar's strategy over market data, and writes its orders, trades and P&L.")
public final class BacktestCommand implements Callable<Integer> {
  private static final int KEYS_SHOWN = 8;
  private static final String ALL_OTHERS = "*";
  private static final int SYMBOLS_SHOWN = 8;

  @Option(names = "--jar", required = true, paramLabel = "JAR", description = "The strategy's jar.")
  Path jarFile = Path.of("");

  @Option(
      names = "--data",
      required = true,
      arity = "1..*",
      paramLabel = "FILE",
      description =
          "Quotes or trades as CSV, ITCH 5.0 or LOBSTER, gzipped or not. Several files, or a"
              + " folder's, are merged by time.")
  List<Path> dataPaths = new ArrayList<>();

  @Option(names = "--class", paramLabel = "CLASS", description = "Its class, if there are several.")
  @Nullable String className;

  @Option(
      names = "--symbols",
      split = ",",
      paramLabel = "SYMBOL",
      description =
          "Its symbols, in the order of their indexes (default: all in the file, busiest first).")
  List<String> symbols = new ArrayList<>();

  @Option(
      names = "--tick-size",
      paramLabel = "SYMBOL=X",
      description =
          "The step between a symbol's prices (default: 0.0001). * stands for all others.")
  Map<String, BigDecimal> tickSizes = new TreeMap<>();

  @Option(
      names = "--lot-size",
      paramLabel = "SYMBOL=N",
      description = "The step between a symbol's quantities (default: 1). * stands for all others.")
  Map<String, Long> lotSizes = new TreeMap<>();

  @Option(
      names = "--multiplier",
      paramLabel = "SYMBOL=X",
      description =
          "What one contract gains when its price rises by 1 (default: 1). * stands for all others.")
  Map<String, Double> multipliers = new TreeMap<>();

  @Option(
      names = "--decimals",
      paramLabel = "SYMBOL=N",
      description =
          "Of a symbol's prices (default: 4, or as many as its tick size has). * stands for all others.")
  Map<String, Integer> decimals = new TreeMap<>();

  @Option(
      names = "--negative-prices",
      split = ",",
      paramLabel = "SYMBOL",
      description = "The symbols whose prices can be zero or negative, or * for all.")
  List<String> signed = new ArrayList<>();

  @Option(
      names = "--hours",
      paramLabel = "OPEN-CLOSE",
      description =
          "When the market opens and closes each day, such as 09:30-16:00, in the file's zone.")
  String hours = "";

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where the results go (default: ${DEFAULT-VALUE}).")
  Path directory = Path.of("runs", "backtest");

  @Option(
      names = "--latency-us",
      paramLabel = "N",
      description =
          "From an event until its order reaches the exchange (default: ${DEFAULT-VALUE}).")
  long latencyUs = 3000;

  @Option(names = "--fees", paramLabel = "FILE", description = "What fills cost, as TOML.")
  @Nullable Path feeFile;

  @Option(
      names = "--queue",
      description = "Has a resting order wait behind the size that was quoted at its price.")
  boolean queue;

  @Option(
      names = "--lose-feed",
      arity = "2",
      hideParamSyntax = true,
      paramLabel = "AT FOR",
      description = "Keeps the ticks from the strategy, so many seconds in and for so many.")
  long[] lostFeed = {};

  @Option(
      names = "--surprise-ratio",
      paramLabel = "SHARE",
      description =
          "The share of fills that are busted or corrected, and of orders that are restated.")
  double surpriseRatio;

  @Option(
      names = "--signals",
      paramLabel = "FILE",
      description = "Signals to play, as CSV: a time, and a column for each key.")
  @Nullable Path signalFile;

  @Mixin Terms terms = new Terms();

  @Option(names = "--attach", paramLabel = "NAME=FILE", description = "A data set to attach.")
  Map<String, Path> attached = new TreeMap<>();

  @Option(
      names = "--columns",
      split = ",",
      paramLabel = "ROLE=HEADING",
      description =
          "A CSV column by heading or number, or nothing to ignore it. The roles: time, date,"
              + " ms, us, ns, symbol, suffix, venue, kind, side, bid, bid_size, ask, ask_size, price,"
              + " last, trade, size, total.")
  Map<String, String> columns = new TreeMap<>();

  @Option(
      names = "--time-format",
      paramLabel = "FORMAT",
      description =
          "The unit of a count (s, ms, us, ns, excel), what its digits spell (hms, ymdhms), or a"
              + " date's order (dmy, mdy).")
  String timeFormat = "";

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description =
          "The zone of times with no offset (default: UTC, but America/New_York for ITCH and"
              + " LOBSTER).")
  String timeZone = "";

  @Option(names = "--decimal-mark", paramLabel = "MARK", description = "A point or a comma.")
  String decimalMark = "";

  @Option(
      names = "--price-scale",
      paramLabel = "X",
      description = "Multiplies CSV prices, and rounds them to 4 decimals.")
  double priceScale;

  @Option(
      names = "--size-scale",
      paramLabel = "X",
      description = "Multiplies sizes (default: the power of ten that makes them whole).")
  double sizeScale;

  private final PrintStream out;

  public BacktestCommand(PrintStream out) {
    this.out = out;
  }

  @Override
  public Integer call() throws IOException {
    Map<String, Long> limits = terms.given();
    Ranges.check(
        "--latency-us",
        latencyUs,
        1,
        limits.getOrDefault(
                Limit.MAX_AGE_MS.key(), Deployment.Limits.DEFAULTS.maxAgeNs() / 1_000_000)
            * 1000);
    FeedOutage outage = outage();
    List<Fee> fees = feeFile == null ? List.of() : FeeFile.read(feeFile);
    List<Path> files = dataFiles();
    Strategy code = load(Uploads.readJar(jarFile));
    Map<String, DataSet> data = new TreeMap<>();
    for (Map.Entry<String, Path> file : attached.entrySet()) {
      data.put(file.getKey(), LoadedData.read(file.getValue()));
    }

    long startNs = System.nanoTime();
    FileOptions options =
        new FileOptions(columns, timeFormat, timeZone, decimalMark, priceScale, sizeScale, symbols);
    RecordedMarket market = MarketFiles.read(files, options, Set.of(), this::pricing);
    Replica replica = start(code, market, limits, data);
    if (!replica.wantedNews().isEmpty()) {
      // Only a strategy that has its symbols can say what else it wants.
      for (Path file : files) {
        if (!Files.isRegularFile(file)) {
          throw new BadInputException(
              file + " must be a file, since depth and trading status take a second reading");
        }
      }
      market = MarketFiles.read(files, options, replica.wantedNews(), this::pricing);
      replica = start(load(Uploads.readJar(jarFile)), market, limits, data);
    }
    long readNs = System.nanoTime();
    if (!files.equals(dataPaths) || files.size() > 1) {
      out.println("Data    " + files.size() + (files.size() == 1 ? " file" : " files"));
    }
    market.notes().forEach(out::println);
    printSymbols(market, replica.deployment().symbols());
    doubtSymbols(fees, market);
    Conditions conditions =
        new Conditions(
            latencyUs * 1000,
            outage,
            surpriseRatio,
            queue,
            fees,
            signals(market, replica),
            calendar(market.zone()));
    Backtest.run(market, replica, conditions, directory).forEach(out::println);
    double runSeconds = (double) (System.nanoTime() - readNs) / 1e9;
    out.println(
        "Files   orders.csv, trades.csv, days.csv, pnl.csv, pnl.svg and log.csv in " + directory);
    if (ReplayCommand.printFault(replica, out)) {
      return 1;
    }
    out.printf(
        Locale.ROOT,
        "Time    %.2f s to read, %.2f s to run (%,.0f ticks/s)%n",
        (double) (readNs - startNs) / 1e9,
        runSeconds,
        (double) market.tickCount() / runSeconds);
    return 0;
  }

  private List<Path> dataFiles() throws IOException {
    for (Path path : dataPaths) {
      if (Files.isDirectory(path) && Files.exists(directory) && Files.isSameFile(path, directory)) {
        throw new BadInputException(
            "--out is the folder of --data, where the results would be read as market data");
      }
    }
    return MarketFiles.list(dataPaths);
  }

  /** One schedule may serve many backtests, so a symbol that is not here need not be a typo. */
  private void doubtSymbols(List<Fee> fees, RecordedMarket market) {
    Set<String> absent = new TreeSet<>();
    fees.forEach(fee -> absent.addAll(fee.symbols()));
    market.symbols().forEach(absent::remove);
    if (!absent.isEmpty()) {
      out.println(
          "WARNING the fees name symbols that have no ticks: "
              + absent.stream().limit(SYMBOLS_SHOWN).collect(Collectors.joining(", "))
              + (absent.size() > SYMBOLS_SHOWN ? ", ..." : ""));
    }
  }

  private Replica start(
      Strategy code, RecordedMarket market, Map<String, Long> limits, Map<String, DataSet> data) {
    Deployment deployment =
        Limit.complete(
                limits,
                Limit.apply(
                    limits,
                    LocalLane.deployment(
                        code.getClass().getName(),
                        terms.parameters,
                        inNamedOrder(market),
                        Limit.USUAL_STATE_MB << 20,
                        Deployment.Limits.DEFAULTS)))
            .with(
                draft ->
                    draft.describeSymbols(
                        symbol -> Optional.of(instrument(market.symbols().get(symbol)))));
    Replica replica = Replica.start(deployment, 1, code, data);
    if (!replica.fault().isEmpty()) {
      throw new BadInputException(deployment.className() + " does not start: " + replica.fault());
    }
    replica.checkParameters();
    return replica;
  }

  private List<SignalFile.Timed> signals(RecordedMarket market, Replica replica) {
    if (signalFile == null) {
      return List.of();
    }
    List<SignalFile.Timed> all =
        SignalFile.read(
            signalFile,
            new FileOptions(Map.of(), timeFormat, timeZone, "", 0, 0, List.of()),
            doubt -> out.println("WARNING " + doubt));
    long firstNs = market.openTimeNs();
    long lastNs = firstNs + market.timeNs(market.tickCount() - 1);
    List<SignalFile.Timed> played = all.stream().filter(one -> one.timeNs() <= lastNs).toList();
    if (played.isEmpty() || all.get(all.size() - 1).timeNs() < firstNs - TimeUnit.DAYS.toNanos(7)) {
      throw new BadInputException(
          "%s: its signals begin at %s, but the ticks run from %s to %s; give both files dates or neither, and check --time-zone"
              .formatted(
                  signalFile,
                  Instant.EPOCH.plusNanos(all.get(0).timeNs()),
                  Instant.EPOCH.plusNanos(firstNs),
                  Instant.EPOCH.plusNanos(lastNs)));
    }
    out.printf(
        Locale.ROOT,
        "Signals %,d, of which %,d come before the first tick; %,d after the last are left out%n",
        played.size(),
        played.stream().filter(one -> one.timeNs() < firstNs).count(),
        all.size() - played.size());
    List<String> keys = List.copyOf(SignalFile.keys(played));
    out.println(
        "Keys    "
            + String.join(", ", keys.subList(0, Math.min(keys.size(), KEYS_SHOWN)))
            + (keys.size() > KEYS_SHOWN ? " and " + (keys.size() - KEYS_SHOWN) + " more" : ""));
    List<String> symbols =
        IntStream.range(0, replica.subscription().symbolCount())
            .mapToObj(replica.subscription()::symbolName)
            .toList();
    SignalFile.doubtHeadings(played, symbols).ifPresent(doubt -> out.println("WARNING " + doubt));
    SignalFile.doubt(played).ifPresent(doubt -> out.println("WARNING " + doubt));
    return played;
  }

  private FeedOutage outage() {
    if (lostFeed.length == 0) {
      return FeedOutage.none();
    } else if (lostFeed.length > 2) {
      throw new BadInputException("--lose-feed can be given once");
    }
    Ranges.check("--lose-feed", lostFeed[0], 0, Integer.MAX_VALUE);
    Ranges.check("--lose-feed", lostFeed[1], 1, Integer.MAX_VALUE);
    return new FeedOutage(
        TimeUnit.SECONDS.toNanos(lostFeed[0]), TimeUnit.SECONDS.toNanos(lostFeed[1]));
  }

  /** Returns the market's numbers of the strategy's symbols. */
  private int[] inNamedOrder(RecordedMarket market) {
    List<String> names = symbols.isEmpty() ? market.symbols() : symbols;
    Map<String, Integer> numbers = new HashMap<>();
    market.symbols().forEach(name -> numbers.put(name, numbers.size()));
    Stream<String> sized =
        Stream.of(
                tickSizes.keySet(),
                lotSizes.keySet(),
                multipliers.keySet(),
                decimals.keySet(),
                signed)
            .flatMap(Collection::stream);
    for (String name :
        Stream.concat(names.stream(), sized.filter(name -> !name.equals(ALL_OTHERS))).toList()) {
      if (!numbers.containsKey(name)) {
        throw new BadInputException(
            (dataPaths.size() == 1 ? dataPaths.get(0) : "the data") + " has no ticks of " + name);
      }
    }
    return names.stream().distinct().mapToInt(numbers::get).toArray();
  }

  private Instrument instrument(String name) {
    return new InstrumentTerms(
            given(tickSizes, name),
            given(lotSizes, name),
            given(multipliers, name),
            given(decimals, name),
            signed.contains(name) || signed.contains(ALL_OTHERS))
        .create(name, Instrument.named(name));
  }

  private Pricing pricing(String name) {
    return instrument(name).pricing();
  }

  private static <T> @Nullable T given(Map<String, T> bySymbol, String name) {
    return bySymbol.getOrDefault(name, bySymbol.get(ALL_OTHERS));
  }

  private LongFunction<TradingHours> calendar(ZoneId zone) {
    if (hours.isEmpty()) {
      return timeNs -> TradingHours.NONE;
    } else if (!hours.matches("([01]\\d|2[0-3]):[0-5]\\d-([01]\\d|2[0-3]):[0-5]\\d")) {
      throw new BadInputException("--hours takes two times of day, such as 09:30-16:00");
    }
    List<LocalTime> times = Stream.of(hours.split("-", -1)).map(LocalTime::parse).toList();
    List<TradingCalendar> daily =
        List.of(
            new TradingCalendar(
                zone,
                List.of(DayOfWeek.values()),
                times.get(0),
                times.get(1),
                List.of(),
                List.of(),
                LocalDate.MAX,
                TradingCalendar.NONE.logins()));
    return timeNs -> TradingCalendar.hoursAt(daily, timeNs);
  }

  private void printSymbols(RecordedMarket market, int[] numbers) {
    String shown =
        IntStream.range(0, Math.min(numbers.length, SYMBOLS_SHOWN))
            .mapToObj(index -> index + " is " + market.symbols().get(numbers[index]))
            .collect(Collectors.joining(", "));
    out.println("Symbols " + shown + (numbers.length > SYMBOLS_SHOWN ? ", ..." : ""));
  }

  private Strategy load(byte[] jar) {
    try {
      return new StrategyCode(jar)
          .admit(className == null ? new JarCheck(jar).onlyStrategy() : className);
    } catch (BadInputException e) {
      throw new BadInputException(jarFile + ": " + e.getMessage());
    }
  }
}
