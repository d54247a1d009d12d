package dev.twinlane.cli.fleet;

import dev.twinlane.admin.fleet.Edit;
import dev.twinlane.admin.fleet.Fleet;
import dev.twinlane.admin.fleet.Plan;
import dev.twinlane.admin.fleet.Spec;
import dev.twinlane.cli.DeskAction;
import dev.twinlane.desk.FleetRoutes;
import dev.twinlane.desk.client.ApiClient;
import dev.twinlane.desk.http.Route;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A command that asks a desk for a plan, sends the files that it needs, and then has it done. */
abstract class RolloutCommand extends DeskAction {
  /** A desk gives up by itself, but allows each worker time for its data and state. */
  private static final Duration LONGEST = Duration.ofHours(6);

  String action;

  RolloutCommand(PrintStream out, String action) {
    super(out, 30);
    this.action = action;
  }

  final FleetRoutes.Change change(
      Fleet.@Nullable Target target, @Nullable Edit edit, boolean dryRun, Uploads uploads) {
    return new FleetRoutes.Change(target, edit, dryRun, uploads.dataBytes(), timeoutSeconds);
  }

  final Plan plan(ApiClient desk, FleetRoutes.Change change) throws IOException {
    return desk.read(
        desk.ask(Route.UPLOADS + "plan?action=" + action, change, patience().plus(timeout())),
        Plan.class);
  }

  /** Tries a new strategy's start and sends its files. Returns the change that deploys it. */
  final FleetRoutes.Change prepare(ApiClient desk, Spec spec, Uploads uploads) throws IOException {
    FleetRoutes.Change change =
        change(new Fleet.Target(List.of(spec), false), null, false, uploads);
    Plan plan = plan(desk, change);
    uploads.tryStarts(plan, any -> "");
    uploads.send(plan, desk, timeout());
    return change;
  }

  final int carryOut(ApiClient desk, FleetRoutes.Change change) throws IOException {
    return act(desk, "/api/" + action, change, LONGEST);
  }
}
