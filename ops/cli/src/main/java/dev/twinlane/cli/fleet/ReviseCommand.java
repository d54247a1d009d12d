package dev.twinlane.cli.fleet;

import dev.twinlane.admin.fleet.Edit;
import dev.twinlane.admin.fleet.Plan;
import dev.twinlane.desk.FleetRoutes;
import dev.twinlane.desk.client.ApiClient;
import dev.twinlane.desk.client.ApiClients;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import picocli.CommandLine.Option;

/** A command that edits strategies' deployments. Each change is tried before any is made. */
abstract class ReviseCommand extends RolloutCommand {
  @Option(
      names = "--dry-run",
      description = "Tries it on the strategy's present state, and changes nothing.")
  boolean dryRun;

  /** The parts of an {@link Edit}, of which each command fills in its own. */
  static final class Parts {
    String strategy = "";
    String jar = "";
    String className = "";
    Terms terms = new Terms();
    DataOption data = new DataOption();
    List<String> unset = List.of();
    List<String> add = List.of();
    List<String> drop = List.of();
    List<String> detach = List.of();
    List<String> positions = List.of();
    boolean only;
    boolean clearOthers;
    boolean split;
    boolean rollback;
  }

  ReviseCommand(PrintStream out, String action) {
    super(out, action);
  }

  abstract void fill(Parts parts);

  @Override
  protected final int run(ApiClients desks) throws IOException {
    Parts parts = new Parts();
    fill(parts);
    Edit edit =
        new Edit(
            parts.strategy,
            parts.jar,
            parts.className,
            parts.terms.parameters,
            parts.unset,
            parts.terms.given(),
            parts.add,
            parts.drop,
            parts.data.hashes(),
            parts.detach,
            parts.positions,
            parts.only,
            parts.clearOthers,
            parts.split,
            parts.rollback);
    FleetRoutes.Change change = change(null, edit, dryRun, parts.data.uploads);
    ApiClient desk = desks.best();
    if (!edit.jar().isEmpty() || !edit.data().isEmpty()) {
      Plan plan = plan(desk, change);
      parts.data.uploads.send(plan, desk, timeout());
      change = change.basedOn(plan);
    }
    return carryOut(desk, change);
  }
}
