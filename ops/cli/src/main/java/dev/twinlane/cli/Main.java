package dev.twinlane.cli;

import dev.twinlane.admin.setup.CommandProvider;
import dev.twinlane.cli.author.BacktestCommand;
import dev.twinlane.cli.author.ReplayCommand;
import dev.twinlane.cli.author.ShadowCommand;
import dev.twinlane.cli.author.ShadowsCommand;
import dev.twinlane.cli.author.StrategyCommands;
import dev.twinlane.cli.doctor.DoctorCommand;
import dev.twinlane.cli.fleet.ApplyCommand;
import dev.twinlane.cli.fleet.CertifyCommand;
import dev.twinlane.cli.fleet.DeployCommand;
import dev.twinlane.cli.fleet.GroupCommands;
import dev.twinlane.cli.fleet.ManualCommands;
import dev.twinlane.cli.fleet.PlacementCommands;
import dev.twinlane.cli.fleet.RestoreCommand;
import dev.twinlane.cli.fleet.ReviseCommands;
import dev.twinlane.cli.fleet.ShowCommand;
import dev.twinlane.cli.fleet.SteerCommands;
import dev.twinlane.host.Failures;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code twinlane} command. Exit codes: 0 for success, 1 for a failure, 2 for bad input. */
@Command(
    name = "twinlane",
    description = "Keeps live trading strategies running across two active data centers.",
    synopsisSubcommandLabel = "COMMAND",
    versionProvider = Main.Version.class)
public final class Main {
  /** What the JVM makes of an argument's bytes that are not of the locale's character set. */
  private static final char UNREADABLE = '\uFFFD';

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Shows the release.")
  boolean version;

  private Main() {}

  public static void main(String[] arguments) {
    if (List.of(arguments).contains("--cluster") || ClusterOption.fromEnvironment().isPresent()) {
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
    for (String argument : arguments) {
      if (argument.indexOf(UNREADABLE) >= 0) {
        err.println("twinlane: the locale cannot read '" + argument + "'; set LC_ALL=C.UTF-8");
        return 2;
      }
    }
    Menu.Deferred cluster =
        () ->
            List.of(
                new CommandLine(new Cluster())
                    .addSubcommand(new ConfigureCommand(out))
                    .addSubcommand(new ReleaseCommands.Show(out))
                    .addSubcommand(new ReleaseCommands.Finalize(out)));
    Menu.Deferred maintenance = () -> List.of(MaintenanceCommands.create(out));
    Menu.Deferred log = () -> List.of(LogVerifyCommand.family(out, err));
    Menu.Deferred login = () -> List.of(VenueCommands.login(out));
    Menu.Deferred symbol = () -> List.of(SymbolCommands.family(out));
    Menu.Deferred venue = () -> List.of(CertifyCommand.family(out));
    Menu.Deferred provided = () -> provided(out);
    Menu menu =
        new Menu()
            .section(
                "Watch a cluster",
                new StatusCommand(out),
                new MonitorCommands.Alerts(out),
                new MonitorCommands.Events(out),
                new ListCommands.Strategies(out),
                new ShowCommand(out),
                new ListCommands.Positions(out),
                new ExposureCommands.Exposure(out),
                new ExposureCommands.Unhedged(out),
                new InspectCommand(out),
                new ListCommands.Orders(out),
                new ListCommands.Cancelled(out),
                new HaltCommands.Acknowledge(out))
            .section(
                "Stop and resume trading",
                new HaltCommands.Halt(out),
                new HaltCommands.Lift(out),
                new ExposureCommands.ReduceOnly(out),
                new SteerCommands.Pause(out),
                new SteerCommands.Resume(out))
            .section(
                "Trade and correct the books by hand",
                new ManualCommands.Flatten(out),
                new ManualCommands.Send(out),
                new ManualCommands.Cancel(out),
                new ManualCommands.Reconcile(out),
                new ManualCommands.Adjust(out))
            .section(
                "Limit groups of strategies",
                new GroupCommands.ListGroups(out),
                new GroupCommands.SetGroup(out),
                new GroupCommands.Restrict(out),
                new GroupCommands.Resume(out))
            .section("Send signals", new SignalCommands.Send(out), new SignalCommands.Show(out))
            .section(
                "Deploy and change strategies",
                new ApplyCommand(out),
                new ApplyCommand.Export(out),
                new DeployCommand(out),
                new ReviseCommands.SetTerms(out),
                new ReviseCommands.Subscribe(out),
                new ReviseCommands.Attach(out),
                new ReviseCommands.Positions(out),
                new ShadowCommand(out),
                new ShadowsCommand(out),
                new ReviseCommands.Upgrade(out),
                new ReviseCommands.Rollback(out),
                new SteerCommands.Retire(out))
            .section(
                "Move work, and mend nodes",
                new EmitterCommands.Handover(out),
                maintenance,
                new PlacementCommands.Show(out),
                new PlacementCommands.Move(out),
                new PlacementCommands.Drain(out),
                new PlacementCommands.Rebalance(out),
                new EmitterCommands.Snapshot(out),
                new ControlCommands.Rebuild(out),
                new ControlCommands.Adopt(out),
                new ControlCommands.Vouch(out),
                new ControlCommands.SiteGone(out),
                new RestoreCommand(out))
            .section(
                "Work with the venue",
                new MarketCommands.Open(out),
                new MarketCommands.Close(out),
                new SymbolCommands.Show(out),
                symbol,
                new VenueCommands.Settle(out),
                login,
                venue)
            .section(
                "Look into the past",
                new TrailCommands.Explain(out, err),
                new TrailCommands.Export(out, err),
                new ListCommands.Actions(out),
                new ReplayCommand(out),
                log)
            .section(
                "Install",
                cluster,
                new UserCommands(out, err),
                new DoctorCommand(out),
                new NodeCommand(out))
            .section("Write strategies", new StrategyCommands(out), new BacktestCommand(out))
            .section("Try and test", provided);
    return execute(menu.build(new Main(), arguments), out, err, arguments);
  }

  /** The order of a class path is arbitrary, so the providers are sorted. */
  private static List<Object> provided(PrintStream out) {
    return ServiceLoader.load(CommandProvider.class).stream()
        .sorted(Comparator.comparing(provider -> provider.type().getName()))
        .flatMap(provider -> provider.get().commands(out).stream())
        .toList();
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

  @Command(
      name = "cluster",
      description = "Sets up a cluster for real machines, and ends its upgrades.")
  static final class Cluster {}

  /** Reads the file that the build fills in. */
  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() throws IOException {
      try (InputStream file =
          Objects.requireNonNull(Main.class.getResourceAsStream("version.txt"))) {
        return new String[] {
          "twinlane " + new String(file.readAllBytes(), StandardCharsets.UTF_8).strip()
        };
      }
    }
  }
}
