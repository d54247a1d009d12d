package dev.twinlane.cli.fleet;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.api.Prices;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that give a running strategy other parameters, symbols, data, positions or code. */
public final class ReviseCommands {
  private ReviseCommands() {}

  @Command(
      name = "set",
      sortOptions = false,
      description = "Changes a strategy's parameters or limits.")
  public static final class SetTerms extends ReviseCommand {
    @Mixin Terms terms = new Terms();

    @Option(names = "--unset", paramLabel = "KEY", description = "A parameter to remove.")
    List<String> unset = new ArrayList<>();

    public SetTerms(PrintStream out) {
      super(out, "has the new settings");
    }

    @Override
    protected void edit(Draft draft, Operator operator) {
      unset.forEach(draft.parameters::remove);
      terms.applyTo(draft);
    }
  }

  @Command(
      name = "subscribe",
      sortOptions = false,
      description = "Changes a strategy's symbols. Positions and orders in a dropped one stay.")
  public static final class Subscribe extends ReviseCommand {
    @Option(names = "--add", split = ",", paramLabel = "SYMBOL", description = "Symbols to add.")
    List<String> add = new ArrayList<>();

    @Option(names = "--drop", split = ",", paramLabel = "SYMBOL", description = "Symbols to drop.")
    List<String> drop = new ArrayList<>();

    public Subscribe(PrintStream out) {
      super(out, "has the new symbols");
    }

    @Override
    protected void edit(Draft draft, Operator operator) {
      SymbolNames symbols = new SymbolNames(operator);
      Arrays.stream(symbols.numbers("--add", add)).forEach(draft::subscribe);
      Arrays.stream(symbols.numbers("--drop", drop)).forEach(draft::unsubscribe);
    }
  }

  @Command(
      name = "attach",
      sortOptions = false,
      description = "Gives a strategy read-only data sets, or replaces those of the same names.")
  public static final class Attach extends ReviseCommand {
    @Mixin Uploads uploads = new Uploads();

    @Option(names = "--detach", paramLabel = "NAME", description = "A data set to take away.")
    List<String> detach = new ArrayList<>();

    public Attach(PrintStream out) {
      super(out, "has the new data");
    }

    @Override
    protected void edit(Draft draft, Operator operator) {
      detach.forEach(draft.data::remove);
      attach(draft, uploads);
    }
  }

  @Command(
      name = "set-positions",
      sortOptions = false,
      description =
          "Sets a strategy's start-of-day positions, in place of all earlier ones. Today's fills add to them.")
  public static final class Positions extends ReviseCommand {
    private static final Pattern FORM =
        Pattern.compile("(.+)=([-+]?\\d{1,10})@(\\d{1,9}(?:\\.\\d{1,4})?)");

    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "SYMBOL=SHARES@PRICE",
        description =
            "A position and the price that its profit counts from, such as AAPL=-300@187.25.")
    List<String> positions = new ArrayList<>();

    public Positions(PrintStream out) {
      super(out, "has the new start-of-day positions");
    }

    @Override
    protected void edit(Draft draft, Operator operator) {
      SymbolNames symbols = new SymbolNames(operator);
      draft.carry(
          positions.stream()
              .map(text -> parse(text, symbols))
              .filter(held -> held.quantity() != 0)
              .toList());
    }

    @Override
    Entry.Change.Action action() {
      return Entry.Change.Action.SET_POSITIONS;
    }

    private static Deployment.Carried parse(String text, SymbolNames symbols) {
      Matcher parts = FORM.matcher(text);
      if (!parts.matches()) {
        throw new BadInputException("'" + text + "' is not a position such as AAPL=-300@187.25");
      }
      return new Deployment.Carried(
          symbols.number(text, parts.group(1)),
          Long.parseLong(parts.group(2)),
          Prices.of(Double.parseDouble(parts.group(3))));
    }
  }

  @Command(
      name = "upgrade",
      sortOptions = false,
      description =
          "Gives a strategy new code, keeping its state, orders and timers. It ends a fault.")
  public static final class Upgrade extends ReviseCommand {
    @Option(names = "--jar", required = true, paramLabel = "JAR", description = "The new jar.")
    Path jarFile = Path.of("");

    @Option(
        names = "--class",
        paramLabel = "CLASS",
        description = "Its class (default: as before).")
    @Nullable String className;

    @Mixin Terms terms = new Terms();
    @Mixin Uploads uploads = new Uploads();

    public Upgrade(PrintStream out) {
      super(out, "runs the new code");
    }

    @Override
    protected void edit(Draft draft, Operator operator) {
      byte[] jar = Uploads.readJar(jarFile);
      draft.jarHash = Operator.jarHash(jar);
      draft.className = className == null ? draft.className : className;
      if (!draft.className.isEmpty()) {
        check(jar, draft.className);
      }
      jars.add(jar);
      terms.applyTo(draft);
      attach(draft, uploads);
    }

    private void check(byte[] jar, String named) {
      try {
        Strategy unused = new StrategyCode(jar).create(named);
      } catch (BadInputException e) {
        throw new BadInputException(jarFile + ": " + e.getMessage());
      }
    }
  }
}
