package dev.twinlane.cli.fleet;

import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
    @Mixin Selection selection = new Selection();

    @Mixin Terms terms = new Terms();

    @Option(names = "--unset", paramLabel = "KEY", description = "A parameter to remove.")
    List<String> unset = new ArrayList<>();

    public SetTerms(PrintStream out) {
      super(out, "set");
    }

    @Override
    void fill(Parts parts) {
      parts.strategy = selection.text();
      parts.terms = terms;
      parts.unset = unset;
    }
  }

  @Command(
      name = "subscribe",
      sortOptions = false,
      description = "Changes a strategy's symbols. Positions and orders in a dropped one stay.")
  public static final class Subscribe extends ReviseCommand {
    @Mixin Selection selection = new Selection();

    @Option(names = "--add", paramLabel = "SYMBOLS", description = "Symbols to add.")
    List<String> add = new ArrayList<>();

    @Option(names = "--drop", paramLabel = "SYMBOLS", description = "Symbols to drop.")
    List<String> drop = new ArrayList<>();

    public Subscribe(PrintStream out) {
      super(out, "subscribe");
    }

    @Override
    void fill(Parts parts) {
      parts.strategy = selection.text();
      parts.add = add;
      parts.drop = drop;
    }
  }

  @Command(
      name = "attach",
      sortOptions = false,
      description = "Gives a strategy read-only data sets, or replaces those of the same names.")
  public static final class Attach extends ReviseCommand {
    @Mixin Selection selection = new Selection();

    @Mixin DataOption data = new DataOption();

    @Option(names = "--detach", paramLabel = "NAME", description = "A data set to take away.")
    List<String> detach = new ArrayList<>();

    public Attach(PrintStream out) {
      super(out, "attach");
    }

    @Override
    void fill(Parts parts) {
      parts.strategy = selection.text();
      parts.data = data;
      parts.detach = detach;
    }
  }

  @Command(
      name = "set-positions",
      sortOptions = false,
      description = "Sets a strategy's start-of-day positions. Today's fills add to them.")
  public static final class Positions extends ReviseCommand {
    @Parameters(index = "0", paramLabel = "STRATEGY", description = "The strategy's name.")
    String name = "";

    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "SYMBOL=SHARES@PRICE",
        description =
            "A position and the price that its profit counts from, such as AAPL=-300@187.25.")
    List<String> positions = new ArrayList<>();

    @Option(names = "--only", description = "Leaves its other positions as they are.")
    boolean only;

    @Option(names = "--clear-others", description = "Zeroes its other start-of-day positions.")
    boolean clearOthers;

    @Option(
        names = "--split",
        description =
            "Books a split, which is no part of the day's profit. Its other positions stay.")
    boolean split;

    public Positions(PrintStream out) {
      super(out, "set-positions");
    }

    @Override
    void fill(Parts parts) {
      parts.strategy = name;
      parts.positions = positions;
      parts.only = only;
      parts.clearOthers = clearOthers;
      parts.split = split;
    }
  }

  @Command(
      name = "upgrade",
      sortOptions = false,
      description =
          "Gives a strategy new code, keeping its state, orders and timers. It ends a fault.")
  public static final class Upgrade extends ReviseCommand {
    @Mixin Selection selection = new Selection();

    @Option(names = "--jar", required = true, paramLabel = "JAR", description = "The new jar.")
    Path jarFile = Path.of("");

    @Option(
        names = "--class",
        paramLabel = "CLASS",
        description = "Its class (default: as before).")
    String className = "";

    @Mixin Terms terms = new Terms();
    @Mixin DataOption data = new DataOption();

    public Upgrade(PrintStream out) {
      super(out, "upgrade");
    }

    @Override
    void fill(Parts parts) {
      parts.strategy = selection.text();
      parts.jar = data.uploads.jar(jarFile);
      parts.className = className;
      parts.terms = terms;
      parts.data = data;
    }
  }

  @Command(
      name = "rollback",
      sortOptions = false,
      description =
          "Returns a strategy to the code, parameters and data that it had before its last upgrade.")
  public static final class Rollback extends ReviseCommand {
    @Mixin Selection selection = new Selection();

    public Rollback(PrintStream out) {
      super(out, "rollback");
    }

    @Override
    void fill(Parts parts) {
      parts.strategy = selection.text();
      parts.rollback = true;
    }
  }
}
