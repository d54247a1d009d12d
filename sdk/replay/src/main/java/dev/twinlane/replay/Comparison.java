package dev.twinlane.replay;

import dev.twinlane.api.Prices;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.orders.Valuation;
import dev.twinlane.io.BadInputException;
import dev.twinlane.output.Spelling;
import dev.twinlane.output.TableWriter;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Counts and writes down how a candidate's orders differ from a live strategy's. */
public final class Comparison implements Closeable {
  private static final int DIFFERENCES_SHOWN = 20;

  /** How the two stand at the live strategy's time. Profits are in 1/10,000 of the currency. */
  public record Score(
      long timeNs,
      long same,
      long onlyLive,
      long onlyNew,
      double livePnl,
      double newPnl,
      String firstDifference) {}

  private final IntFunction<String> symbols;
  private final Path directory;
  private final Consumer<String> out;
  private final boolean showsDifferences;
  private final TableWriter differences;
  private final TableWriter log;
  private long same;
  private long onlyLive;
  private long onlyNew;
  private long firstPosition;
  private String firstDifference = "";
  private @Nullable Replica last;

  /** Writes its files into {@code directory}, and gives {@code out} lines for a person. */
  public Comparison(
      IntFunction<String> symbols, Path directory, Consumer<String> out, boolean showsDifferences)
      throws IOException {
    this.symbols = symbols;
    this.directory = Files.createDirectories(directory);
    this.out = out;
    this.showsDifferences = showsDifferences;
    differences =
        ReplicaTables.open(
            directory, "diff", "time,position,only,kind,side,quantity,symbol,price,terms,cause");
    log = ReplicaTables.open(directory, "new-log", ReplicaTables.LOG_COLUMNS);
  }

  public boolean differs() {
    return onlyLive + onlyNew > 0;
  }

  /** Returns the candidate's replica as the comparison left it. */
  public Replica candidate() {
    return Objects.requireNonNull(last);
  }

  void onStart(Replica candidate, String how) {
    out.accept("The new jar starts at position " + candidate.position() + ", " + how + ".");
    ReplicaTables.follow(candidate, log);
  }

  void onSame() {
    same++;
  }

  void onDifference(boolean ofLive, Order order, Replica sender) {
    long position = OrderIds.position(order.id);
    firstPosition = differs() ? firstPosition : position;
    onlyLive += ofLive ? 1 : 0;
    onlyNew += ofLive ? 0 : 1;
    Instrument instrument = ReplicaTables.instrument(sender, order.symbol, symbols);
    Object[] cells = {
      time(order.causeTimeNs),
      position,
      ofLive ? "live" : "new",
      Spelling.of(order.kind),
      Spelling.of(order.side),
      order.quantity,
      instrument.name(),
      order.price == 0 ? "" : Spelling.number(instrument.pricing().decimal(order.price)),
      order.describeTerms(),
      Spelling.of(order.cause)
    };
    differences.row(cells);
    if (firstDifference.isEmpty()) {
      firstDifference = line(cells).replaceAll(" +", " ");
    }
    if (showsDifferences && onlyLive + onlyNew <= DIFFERENCES_SHOWN) {
      out.accept(line(cells));
    } else if (showsDifferences && onlyLive + onlyNew == DIFFERENCES_SHOWN + 1) {
      out.accept("Further differences are only in " + directory.resolve("diff.csv"));
    }
  }

  private static String line(Object[] cells) {
    return "%-30s %9s  only %-4s  %-7s %-4s %s %s %s %s".formatted(cells).stripTrailing();
  }

  Score score(Replica live, Replica candidate) {
    return new Score(
        live.timeNs(),
        same,
        onlyLive,
        onlyNew,
        profit(Valuation.of(live)),
        profit(Valuation.of(candidate)),
        firstDifference);
  }

  private static double profit(Valuation value) {
    return value.realizedPnl() + value.unrealizedPnl();
  }

  String tally() {
    return "%s the same, %s only live, %s only new"
        .formatted(Spelling.count(same), Spelling.count(onlyLive), Spelling.count(onlyNew));
  }

  void flush() throws IOException {
    differences.flush();
    log.flush();
  }

  void finish(Replica live, Replica candidate) throws IOException {
    last = candidate;
    ReplicaTables.write(candidate, symbols, directory, "new-");
    out.accept(
        "Orders  " + tally() + (differs() ? "; they part at position " + firstPosition : ""));
    out.accept("Live    " + books(live));
    out.accept("New     " + books(candidate));
    out.accept(
        "Files   diff.csv, new-log.csv, new-positions.csv and new-state.csv in " + directory);
    Optional<String> hidden = candidate.hiddenState();
    if (hidden.isPresent()) {
      throw new BadInputException(candidate.deployment().className() + " " + hidden.get());
    }
  }

  private static String books(Replica replica) {
    Valuation value = Valuation.of(replica);
    return String.format(
        Locale.ROOT,
        "P&L %,.2f; long %,.2f, short %,.2f; open orders %,d; denied %s%s",
        profit(value) / Prices.UNIT,
        value.longValue() / Prices.UNIT,
        value.shortValue() / Prices.UNIT,
        value.openOrders(),
        replica.denials().describe(),
        replica.contradiction().isEmpty() ? "" : "; paused, as " + replica.contradiction());
  }

  static Instant time(long timeNs) {
    return Instant.EPOCH.plusNanos(timeNs);
  }

  @Override
  public void close() throws IOException {
    try (log) {
      differences.close();
    }
  }
}
