package dev.twinlane.cli.fleet;

import dev.twinlane.admin.fleet.GroupSpec;
import dev.twinlane.cli.DeskAction;
import dev.twinlane.cli.DeskCommand;
import dev.twinlane.desk.GroupRoutes;
import dev.twinlane.desk.client.ApiClients;
import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for limits over groups of strategies. */
public final class GroupCommands {
  private GroupCommands() {}

  @Command(name = "groups", description = "Lists the groups' limits, and how much of each is used.")
  public static final class ListGroups extends DeskCommand {
    @Parameters(
        arity = "0..1",
        paramLabel = "GROUP",
        description = "Lists each member's share of this group's limits.")
    String name = "";

    public ListGroups(PrintStream out) {
      super(out, 10);
    }

    @Override
    protected int run(ApiClients desks) throws IOException {
      return name.isEmpty()
          ? show(desks, "/api/groups")
          : show(desks, "/api/shares", "group", name);
    }
  }

  @Command(
      name = "set-group",
      sortOptions = false,
      description = "Makes a group, or changes some of its limits. No strategy is reloaded.")
  public static final class SetGroup extends DeskAction {
    @Parameters(paramLabel = "GROUP", description = "The group's name.")
    String name = "";

    @Option(
        names = "--strategies",
        split = ",",
        paramLabel = "PATTERN",
        description = "Its members: names, or patterns with * and ?.")
    List<String> strategies = new ArrayList<>();

    @Option(
        names = "--max-gross",
        paramLabel = "MONEY",
        description = "The most that long and short positions may be worth together.")
    @Nullable Long maxGross;

    @Option(
        names = "--max-net",
        paramLabel = "MONEY",
        description = "The most net value, long or short.")
    @Nullable Long maxNet;

    @Option(
        names = "--max-position",
        paramLabel = "SYMBOL=SHARES",
        description = "The most shares in a symbol, long or short. Repeatable.")
    Map<String, Long> maxPosition = new TreeMap<>();

    @Option(
        names = "--max-day-loss",
        paramLabel = "MONEY",
        description = "The loss of a day at which its members may only close positions.")
    @Nullable Long maxDayLoss;

    @Option(names = "--self-trade", paramLabel = "WORD", description = "deny or allow.")
    String selfTrade = "";

    public SetGroup(PrintStream out) {
      super(out, 30);
    }

    @Override
    protected int run(ApiClients desks) throws IOException {
      GroupSpec spec =
          new GroupSpec(
              "",
              name,
              strategies,
              maxGross,
              maxNet,
              maxPosition,
              maxDayLoss,
              List.of(),
              selfTrade);
      return act(
          desks,
          "/api/set-group",
          new GroupRoutes.Edit(spec, List.of(), List.of(), timeoutSeconds));
    }
  }

  @Command(
      name = "restrict",
      sortOptions = false,
      description =
          "Cancels a group's orders in some symbols, and lets it only close positions there.")
  public static final class Restrict extends DeskAction {
    @Parameters(index = "0", paramLabel = "GROUP", description = "The group's name.")
    String name = "";

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "SYMBOL", description = "The symbols.")
    List<String> symbols = new ArrayList<>();

    @Option(names = "--undo", description = "Takes them off the group's restricted list.")
    boolean undo;

    public Restrict(PrintStream out) {
      super(out, 30);
    }

    @Override
    protected int run(ApiClients desks) throws IOException {
      GroupSpec spec =
          new GroupSpec(
              "", name, List.of(), null, null, Map.of(), null, undo ? List.of() : symbols, "");
      return act(
          desks,
          "/api/set-group",
          new GroupRoutes.Edit(spec, undo ? symbols : List.of(), List.of(), timeoutSeconds));
    }
  }

  @Command(
      name = "resume-group",
      description = "Ends a group's stop for its loss. Today it may then lose as much again.")
  public static final class Resume extends DeskAction {
    @Parameters(paramLabel = "GROUP", description = "The group's name.")
    String name = "";

    public Resume(PrintStream out) {
      super(out, 30);
    }

    @Override
    protected int run(ApiClients desks) throws IOException {
      return act(
          desks, "/api/resume-group", new GroupRoutes.Resume(name, List.of(), timeoutSeconds));
    }
  }
}
