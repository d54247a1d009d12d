package dev.twinlane.cli.fleet;

import dev.twinlane.admin.backup.BrokerFile;
import dev.twinlane.cli.DeskAction;
import dev.twinlane.cli.DeskCommand;
import dev.twinlane.desk.ManualRoutes;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.desk.http.Route;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that trade by hand, and check and correct the books. */
public final class ManualCommands {
  private static final int TIMEOUT_SECONDS = 15;

  private ManualCommands() {}

  /** An action that counts once, however often and at whichever desk it is repeated. */
  abstract static class Keyed extends DeskAction {
    @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for the audit trail.")
    String reason = "";

    @Option(
        names = "--key",
        paramLabel = "KEY",
        description = "A repeat with the same key counts once (default: a new one).")
    String key = Long.toHexString(UUID.randomUUID().getLeastSignificantBits());

    Keyed(PrintStream out) {
      this(out, TIMEOUT_SECONDS);
    }

    Keyed(PrintStream out, int timeoutSeconds) {
      super(out, timeoutSeconds);
    }

    /** Tries a second time, at whichever desk is best by then. */
    final int actOnce(ApiClients desks, String path, Object body) throws IOException {
      try {
        return act(desks, path, body);
      } catch (IOException first) {
        try {
          return act(desks, path, body);
        } catch (IOException | BadInputException second) {
          throw new IOException(
              "%s; a second try gave: %s; to have it count once, repeat it with --key %s"
                  .formatted(Failures.reason(first), Failures.reason(second), key));
        }
      }
    }
  }

  @Command(
      name = "order",
      sortOptions = false,
      description = "Sends one order in a strategy's books, even if that is paused or faulted.")
  public static final class Send extends Keyed {
    @Parameters(index = "0", paramLabel = "NAME", description = "The strategy.")
    String strategy = "";

    @Parameters(index = "1", paramLabel = "SIDE", description = "buy, sell or short.")
    String side = "";

    @Parameters(index = "2", paramLabel = "QUANTITY", description = "In shares.")
    long quantity;

    @Parameters(index = "3", paramLabel = "SYMBOL", description = "One of the strategy's.")
    String symbol = "";

    @Option(
        names = "--limit",
        paramLabel = "PRICE",
        description = "The worst price. The order rests for the day.")
    @Nullable BigDecimal limit;

    @Option(
        names = "--market",
        description = "Takes any price, and cancels what does not fill at once.")
    boolean market;

    @Option(names = "--ioc", description = "Cancels what does not fill at once.")
    boolean immediate;

    public Send(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(ApiClients desks) throws IOException {
      if (market == (limit != null)) {
        throw new BadInputException("give either --limit PRICE or --market");
      }
      return actOnce(
          desks,
          "/api/order",
          new ManualRoutes.Order(
              strategy,
              side,
              quantity,
              symbol,
              limit,
              market,
              immediate,
              reason,
              key,
              timeoutSeconds,
              null));
    }
  }

  @Command(name = "cancel", sortOptions = false, description = "Cancels one open order.")
  public static final class Cancel extends Keyed {
    @Parameters(paramLabel = "ORDER_ID", description = "As orders lists it.")
    String orderId = "";

    public Cancel(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(ApiClients desks) throws IOException {
      return actOnce(
          desks,
          "/api/cancel",
          new ManualRoutes.Cancel(orderId, reason, key, timeoutSeconds, null));
    }
  }

  @Command(
      name = "flatten",
      sortOptions = false,
      description =
          "Pauses strategies, cancels their orders and closes their positions. It tries until --timeout, and says what is left.")
  public static final class Flatten extends Keyed {
    @Parameters(
        arity = "1..*",
        paramLabel = "NAME",
        description = "Strategies, patterns with * and ?, or one group.")
    List<String> names = new ArrayList<>();

    @Option(names = "--yes", description = "Does it without asking.")
    boolean yes;

    @Option(names = "--group", description = "NAME is a group, even if a strategy has that name.")
    boolean group;

    @Option(
        names = "--max-slippage-bps",
        paramLabel = "N",
        description =
            "How far from each price at the start it may trade (default: 500, which is 5%%).")
    @Nullable Integer slippageBps;

    @Option(
        names = "--account",
        paramLabel = "[SYMBOL=SHARES@]NAME",
        description =
            "Where positions lie that the fills do not explain. A name alone holds the rest.")
    List<String> accounts = new ArrayList<>();

    public Flatten(PrintStream out) {
      super(out, 30);
    }

    @Override
    protected int run(ApiClients desks) throws IOException {
      if (!yes) {
        int unused = ask(desks, true);
        if (!ApplyCommand.confirmed()) {
          throw new IOException("nothing was done; pass --yes to flatten");
        }
      }
      return ask(desks, false);
    }

    private int ask(ApiClients desks, boolean dryRun) throws IOException {
      String name = String.join(",", names);
      var body =
          new ManualRoutes.Flatten(
              group ? "" : name,
              group ? name : "",
              slippageBps,
              accounts,
              dryRun,
              reason,
              key,
              timeoutSeconds,
              null);
      return actOnce(desks, "/api/flatten", body);
    }
  }

  @Command(
      name = "adjust",
      sortOptions = false,
      description =
          "Corrects one position in a strategy's books, and needs a --reason. It sends no order.")
  public static final class Adjust extends Keyed {
    private static final Pattern CHANGE = Pattern.compile("(.+)=([+-]\\d{1,18})");

    @Parameters(index = "0", paramLabel = "NAME", description = "The strategy.")
    String strategy = "";

    @Parameters(
        index = "1",
        paramLabel = "SYMBOL=+N",
        description = "The shares to add, or with a minus to take away.")
    String change = "";

    @Option(
        names = "--price",
        paramLabel = "PRICE",
        description = "At which to book them (default: the symbol's last).")
    @Nullable BigDecimal price;

    public Adjust(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(ApiClients desks) throws IOException {
      Matcher parts = CHANGE.matcher(change);
      if (!parts.matches()) {
        throw new BadInputException(
            "'" + change + "' must be a change with its sign, such as AAPL=+100 or AAPL=-100");
      }
      return actOnce(
          desks,
          "/api/adjust",
          new ManualRoutes.Adjust(
              strategy,
              parts.group(1),
              Long.parseLong(parts.group(2)),
              price,
              reason,
              key,
              timeoutSeconds,
              null));
    }
  }

  @Command(
      name = "reconcile",
      sortOptions = false,
      description = "Compares the books with a broker's file, and exits with 1 if they differ.")
  public static final class Reconcile extends DeskCommand {
    @Parameters(
        paramLabel = "FILE",
        description = "CSV with the columns symbol and quantity, and perhaps strategy.")
    Path file = Path.of("");

    @Option(
        names = "--strategy",
        paramLabel = "NAMES",
        description = "The strategies or patterns that the file covers (default: all).")
    String strategy = "";

    @Option(
        names = "--venue",
        paramLabel = "NAME",
        description = "The venue that the file covers, by that venue's tickers (default: all).")
    String venue = "";

    public Reconcile(PrintStream out) {
      super(out, 30);
    }

    @Override
    protected int run(ApiClients desks) throws IOException {
      byte[] content = content();
      return print(
          desks
              .best()
              .ask(
                  target(
                      Route.UPLOADS + "reconcile",
                      "file",
                      file,
                      "strategy",
                      strategy,
                      "venue",
                      venue),
                  content,
                  patience()));
    }

    private byte[] content() {
      try (InputStream in = Files.newInputStream(file)) {
        byte[] content = in.readNBytes(BrokerFile.MAX_BYTES + 1);
        if (content.length > BrokerFile.MAX_BYTES) {
          throw new BadInputException(
              file + ": it may have at most " + (BrokerFile.MAX_BYTES >> 20) + " MiB");
        }
        return content;
      } catch (IOException e) {
        throw new BadInputException("cannot read " + file + ": " + Failures.reason(e));
      }
    }
  }
}
