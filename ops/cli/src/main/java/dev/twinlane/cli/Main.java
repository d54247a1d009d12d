package dev.twinlane.cli;

import dev.twinlane.cli.author.BacktestCommand;
import dev.twinlane.cli.author.ReplayCommand;
import dev.twinlane.cli.author.StrategyCommands;
import dev.twinlane.cli.doctor.DoctorCommand;
import dev.twinlane.cli.fleet.DeployCommand;
import dev.twinlane.cli.fleet.PlacementCommands;
import dev.twinlane.cli.fleet.ReviseCommands;
import dev.twinlane.cli.fleet.ShowCommand;
import dev.twinlane.cli.fleet.SteerCommands;
import dev.twinlane.cli.lab.AuditCommand;
import dev.twinlane.cli.lab.LabCommands;
import dev.twinlane.cli.lab.MarketCommands;
import dev.twinlane.cli.lab.SimCommand;
import dev.twinlane.host.Failures;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code twinlane} command. Exit codes: 0 for success, 1 for a failure, 2 for bad input. */
@Command(
    name = "twinlane",
    description = "Keeps live trading strategies running across two active data centers.",
    synopsisSubcommandLabel = "COMMAND")
public final class Main {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  private Main() {}

  public static void main(String[] arguments) {
    if (List.of(arguments).contains("--cluster")) {
      Preload.start();
    }
    System.exit(run(System.out, System.err, arguments));
  }

  static int run(PrintStream out, PrintStream err, String... arguments) {
    if (arguments.length > 0 && arguments[0].equals("halt")) {
      // The kill switch does not wait for the other commands' classes.
      CommandLine halt = new CommandLine(new Main()).addSubcommand(new HaltCommands.Halt(out));
      return execute(halt, out, err, arguments);
    }
    Menu menu =
        new Menu()
            .addSubcommand(new LabCommands.Demo(out))
            .addGroup(
                () ->
                    new CommandLine(new LabCommands(out))
                        .addSubcommand(new AuditCommand(out))
                        .addSubcommand(new AuditCommand.Node(out)))
            .addSubcommand(new SimCommand(out))
            .addSubcommand(new StrategyCommands(out))
            .addSubcommand(new BacktestCommand(out))
            .addSubcommand(new ReplayCommand(out))
            .addSubcommand(new TrailCommands.Explain(out, err))
            .addSubcommand(new TrailCommands.Export(out, err))
            .addGroup(() -> LogVerifyCommand.family(out, err))
            .addSubcommand(new StatusCommand(out))
            .addSubcommand(new ListCommands.Strategies(out))
            .addSubcommand(new ListCommands.Orders(out))
            .addSubcommand(new ListCommands.Cancelled(out))
            .addSubcommand(new ListCommands.Positions(out))
            .addSubcommand(new ListCommands.Actions(out))
            .addGroup(() -> new CommandLine(new Cluster()).addSubcommand(new ConfigureCommand(out)))
            .addSubcommand(new UserCommands(out, err))
            .addSubcommand(new NodeCommand(out))
            .addSubcommand(new DoctorCommand(out))
            .addGroup(() -> MaintenanceCommands.create(out))
            .addSubcommand(new DeployCommand(out))
            .addSubcommand(new ShowCommand(out))
            .addSubcommand(new ReviseCommands.SetTerms(out))
            .addSubcommand(new ReviseCommands.Subscribe(out))
            .addSubcommand(new ReviseCommands.Attach(out))
            .addSubcommand(new ReviseCommands.Positions(out))
            .addSubcommand(new ReviseCommands.Upgrade(out))
            .addSubcommand(new HaltCommands.Halt(out))
            .addSubcommand(new HaltCommands.Lift(out))
            .addSubcommand(new SteerCommands.Pause(out))
            .addSubcommand(new SteerCommands.Resume(out))
            .addSubcommand(new SteerCommands.Retire(out))
            .addSubcommand(new MarketCommands.Open(out))
            .addSubcommand(new MarketCommands.Close(out))
            .addSubcommand(new MonitorCommands.Alerts(out))
            .addSubcommand(new MonitorCommands.Events(out))
            .addSubcommand(new EmitterCommands.Handover(out))
            .addSubcommand(new PlacementCommands.Show(out))
            .addSubcommand(new PlacementCommands.Move(out))
            .addSubcommand(new PlacementCommands.Drain(out))
            .addSubcommand(new PlacementCommands.Rebalance(out))
            .addSubcommand(new EmitterCommands.Snapshot(out))
            .addSubcommand(new ControlCommands.Rebuild(out))
            .addSubcommand(new ControlCommands.Vouch(out))
            .addSubcommand(new ControlCommands.SiteGone(out));
    return execute(menu.build(new Main(), arguments), out, err, arguments);
  }

  /** Runs one of {@code commands}, puts any failure into one line, and returns the exit code. */
  public static int execute(
      CommandLine commands, PrintStream out, PrintStream err, String... arguments) {
    return commands
        .setOut(new PrintWriter(out, true, Charset.defaultCharset()))
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(
            (mistake, given) -> {
              String command = mistake.getCommandLine().getCommandSpec().qualifiedName();
              String cause = String.valueOf(mistake.getMessage()).replaceAll("\\R", " ");
              err.println(command + ": " + cause + " (see " + command + " --help)");
              return 2;
            })
        .setExecutionExceptionHandler((failure, command, parsed) -> report(failure, err))
        .execute(arguments.length == 0 ? new String[] {"--help"} : arguments);
  }

  private static int report(Exception failure, PrintStream err) {
    err.println("twinlane: " + Failures.reason(failure));
    if (Failures.isBug(failure)) {
      failure.printStackTrace(err);
    }
    return Failures.exitCode(failure);
  }

  @Command(name = "cluster", description = "Sets up a cluster for real machines.")
  static final class Cluster {}
}
