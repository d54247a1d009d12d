package dev.twinlane.cli.fleet;

import dev.twinlane.admin.fleet.Fleet;
import dev.twinlane.admin.fleet.FleetFile;
import dev.twinlane.admin.fleet.Plan;
import dev.twinlane.admin.fleet.Spec;
import dev.twinlane.cli.DeskCommand;
import dev.twinlane.desk.FleetRoutes;
import dev.twinlane.desk.client.ApiClient;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.desk.http.Reply;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Makes the cluster's strategies match a file. */
@Command(
    name = "apply",
    sortOptions = false,
    description =
        "Makes the cluster's strategies match a fleet file, after showing the difference.")
public final class ApplyCommand extends RolloutCommand {
  @Parameters(paramLabel = "FILE", description = "The fleet, as TOML.")
  Path file = Path.of("");

  @Option(names = "--yes", description = "Makes the changes without asking.")
  boolean yes;

  @Option(
      names = "--prune",
      description =
          "Also retires the strategies and removes the groups that the file does not list. A file with only groups retires no strategy, and the reverse.")
  boolean prune;

  @Mixin Uploads uploads = new Uploads();

  public ApplyCommand(PrintStream out) {
    super(out, "apply");
  }

  @Override
  protected int run(ApiClients desks) throws IOException {
    FleetFile.Content content = FleetFile.read(file, uploads::jar, uploads::dataSet);
    List<Spec> specs = Objects.requireNonNullElse(content.strategies(), List.of());
    if (content.strategies() == null) {
      action = FleetRoutes.APPLY_GROUPS;
    }
    FleetRoutes.Change change =
        change(new Fleet.Target(specs, prune, content.groups(), List.of()), null, false, uploads);
    ApiClient desk = desks.best();
    Plan plan = plan(desk, change);
    Map<String, String> places =
        specs.stream().collect(Collectors.toMap(Spec::name, spec -> spec.where() + ": "));
    uploads.tryStarts(plan, name -> places.getOrDefault(name, ""));
    List<String> lines = new ArrayList<>(plan.lines());
    lines.add(
        plan.pending() == 0
            ? "Every listed "
                + (content.groups() == null ? "strategy" : "strategy and group")
                + " is as the file says."
            : (content.groups() == null ? "Strategies" : "Strategies and groups")
                + " to change: "
                + plan.pending()
                + ".");
    if (!json || !yes || plan.pending() == 0) {
      print(new Reply(new Reply.Message(String.join("\n", lines)), () -> lines, true));
    }
    if (plan.pending() == 0) {
      return 0;
    } else if (!yes && !confirmed()) {
      throw new IOException("nothing was changed; pass --yes to make these changes");
    }
    uploads.send(plan, desk, timeout());
    return carryOut(desk, change.basedOn(plan));
  }

  @SuppressWarnings("SystemConsoleNull") // a console with no terminal reads no "yes" either
  static boolean confirmed() {
    java.io.Console console = System.console();
    return console != null && "yes".equals(console.readLine("Type yes to go on: "));
  }

  /** Prints the running fleet. */
  @Command(
      name = "fleet",
      description = "Prints the running strategies as a file that apply takes.")
  public static final class Export extends DeskCommand {
    public Export(PrintStream out) {
      super(out, 30);
    }

    @Override
    protected int run(ApiClients desks) throws IOException {
      return show(desks, "/api/fleet");
    }
  }
}
